#include "io/stranger_socket.h"

#include <linux/filter.h>

#include <algorithm>
#include <vector>

#include "io/udp_socket.h"

namespace weft {
namespace {

// The program counts against net.core.optmem_max, which may be 20 KB, and so does the one that it
// replaces.
constexpr size_t kMostRanges = 128;

// The sockets of a port are numbered in the order in which they were bound.
constexpr uint32_t kKnown = 0;
constexpr uint32_t kStranger = 1;

// Odd and large, so that a machine's other ports lie far from its neighbours' addresses.
constexpr uint32_t kPortFactor = 0x9e3779b1;

struct Range {
  uint32_t first = 0;
  uint32_t last = 0;
};

uint32_t key_of(const Address& sender) {
  const uint32_t last_word =
      sender.family() == AF_INET
          ? reinterpret_cast<const sockaddr_in*>(sender.raw())->sin_addr.s_addr
          : reinterpret_cast<const sockaddr_in6*>(sender.raw())->sin6_addr.s6_addr32[3];
  return ntohl(last_word) + kPortFactor * static_cast<uint32_t>(sender.port());
}

// The same for a packet. One with options or extension headers counts as a stranger's.
std::vector<sock_filter> load_key(int family) {
  const auto in_ip_header = [](int offset) { return static_cast<uint32_t>(SKF_NET_OFF + offset); };
  return {BPF_STMT(BPF_LD | BPF_H | BPF_ABS, in_ip_header(family == AF_INET ? 20 : 40)),
          BPF_STMT(BPF_ALU | BPF_MUL, kPortFactor), BPF_STMT(BPF_MISC | BPF_TAX, 0),
          BPF_STMT(BPF_LD | BPF_ABS, in_ip_header(family == AF_INET ? 12 : 20)),
          BPF_STMT(BPF_ALU | BPF_ADD | BPF_X, 0)};
}

std::vector<Range> ranges_of(std::span<const Address> senders) {
  std::vector<uint32_t> keys(senders.size());
  std::ranges::transform(senders, keys.begin(), key_of);
  std::ranges::sort(keys);
  for (uint32_t gap = 1;; gap *= 2) {
    std::vector<Range> ranges;
    for (const uint32_t key : keys) {
      if (ranges.empty() || key - ranges.back().last > gap) ranges.push_back({key, key});
      ranges.back().last = key;
    }
    if (ranges.size() <= kMostRanges) return ranges;
  }
}

Status attach(const Descriptor& socket, std::vector<sock_filter> program) {
  const sock_fprog whole{static_cast<uint16_t>(program.size()), program.data()};
  if (setsockopt(socket.get(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &whole, sizeof(whole)) == 0) {
    return {};
  }
  return system_error("cannot sort datagrams by their senders");
}

}  // namespace

Result<Descriptor> open_stranger_socket(const Descriptor& known, const Address& local,
                                        int buffer_bytes) {
  Descriptor socket(::socket(local.family(), SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket.is_open() || !set_socket_option(known, SOL_SOCKET, SO_REUSEPORT, 1) ||
      !set_socket_option(socket, SOL_SOCKET, SO_REUSEPORT, 1) ||
      bind(socket.get(), local.raw(), local.size()) != 0) {
    return system_error("cannot open a second socket on " + local.text());
  }
  set_socket_option(socket, SOL_SOCKET, SO_RCVBUF, buffer_bytes);
  if (const Status sorted = attach(known, {BPF_STMT(BPF_RET, kKnown)}); !sorted) {
    return sorted.error();
  }
  return socket;
}

Status expect_senders(const Descriptor& known, std::span<const Address> senders) {
  std::vector<sock_filter> program = load_key(senders.empty() ? AF_INET : senders[0].family());
  for (const auto [first, last] : ranges_of(senders)) {
    program.insert(program.end(),
                   {BPF_JUMP(BPF_JMP | BPF_JGT, last, 2, 0),
                    BPF_JUMP(BPF_JMP | BPF_JGE, first, 0, 1), BPF_STMT(BPF_RET, kKnown)});
  }
  program.push_back(BPF_STMT(BPF_RET, kStranger));
  return attach(known, std::move(program));
}

}  // namespace weft
