#include "io/held_port.h"

#include <fmt/format.h>
#include <netinet/in.h>

#include <fstream>

#include "io/udp_socket.h"

namespace weft {
namespace {

// As the kernel's tables write it.
std::string table_text(const sockaddr* address) {
  if (address->sa_family == AF_INET) {
    const auto* four = reinterpret_cast<const sockaddr_in*>(address);
    return fmt::format("{:08X}:{:04X}", four->sin_addr.s_addr, ntohs(four->sin_port));
  }
  const auto* six = reinterpret_cast<const sockaddr_in6*>(address);
  return fmt::format("{:08X}:{:04X}", fmt::join(six->sin6_addr.s6_addr32, ""),
                     ntohs(six->sin6_port));
}

// SO_REUSEPORT would let two nodes of one user divide a port's traffic between them. A holder
// differs from a node's socket in its family or its address, so it is not found here.
bool is_served(const Descriptor& socket, const sockaddr* local) {
  constexpr std::string_view kListening = "0A";
  int type = 0;
  socklen_t size = sizeof type;
  getsockopt(socket.get(), SOL_SOCKET, SO_TYPE, &type, &size);
  std::ifstream table(fmt::format("/proc/thread-self/net/{}{}", type == SOCK_DGRAM ? "udp" : "tcp",
                                  local->sa_family == AF_INET ? "" : "6"));
  const std::string wanted = table_text(local);
  for (std::string row, own, peer, state;
       std::getline(table >> row >> own >> peer >> state, row);) {
    if (own == wanted && (type == SOCK_DGRAM || state == kListening)) return true;
  }
  return !table.is_open();
}

}  // namespace

// With a node's own family and address, the kernel would give the holder a part of its datagrams.
// So an IPv4 address is held in its mapped form, and an IPv6 address by the wildcard.
Descriptor hold_port(const Address& local, int type) {
  const bool is_mapped = local.family() == AF_INET;
  sockaddr_in6 held{.sin6_family = AF_INET6, .sin6_port = htons(local.port())};
  if (is_mapped) {
    held.sin6_addr.s6_addr32[2] = htonl(0xffff);
    held.sin6_addr.s6_addr32[3] =
        reinterpret_cast<const sockaddr_in*>(local.raw())->sin_addr.s_addr;
  }
  const auto* raw = reinterpret_cast<const sockaddr*>(&held);
  Descriptor socket(::socket(AF_INET6, type | SOCK_CLOEXEC, 0));
  if (socket.is_open() && set_socket_option(socket, IPPROTO_IPV6, IPV6_V6ONLY, is_mapped ? 0 : 1) &&
      set_socket_option(socket, SOL_SOCKET, SO_REUSEPORT, 1) &&
      set_socket_option(socket, SOL_SOCKET, SO_RCVBUF, 0) &&
      bind(socket.get(), raw, sizeof held) == 0 &&
      // Connected to itself, it matches no sender.
      (!is_mapped || type != SOCK_DGRAM || connect(socket.get(), raw, sizeof held) == 0)) {
    return socket;
  }
  return {};
}

bool bind_beside_holder(const Descriptor& socket, const sockaddr* local, socklen_t size) {
  const auto share = [&] { return set_socket_option(socket, SOL_SOCKET, SO_REUSEPORT, 1); };
  if (bind(socket.get(), local, size) == 0) return share();
  if (errno != EADDRINUSE) return false;
  if (!is_served(socket, local)) return share() && bind(socket.get(), local, size) == 0;
  errno = EADDRINUSE;
  return false;
}

}  // namespace weft
