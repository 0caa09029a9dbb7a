#include "core/transport/receive_queue.h"

#include <algorithm>
#include <utility>

#include "core/wire/messages.h"

namespace weft {
namespace {

// The rest is for control packets, and for senders that have yet to hear of a newcomer.
constexpr double kPartToShare = 0.5;

// A stream may start long after it was opened, on top of others, by the window that it was told
// then. So it gets the share of one among at least this many.
constexpr int kFewestSharingAtFirst = 8;

// Any processor reads a packet in this time. What it reads in a round trip needs no room.
constexpr Duration kSlowestReading = 10us;

// A notice may wait at a relay and then at its reader, and data must leave a failed link in 5 ms.
constexpr Duration kLongestWait = 1500us;

// The pace is taken over this many such waits, so that one stall does not set it.
constexpr int kWaitsForPace = 2;

// A wait is remembered for this many times its length.
constexpr int kWaitsOfMemory = 8;

}  // namespace

void ReceiveQueue::follow(const DriverState& driver, Instant now) {
  capacity_ = driver.receive_capacity;
  if (!driver.has_overflowed) return;
  overflowed_at_ = now;
  overflow_matters_until_ = now + timing_.probe_patience;
}

Duration ReceiveQueue::longest_wait() const {
  return std::max<Duration>(kLongestWait, 2 * timing_.configured_round_trip());
}

void ReceiveQueue::measure_pace(size_t packets, Instant arrived_at, Instant now) {
  if (arrived_at > read_at_) return;  // The lane may have been idle meanwhile.
  reading_time_ += std::min(now - read_at_, timing_.host_stall);
  packets_read_ += packets;
  if (reading_time_ < kWaitsForPace * longest_wait()) return;
  readable_ = static_cast<double>(std::exchange(packets_read_, 0)) *
              ratio(longest_wait(), std::exchange(reading_time_, {}));
}

void ReceiveQueue::measure_wait(Instant arrived_at, Instant now) {
  // One stall of the process says little of how long the next packets will wait.
  const Duration growth = std::min(now - std::exchange(read_at_, now), timing_.host_stall);
  latest_wait_ = std::max(std::min(now - arrived_at, latest_wait_ + growth), Duration());
  if (latest_wait_ <= wait_ && now < wait_holds_until_) return;
  wait_ = latest_wait_;
  wait_holds_until_ = now + kWaitsOfMemory * wait_;
  timing_.set_receive_wait(wait_);
  // Its losses show only once all that was ahead of them has been read.
  if (has_overflowed(now)) {
    overflow_matters_until_ =
        std::max(overflow_matters_until_, overflowed_at_ + timing_.probe_patience);
  }
}

uint16_t ReceiveQueue::wait_on_wire() const {
  const int64_t units = wait() * Ack::kWaitsInRoundTrip / timing_.configured_round_trip();
  return static_cast<uint16_t>(std::min<int64_t>(units, Ack::kLongestWait));
}

// The wait here is in the round trips that senders measure, so their own windows are far more than
// the last switch can hold at once. This one therefore starts small, and grows as packets are read.
uint16_t ReceiveQueue::window_among(double senders, uint64_t packets_read) const {
  if (capacity_ == 0) return 0;
  senders = std::max(senders, 1.0);
  // A host that is kept from its processor reads nothing for long, and then much at once. A short
  // queue would bring its news no sooner, and would leave it idle when it does run.
  const double readable = timing_.is_overloaded() ? capacity_ : readable_.value_or(capacity_);
  const double room = std::min(kPartToShare * capacity_, readable);
  const Duration loaded_round_trip = 2 * timing_.configured_round_trip();
  const double on_wire = ratio(loaded_round_trip, std::max(timing_.packet, kSlowestReading));
  const double in_fabric = ratio(std::max(timing_.full_queue, loaded_round_trip), timing_.packet);
  const double at_first = std::min(room / kFewestSharingAtFirst + on_wire, in_fabric / senders);
  const double window =
      std::min((room + on_wire) / senders, at_first + static_cast<double>(packets_read));
  return static_cast<uint16_t>(std::clamp<double>(window, 1, UINT16_MAX));
}

}  // namespace weft
