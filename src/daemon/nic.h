#pragma once

#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "core/base/result.h"
#include "core/base/time.h"
#include "core/wire/arrival.h"
#include "core/wire/burst.h"
#include "core/wire/discards.h"

namespace weft {

class Cluster;
class EventLoop;
class Nic;

// Those of one lane, by port.
using Nics = std::vector<std::unique_ptr<Nic>>;

// A NIC drops data that it has held for longer than this, as it may if the process was frozen.
// That data's path may have failed since it was chosen, and its sender will send it again.
inline constexpr Duration kLongestHold = 100ms;

// One port of a host, as one lane uses it: all that the daemon knows of how packets reach the leaf.
//
// Times are on the daemon's clock, and say when a packet is on the link, not when the process
// handles it. So that an arriving packet wakes the daemon, an implementation either watches its own
// descriptors in the lane's event loop, or asks to be polled: see flush().
class Nic {
 public:
  // The batch, and any payload that it borrows, lasts only for the call. It is never empty.
  using Receiver = std::function<void(std::span<const Arrival> batch)>;

  // Opens every port for a side lane, which has a loop and a thread of its own.
  using LaneOpener = std::function<Result<Nics>(EventLoop& loop, int lane)>;

  virtual ~Nic() = default;

  // Asked of the first lane's first NIC, which must outlive the result, as must the cluster. Empty
  // if all lanes have to share these NICs, and so their thread.
  virtual LaneOpener lane_opener(const Cluster& /*cluster*/) const { return {}; }

  // Hands over the authentic packets that have arrived, oldest first and each only once. Under a
  // flood it may leave some for the next call.
  virtual void receive(const Receiver& receiver) = 0;

  // When the link is free for a burst that has been ready since `ready_at`; kNever if it cannot
  // tell yet. It may name a time in the past, to make up for a late wake.
  virtual Instant next_start(Instant ready_at) const = 0;

  // `start` is what next_start() has just said, and is not in the future. A borrowed payload must
  // last until a flush() after which is_borrowing() is false.
  virtual void send(const Burst& burst, Instant start) = 0;

  // Ends a batch of send() calls. Returns when the NIC is to be polled again, by receive() and
  // flush(), even if nothing wakes the loop. A time that has come keeps the loop from sleeping.
  virtual Instant flush() = 0;

  // Whether it may still read a borrowed payload, as an adapter does for a while. The daemon calls
  // flush() until it no longer may, so a NIC must copy or drop what its link does not take.
  virtual bool is_borrowing() const { return false; }

  // Whether the link took less than the last flush() offered, and so is slower than its rate.
  virtual bool is_backed_up() const { return false; }

  // Whether the last flush() found that the port has no carrier.
  virtual bool is_dark() const { return false; }

  // The adapter's folder under /sys/devices, or nothing.
  virtual std::string device() const { return {}; }

  // How many full packets for one path it can send for about the cost of one.
  virtual int packets_per_message() const { return 1; }

  // How many it has been told to send so, or 0 if that is left to the daemon.
  virtual int fixed_run_length() const { return 0; }

  // The bursts that it wants even while its thread has time to spare.
  virtual int least_burst_length() const { return 1; }

  // How many full packets can wait for receive(), in its socket or ring. 0 if there is no limit.
  virtual int receive_capacity() const { return 0; }

  // How long after a packet's time, or a deadline, a healthy daemon may come to it by design.
  virtual Duration slack() const { return {}; }

  // What has arrived and not been handed over. Asked at every poll.
  virtual Discards discards() const = 0;
};

inline Discards discards_of(const Nics& nics) {
  Discards all;
  for (const auto& nic : nics) all += nic->discards();
  return all;
}

}  // namespace weft
