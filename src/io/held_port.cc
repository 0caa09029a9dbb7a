#include "io/held_port.h"

#include <fmt/format.h>
#include <netinet/in.h>
#include <sys/stat.h>

#include <filesystem>
#include <fstream>
#include <set>
#include <sstream>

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

int option_of(int socket, int name) {
  int value = -1;
  socklen_t size = sizeof value;
  getsockopt(socket, SOL_SOCKET, name, &value, &size);
  return value;
}

// The inodes of this socket, and of this process's that are bound to other interfaces than its own.
// A host has the same address and port on each of its planes.
std::set<ino_t> list_own_sockets(const Descriptor& socket) {
  std::set<ino_t> inodes;
  const auto add = [&](int descriptor) {
    if (struct stat facts{}; fstat(descriptor, &facts) == 0) inodes.insert(facts.st_ino);
  };
  add(socket.get());
  const int interface = option_of(socket.get(), SO_BINDTOIFINDEX);
  if (interface <= 0) return inodes;
  std::error_code unreadable;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd", unreadable)) {
    const int other = std::stoi(entry.path().filename());
    const int its_interface = option_of(other, SO_BINDTOIFINDEX);
    if (its_interface > 0 && its_interface != interface) add(other);
  }
  return inodes;
}

// SO_REUSEPORT would let two nodes of one user divide a port's traffic between them. A holder
// differs from a node's socket in its family or its address, so it is not found here.
bool is_served_by_another(const Descriptor& socket, const sockaddr* local) {
  constexpr std::string_view kListening = "0A";
  const bool is_udp = option_of(socket.get(), SO_TYPE) == SOCK_DGRAM;
  std::ifstream table(fmt::format("/proc/thread-self/net/{}{}", is_udp ? "udp" : "tcp",
                                  local->sa_family == AF_INET ? "" : "6"));
  const std::string wanted = table_text(local);
  const std::set<ino_t> own = list_own_sockets(socket);
  for (std::string row; std::getline(table, row);) {
    std::istringstream fields(row);
    std::string address;
    std::string state;
    std::string skipped;
    ino_t inode = 0;
    fields >> skipped >> address >> skipped >> state;
    if (address != wanted || (!is_udp && state != kListening)) continue;
    fields >> skipped >> skipped >> skipped >> skipped >> skipped >> inode;
    if (!own.contains(inode)) return true;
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
  const auto serve = [&] {
    return bind(socket.get(), local, size) == 0 &&
           (option_of(socket.get(), SO_TYPE) == SOCK_DGRAM || listen(socket.get(), SOMAXCONN) == 0);
  };
  if (serve()) return share();
  if (errno != EADDRINUSE) return false;
  // The first look spares a running node's traffic. Of two that start together, the later is sure
  // to find the earlier in its second.
  if (!is_served_by_another(socket, local)) {
    if (!share() || !serve()) return false;
    if (!is_served_by_another(socket, local)) return true;
  }
  errno = EADDRINUSE;
  return false;
}

}  // namespace weft
