#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "config/cluster.h"
#include "core/wire/control_codec.h"
#include "io/event_loop.h"

namespace weft {

// A node's end of the management network. It seals what it sends with the fabric's key, and hands
// on only what was sealed with it.
class ManagementSocket {
 public:
  using Handler = std::function<void(const ControlMessage&)>;

  // A `self` that is not in the cluster, such as a command that asks a node something, gets any
  // free port. Messages to it go to wherever it last spoke from. `cluster` must outlive it.
  static Result<std::unique_ptr<ManagementSocket>> open(EventLoop& loop, const Cluster& cluster,
                                                        NodeId self, Handler handler);

  // For a node that is not given the fabric's key.
  static Result<std::unique_ptr<ManagementSocket>> open(EventLoop& loop, const Cluster& cluster,
                                                        NodeId self, ControlCodec codec,
                                                        Handler handler);

  void send(const ControlMessage& message);

  // Takes the names and addresses of a cabling plan that has come into force since the files were
  // read.
  void follow(const Labels& labels);

 private:
  ManagementSocket(EventLoop& loop, const Cluster& cluster, ControlCodec codec, NodeId self,
                   Descriptor socket, Handler handler);
  std::optional<Address> address_of(NodeId node) const;
  void receive();

  const Cluster& cluster_;
  NodeId self_;
  ControlCodec codec_;
  Handler handler_;
  std::map<NodeId, Address> planned_;   // These override the cluster's.
  std::map<NodeId, Address> visitors_;  // Of nodes that neither has.
  Descriptor socket_;
  Watch watch_;
};

}  // namespace weft
