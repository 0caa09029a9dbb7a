#include "io/udp_socket.h"

#include <fmt/core.h>

#include "io/held_port.h"

namespace weft {

Result<Descriptor> open_udp_socket(const Address& local, int buffer_bytes) {
  Descriptor socket(::socket(local.family(), SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket.is_open()) return system_error("cannot open a UDP socket");
  for (const int option : {SO_RCVBUF, SO_SNDBUF}) {
    setsockopt(socket.get(), SOL_SOCKET, option, &buffer_bytes, sizeof(buffer_bytes));
  }
  if (bind_beside_holder(socket, local.raw(), local.size())) return socket;
  if (errno == EADDRINUSE) {
    return Error{
        ErrorCode::kUnavailable,
        fmt::format("UDP port {} is in use; stop what holds it (`ss -ulpn` shows what), or "
                    "choose other ports with --port or in cluster.toml",
                    local.text())};
  }
  if (errno == EADDRNOTAVAIL) {
    return Error{ErrorCode::kInvalid,
                 fmt::format("{} is not an address of this machine; check --machine and "
                             "cluster.toml",
                             local.ip())};
  }
  return system_error("cannot listen on " + local.text());
}

bool set_socket_option(const Descriptor& socket, int level, int option, int value) {
  return setsockopt(socket.get(), level, option, &value, sizeof(value)) == 0;
}

void forbid_fragments(const Descriptor& socket) {
  set_socket_option(socket, SOL_IP, IP_MTU_DISCOVER, IP_PMTUDISC_PROBE);
  set_socket_option(socket, SOL_IPV6, IPV6_MTU_DISCOVER, IPV6_PMTUDISC_PROBE);
  set_socket_option(socket, SOL_IPV6, IPV6_DONTFRAG, 1);
}

int mtu_towards(const Address& remote) {
  const Descriptor socket(::socket(remote.family(), SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (connect(socket.get(), remote.raw(), remote.size()) != 0) return 0;
  int mtu = 0;
  socklen_t size = sizeof(mtu);
  const bool is_v4 = remote.family() == AF_INET;
  getsockopt(socket.get(), is_v4 ? SOL_IP : SOL_IPV6, is_v4 ? IP_MTU : IPV6_MTU, &mtu, &size);
  return mtu;
}

int granted_link_buffer() {
  const Descriptor socket(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  int bytes = kLinkBufferBytes;
  socklen_t size = sizeof(bytes);
  setsockopt(socket.get(), SOL_SOCKET, SO_RCVBUF, &bytes, size);
  getsockopt(socket.get(), SOL_SOCKET, SO_RCVBUF, &bytes, &size);
  return bytes;
}

// The kernel charges a datagram for the memory that holds it, which can be twice its size.
int packets_held_by(const Descriptor& socket, int payload_bytes) {
  int bytes = 0;
  socklen_t size = sizeof(bytes);
  getsockopt(socket.get(), SOL_SOCKET, SO_RCVBUF, &bytes, &size);
  return std::max(bytes / (2 * payload_bytes), 1);
}

Status check_ports(const Address& first, int count) {
  for (int index = 0; index < count; ++index) {
    const Result<Descriptor> socket = open_udp_socket(first.with_port(first.port() + index), 0);
    if (!socket) return socket.error();
  }
  return {};
}

}  // namespace weft
