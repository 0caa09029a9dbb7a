#pragma once

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "core/settings/driver_state.h"
#include "core/topology/shape.h"
#include "daemon/nic.h"
#include "daemon/processor_meter.h"
#include "daemon/run_governor.h"
#include "io/event_loop.h"

namespace weft {

// Moves packets between NICs and the ports of a passive state machine that has Host's calls for
// links and for time.
template <typename Machine>
class LinkDriver {
 public:
  LinkDriver(EventLoop& loop, const Nics& nics, Machine& machine)
      : loop_(loop), nics_(nics), machine_(machine), ready_at_(nics.size(), kNever) {}

  // Does all that is due. `last_served` is when the machine was last given work from elsewhere.
  // Afterwards no NIC points into an application's memory.
  void poll(Instant last_served) {
    const Instant began = loop_.now();
    // Receiving comes first, so that no timer fires for want of an acknowledgement that has
    // arrived, and no packet takes a path that a waiting notice says has failed.
    const bool catches_up = began > polled_at_ + kStall && began >= may_catch_up_at_;
    const std::optional<Instant> arrived_at = receive(catches_up ? kReadsAfterAStall : 1);
    const Instant last_arrival = arrived_at.value_or(loop_.now());
    const Duration overdue =
        began - std::clamp(std::min(due_at_, first_arrival_), polled_at_, began);
    polled_at_ = began;
    // With nothing to read, the time that has passed was another stall, and no sign of a flood.
    if (catches_up && arrived_at) {
      const Instant ended = loop_.refresh_now();
      may_catch_up_at_ = ended + std::min(kRestPerCatchUp * (ended - began), kLongestRest);
    }
    machine_.set_driver_state(take_state(), loop_.refresh_now());
    if (machine_.deadline() <= loop_.now()) machine_.expire(loop_.now());
    const int packets = transmit(std::max(last_arrival, last_served));
    flush();
    note_turn(began, packets);
    processor_.update(machine_.lane_meter(), loop_.now(), overdue - nics_.front()->slack());
  }

  // When to poll again at the latest.
  Instant deadline() {
    return due_at_ = std::min({machine_.deadline(), next_start(), next_flush_});
  }

 private:
  // After this many for each port the NICs are read again, where news of a failed link may be
  // waiting.
  static constexpr int kMostPacketsPerPoll = 60;
  static constexpr int kRunsPerPoll = 8;

  // After a stall such news may wait behind a socket full of data, which is far more than a NIC
  // hands over at once. The bound is for a flood.
  static constexpr Duration kStall = 4ms;
  static constexpr int kReadsAfterAStall = 64;

  // Under a flood every poll is as long as a stall, and reading would crowd out the answers.
  static constexpr int kRestPerCatchUp = 8;
  static constexpr Duration kLongestRest = 5s;

  void note_turn(Instant began, int packets) {
    const bool has_polled_in_vain =
        packets == 0 && first_arrival_ == kNever && next_flush_ <= loop_.now();
    if (has_polled_in_vain) return;
    const Instant idle_since = std::exchange(turn_ended_at_, clock_now());
    const Instant idle_until =
        std::max(idle_since, std::min(std::exchange(first_arrival_, kNever), began));
    // Only the NIC of a fast link leaves its runs to us, or always wants bursts.
    const Nic& nic = *nics_.front();
    if ((nic.fixed_run_length() == 0 && nic.packets_per_message() > 1) ||
        nic.least_burst_length() > 1) {
      governor_.note_wait(idle_until - idle_since, began - idle_until);
    }
    governor_.note_turn(began, turn_ended_at_, packets);
  }

  int run_length() const {
    const Nic& nic = *nics_.front();
    if (nic.fixed_run_length() > 0) return nic.fixed_run_length();
    return std::min(governor_.run_length(), nic.packets_per_message());
  }

