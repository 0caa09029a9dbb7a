#include "io/stranger_socket.h"

#include <linux/filter.h>

#include <vector>

#include "io/udp_socket.h"

namespace weft {
namespace {

// The sockets of a port are numbered in the order in which they were bound.
constexpr uint32_t kKnown = 0;
constexpr uint32_t kStranger = 1;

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

// A load from outside the datagram would end the program with 0, which is kKnown.
Status expect_passes(const Descriptor& known, std::span<const uint64_t> passes) {
  std::vector<sock_filter> program = {
      BPF_STMT(BPF_LD | BPF_LEN, 0), BPF_JUMP(BPF_JMP | BPF_JGE, sizeof(uint64_t), 1, 0),
      BPF_STMT(BPF_RET, kStranger), BPF_STMT(BPF_ALU | BPF_SUB, sizeof(uint64_t)),
      BPF_STMT(BPF_MISC | BPF_TAX, 0)};
  for (const uint64_t pass : passes) {
    program.insert(program.end(),
                   {BPF_STMT(BPF_LD | BPF_IND, 0),
                    BPF_JUMP(BPF_JMP | BPF_JEQ, static_cast<uint32_t>(pass >> 32), 0, 3),
                    BPF_STMT(BPF_LD | BPF_IND, sizeof(uint32_t)),
                    BPF_JUMP(BPF_JMP | BPF_JEQ, static_cast<uint32_t>(pass), 0, 1),
                    BPF_STMT(BPF_RET, kKnown)});
  }
  program.push_back(BPF_STMT(BPF_RET, kStranger));
  return attach(known, std::move(program));
}

}  // namespace weft
