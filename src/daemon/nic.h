#pragma once

#include <functional>

#include "core/base/time.h"
#include "core/wire/discards.h"
#include "core/wire/packet.h"

namespace weft {

// A NIC drops data that it has held for longer than this, as it may if the process was frozen.
// That data's path may have failed since it was chosen, and its sender will send it again.
inline constexpr Duration kLongestHold = 100ms;

// A host's network interface: all that the daemon knows of how packets reach its leaf.
//
// Times are on the daemon's clock, and say when a packet is on the link, not when the process
// handles it. An implementation watches its own descriptors in the daemon's event loop, so that an
// arriving packet wakes the daemon.
class Nic {
 public:
  using Receiver = std::function<void(const Packet& packet, Instant arrived_at)>;

  virtual ~Nic() = default;

  // Hands over the authentic packets that have arrived, oldest first and each only once. Under a
  // flood it may leave some for the next call.
  virtual void receive(const Receiver& receiver) = 0;

  // When the link is free for a packet that has been ready since `ready_at`; kNever if it cannot
  // tell yet. It may name a time in the past, to make up for a late wake.
  virtual Instant next_start(Instant ready_at) const = 0;

  // `start` is what next_start() has just said, and is not in the future. A borrowed payload must
  // last until the next flush().
  virtual void send(const Packet& packet, Instant start) = 0;

  // Ends a batch of send() calls. Returns when to call it again even if nothing more is sent.
  virtual Instant flush() = 0;

  // Whether the link took less than the last flush() offered, and so is slower than its rate.
  virtual bool is_backed_up() const { return false; }

  // How many full packets for one path it can send for about the cost of one.
  virtual int packets_per_message() const { return 1; }

  // How many it has been told to send so, or 0 if that is left to the daemon.
  virtual int fixed_run_length() const { return 0; }

  // What has arrived and not been handed over.
  virtual Discards discards() const = 0;
};

}  // namespace weft
