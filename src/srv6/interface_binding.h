#pragma once

#include <optional>

#include "core/base/time.h"
#include "core/topology/node_id.h"
#include "io/descriptor.h"

namespace weft::srv6 {

// Keeps a UDP socket bound to the interface that has a host's address. The kernel binds it to an
// index, and an interface whose driver is reloaded comes back with another.
class InterfaceBinding {
 public:
  // For a socket that is bound to `interface`, in the calling thread's network namespace. The other
  // calls may come from any namespace, and need no privilege.
  InterfaceBinding(NodeId host, int interface);

  // Binds the socket anew if the address has moved. It looks only when its deadline has come.
  void follow(const Descriptor& socket, Instant now);
  Instant deadline() const { return next_look_; }

 private:
  std::optional<int> find_interface() const;

  NodeId host_;
  int interface_;
  Descriptor addresses_;  // The kernel's list, for the namespace in which it was opened.
  Instant next_look_{};
};

}  // namespace weft::srv6