  DriverState take_state() {
    const Nic& nic = *nics_.front();
    const int run = run_length();
    const int in_message = nic.fixed_run_length() > 0 ? run : nic.packets_per_message();
    const uint64_t overflows = discards_of(nics_).socket_overflows;
    return {
        .burst_length = std::max({governor_.run_length(), in_message, nic.least_burst_length()}),
        .run_length = run,
        .packets_per_message = in_message,
        .is_busy = std::max(governor_.run_length(), run) > 1,
        .receive_capacity = nic.receive_capacity(),
        .has_overflowed = std::exchange(overflows_, overflows) != overflows};
  }

  Port ports() const { return static_cast<Port>(nics_.size()); }

  Instant next_start(Port port) const { return nics_[port]->next_start(ready_at_[port]); }

  Instant next_start() const {
    Instant earliest = kNever;
    for (Port port = 0; port < ports(); ++port) earliest = std::min(earliest, next_start(port));
    return earliest;
  }

  // Returns when the last packet arrived, if any did.
  std::optional<Instant> receive(int most_reads) {
    std::optional<Instant> last_arrival;
    bool may_have_more = true;
    for (int reads = 0; reads < most_reads && std::exchange(may_have_more, false); ++reads) {
      for (Port port = 0; port < ports(); ++port) {
        nics_[port]->receive([&](std::span<const Arrival> batch) {
          machine_.receive(port, batch, loop_.now());
          last_arrival = std::max(last_arrival, std::optional(batch.back().time));
          first_arrival_ = std::min(first_arrival_, batch.front().time);
          may_have_more = true;
        });
      }
    }
    return last_arrival;
  }

  // `woken_at` is the time of the latest event that may have given the machine something to send.
  // Returns how many packets it sent.
  int transmit(Instant woken_at) {
    // The end of a batch cuts a run in two, and runs make packets cheap enough for a longer one.
    const int most = ports() * std::max(kMostPacketsPerPoll, kRunsPerPoll * run_length());
    int sent = 0;
    // What one port sends may leave the machine with something for a port that it has refused.
    for (int more = 1; more > 0 && sent < most; woken_at = loop_.now()) {
      for (Instant& ready_at : ready_at_) ready_at = std::min(ready_at, woken_at);
      sent += more = offer_ports(most - sent);
      if (ports() == 1 || next_start() != kNever) break;
    }
    burst_.clear();  // Lets go of its payloads.
    return sent;
  }

  // The machine is asked for a burst only when a link is free, so each path is chosen at the last
  // moment. Free ports take turns, so that even a short message uses them all.
  int offer_ports(int most) {
    const Instant now = loop_.now();
    int sent = 0;
    for (int refusals = 0, busy = 0; sent + refusals < most && busy < ports();) {
      const Port port = std::exchange(turn_, turn_ + 1 == ports() ? 0 : turn_ + 1);
      const Instant start = next_start(port);
      busy = start > now ? busy + 1 : 0;
      if (start > now) continue;
      if (machine_.transmit(port, now, start, burst_)) {
        nics_[port]->send(burst_, start);
        sent += burst_.size();
      } else {
        ++refusals;
        ready_at_[port] = machine_.paced_until();
      }
    }
    return sent;
  }

  void flush() {
    do {
      next_flush_ = kNever;
      for (const auto& nic : nics_) next_flush_ = std::min(next_flush_, nic->flush());
    } while (std::ranges::any_of(nics_, &Nic::is_borrowing));
  }

  EventLoop& loop_;
  const Nics& nics_;
  Machine& machine_;
  Port turn_ = 0;
  Burst burst_;  // Kept for the room that it has grown.
  RunGovernor governor_{kLongestBurst};
  ProcessorMeter processor_;
  uint64_t overflows_ = 0;

  // By port: since when the machine has had a packet to send, or when it will.
  std::vector<Instant> ready_at_;
  Instant next_flush_ = kNever;
  Instant first_arrival_ = kNever;  // In this turn.
  Instant turn_ended_at_;
  Instant polled_at_;
  Instant due_at_ = kNever;
  Instant may_catch_up_at_;
};

}  // namespace weft
