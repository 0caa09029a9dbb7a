#pragma once

#include "core/wire/codec.h"
#include "daemon/native/send_queue.h"

namespace weft {

// A packet, and when it will have waited out the kernel's queue.
struct Departure {
  Packet packet;
  Instant at;
};

// The sending half of a native NIC: stamps packets, tags them and gives them to the socket. One
// thread at a time may use it.
class Transmitter {
 public:
  // How long to wait before flushing again, when the socket is full.
  static constexpr Duration kRetryFullSocket = 100us;

  // The socket must outlive it. SendQueue explains `groups`.
  Transmitter(const Descriptor& socket, const FabricKey& key, NodeId self, bool groups);

  // Borrowed payloads must last until the next flush().
  void push(std::span<Departure> departures);

  // Returns whether the socket has taken everything.
  bool flush();

 private:
  void complain(int refusal);

  const Descriptor& socket_;
  Codec codec_;
  SendQueue queue_;
  Instant next_complaint_{};
};

}  // namespace weft
