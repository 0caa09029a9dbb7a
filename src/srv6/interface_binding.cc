#include "srv6/interface_binding.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <sstream>
#include <string>

#include "io/udp_socket.h"
#include "srv6/addresses.h"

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

}  // namespace

InterfaceBinding::InterfaceBinding(NodeId host, int interface)
    : host_(host),
      interface_(interface),
      addresses_(open("/proc/thread-self/net/if_inet6", O_RDONLY | O_CLOEXEC)) {}

// Each line begins with an address and its interface's index, both in hexadecimal. If several
// interfaces have the address, the one in use is kept.
std::optional<int> InterfaceBinding::find_interface() const {
  const in6_addr own = address_of({{host_}});
  const std::string wanted = fmt::format("{:02x}", fmt::join(own.s6_addr, ""));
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

  // Only root may move a bound socket. But to disconnect one unbinds it from its interface, and
  // leaves it its address and port.
  const sockaddr nobody{.sa_family = AF_UNSPEC};
  if (connect(socket.get(), &nobody, sizeof(nobody)) != 0 ||
      !set_socket_option(socket, SOL_SOCKET, SO_BINDTOIFINDEX, *found)) {
    return spdlog::error("event=cannot_follow_interface errno={} advice=\"restart weftd\"", errno);
  }
  spdlog::info("event=interface_changed old_index={} new_index={}", interface_, *found);
  interface_ = *found;
}

}  // namespace weft::srv6
