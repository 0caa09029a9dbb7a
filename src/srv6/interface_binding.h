#pragma once

#include <optional>

#include "config/cluster.h"
#include "io/descriptor.h"

namespace weft::srv6 {

// Keeps a UDP socket bound to the interface of one of a host's ports. The kernel binds it to an
// index, and an interface whose driver is reloaded comes back with another.
class InterfaceBinding {
 public:
  // Binds a new socket, in the calling thread's network namespace. The other calls may come from
  // any namespace, and none needs privilege.
  //
  // It is enough that any port of the host has been set up. Until this one has, the kernel refuses
  // whatever the socket sends.
  static Result<InterfaceBinding> bind(const Descriptor& socket, const Cluster& cluster,
                                       NodeId host, Port port, uint16_t udp_port);

  // Binds the socket anew if the address has moved. It looks only when its deadline has come.
  void follow(const Descriptor& socket, Instant now);
  Instant deadline() const { return next_look_; }

  // Whether the interface is there, and sees the other end of its cable.
  bool has_carrier(const Descriptor& socket) const;

  // Its folder under /sys/devices. A virtual interface has none.
  std::string device(const Descriptor& socket) const;

 private:
  // No interface has this index. A socket that was bound to none would send by any port.
  static constexpr int kMissing = INT32_MAX;

  InterfaceBinding(const in6_addr& mark, const sockaddr_in6& local);

  std::optional<int> find_interface() const;
  bool move_to(const Descriptor& socket, int interface);

  in6_addr mark_;
  sockaddr_in6 local_;
  int interface_ = kMissing;
  Descriptor addresses_;  // The kernel's list, for the namespace in which it was opened.
  Instant next_look_{};
};

}  // namespace weft::srv6
