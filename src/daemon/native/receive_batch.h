#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <array>
#include <memory>
#include <span>

#include "core/base/time.h"
#include "io/descriptor.h"

namespace weft {

// What one system call has read from a UDP socket, with all that the kernel says about it.
class ReceiveBatch {
 public:
  static constexpr size_t kMostMessages = 32;

  // One datagram, or several from one sender that the kernel has kept together (GRO).
  struct Message {
    std::span<const std::byte> bytes;
    size_t each = 0;  // The size of every datagram, though the last may be shorter.
    in6_addr from{};
    int hop_limit = 0;
    Instant arrived_at;  // When the kernel took it from the interface.

    // How many datagrams had found the socket's buffer full by then.
    uint32_t overflows = 0;
  };

  // Asks the kernel for what read() needs to know.
  static void prepare(const Descriptor& socket, bool offload);

  ReceiveBatch();
  ReceiveBatch(const ReceiveBatch&) = delete;

  // The messages last until the next call.
  std::span<const Message> read(const Descriptor& socket);

 private:
  struct Slot {
    sockaddr_in6 from;
    iovec piece;
    alignas(cmsghdr) std::array<std::byte, 4 * CMSG_SPACE(sizeof(timespec))> control;
    alignas(64) std::array<std::byte, 65536> bytes;
  };

  void make_ready(size_t index);
  Message describe(size_t index, Instant now, Duration calendar_time);

  std::unique_ptr<Slot[]> slots_;  // Left uninitialised, so that unused room costs no memory.
  std::array<mmsghdr, kMostMessages> headers_;
  std::array<Message, kMostMessages> messages_;
};

}  // namespace weft
