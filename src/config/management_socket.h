#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "config/cluster.h"
#include "config/key_watch.h"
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

  // Takes the names and addresses of the cabling plan that is in force, as far as they have changed
  // since the last call: see Labels::changes_since.
  void follow(const Labels& changes);

  // For a controller: a host is running that cannot be talked to, and the words say why. The
  // evidence may be forged or replayed, so it can only explain a silence.
  using MismatchHandler = std::function<void(NodeId host, const std::string& how)>;
  void watch_mismatches(MismatchHandler handler) { mismatch_handler_ = std::move(handler); }

 private:
  ManagementSocket(EventLoop& loop, const Cluster& cluster, ControlCodec codec, NodeId self,
                   Descriptor socket, Handler handler);
  std::optional<Address> listed_address_of(NodeId node) const;
  std::optional<Address> second_address_of(NodeId node) const;
  std::optional<Address> address_of(NodeId node) const;
  void note_address(NodeId sender, const Address& from);
  void send_to(const Address& address, const ControlMessage& message);
  void keep_strangers_apart(EventLoop& loop, const Address& local);
  void list_passes();
  void refresh_keys();
  void receive(const Descriptor& socket);
  void check_fit(NodeId sender, const Address& from, const std::optional<ControlMessage>& message);
  void complain(NodeId sender, const std::string& how);

  const Cluster& cluster_;
  NodeId self_;
  std::optional<KeyWatch> keys_;  // A switch has none.
  ControlCodec codec_;
  Handler handler_;
  MismatchHandler mismatch_handler_;
  Instant next_protest_at_;
  Instant next_complaint_at_;
  std::map<NodeId, Address> planned_;   // These override the cluster's.
  std::map<NodeId, Address> visitors_;  // Of nodes that neither has.
  std::map<NodeId, Address> strays_;    // Of hosts that have spoken from another than the listed.
  std::set<NodeId> moved_early_;        // Hosts heard from a plan's port before we had a plan.
  Descriptor socket_;
  Watch watch_;

  // For all datagrams that lack our pass: see ControlCodec::with_pass.
  Descriptor strangers_;
  std::optional<Watch> strangers_watch_;
};

}  // namespace weft
