#include "srv6/interface_binding.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <net/if.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <sstream>
#include <string>

#include "io/held_port.h"
#include "io/udp_socket.h"
#include "srv6/addresses.h"
#include "srv6/host_setup.h"

namespace weft::srv6 {
namespace {

constexpr Duration kBetweenLooks = 1s;

std::string read_from_start(const Descriptor& file) {
  std::string text;
  std::array<char, 4096> block;
  while (true) {
    const auto offset = static_cast<off_t>(text.size());
    const ssize_t count = pread(file.get(), block.data(), block.size(), offset);
    if (count <= 0) return text;
    text.append(block.data(), count);
  }
}

// Fails as the first port does.
Status check_any_port(const Cluster& cluster, NodeId host) {
  for (Port port = 1; port < cluster.settings().shape.planes; ++port) {
    if (check_port(cluster, host, port)) return {};
  }
  return check_port(cluster, host, 0);
}

}  // namespace

Result<InterfaceBinding> InterfaceBinding::bind(const Descriptor& socket, const Cluster& cluster,
                                                NodeId host, Port port, uint16_t udp_port) {
  if (const Status usable = check_any_port(cluster, host); !usable) return usable.error();
  InterfaceBinding binding(
      mark_of_port(cluster.settings().shape, host, port),
      {.sin6_family = AF_INET6, .sin6_port = htons(udp_port), .sin6_addr = address_of({{host}})});
  std::optional<int> interface = binding.find_interface();
  // A first port may be usable before it has a mark.
  if (!interface) {
    if (const Result<Interface> found = find_port(cluster, host, port)) interface = found->index;
  }
  if (binding.move_to(socket, interface.value_or(kMissing))) return binding;
  const int refusal = errno;
  const std::string local = fmt::format("[{}]:{}", address_text(host), udp_port);
  if (refusal != EADDRINUSE) {
    return system_error("cannot listen on " + local, ErrorCode::kUnavailable, refusal);
  }
  return Error{
      ErrorCode::kUnavailable,
      fmt::format("UDP port {} is in use; stop what holds it (`ss -ulpn` shows what)", local)};
}

InterfaceBinding::InterfaceBinding(const in6_addr& mark, const sockaddr_in6& local)
    : mark_(mark),
      local_(local),
      addresses_(open("/proc/thread-self/net/if_inet6", O_RDONLY | O_CLOEXEC)) {}

// Each line begins with an address and its interface's index, both in hexadecimal. If several
// interfaces have the address, the one in use is kept.
std::optional<int> InterfaceBinding::find_interface() const {
  const std::string wanted = fmt::format("{:02x}", fmt::join(mark_.s6_addr, ""));
  std::optional<int> found;
  std::istringstream lines(read_from_start(addresses_));
  std::string address;
  std::string rest;
  for (int index = 0; std::getline(lines >> address >> std::hex >> index, rest);) {
    if (address == wanted && found != interface_) found = index;
  }
  return found;
}

void InterfaceBinding::follow(const Descriptor& socket, Instant now) {
  if (now < next_look_) return;
  next_look_ = now + kBetweenLooks;
  const std::optional<int> found = find_interface();
  if (!found || *found == interface_) return;
  const int before = interface_;
  if (!move_to(socket, *found)) {
    set_socket_option(socket, SOL_SOCKET, SO_BINDTOIFINDEX, kMissing);
    return spdlog::error("event=cannot_follow_interface errno={} advice=\"restart weftd\"", errno);
  }
  spdlog::info("event=interface_changed old_index={} new_index={}", before == kMissing ? 0 : before,
               *found);
}

bool InterfaceBinding::has_carrier(const Descriptor& socket) const {
  ifreq request{};
  request.ifr_ifindex = interface_;
  return ioctl(socket.get(), SIOCGIFNAME, &request) == 0 &&
         ioctl(socket.get(), SIOCGIFFLAGS, &request) == 0 && (request.ifr_flags & IFF_RUNNING) != 0;
}

std::string InterfaceBinding::device(const Descriptor& socket) const {
  ifreq request{};
  request.ifr_ifindex = interface_;
  if (ioctl(socket.get(), SIOCGIFNAME, &request) != 0) return {};
  std::error_code missing;
  return std::filesystem::canonical(fmt::format("/sys/class/net/{}/device", request.ifr_name),
                                    missing);
}

// Only root may move a bound socket. But to disconnect one unbinds it from its interface, and
// leaves it its address and port, unless the kernel chose those by itself.
bool InterfaceBinding::move_to(const Descriptor& socket, int interface) {
  const sockaddr nobody{.sa_family = AF_UNSPEC};
  if (connect(socket.get(), &nobody, sizeof(nobody)) != 0 ||
      !set_socket_option(socket, SOL_SOCKET, SO_BINDTOIFINDEX, interface)) {
    return false;
  }
  if (interface_ == kMissing && interface != kMissing &&
      !bind_beside_holder(socket, reinterpret_cast<const sockaddr*>(&local_), sizeof(local_))) {
    return false;
  }
  interface_ = interface;
  return true;
}

}  // namespace weft::srv6
