#pragma once

#include <algorithm>
#include <utility>

#include "core/topology/shape.h"
#include "daemon/nic.h"
#include "daemon/run_governor.h"
#include "io/event_loop.h"

namespace weft {

// Moves packets between a NIC and one port of a passive state machine that has Host's calls for
// links and for time.
template <typename Machine>
class LinkDriver {
 public:
  LinkDriver(EventLoop& loop, Nic& nic, Machine& machine, Port port)
      : loop_(loop),
        nic_(nic),
        machine_(machine),
        port_(port),
        governor_(nic.packets_per_message()) {}

  // Does all that is due. `last_served` is when the machine was last given work from elsewhere.
  // Afterwards the NIC points into no application's memory.
  void poll(Instant last_served) {
    const Instant began = loop_.now();
    // Receiving comes first, so that no timer fires for want of an acknowledgement that has
    // arrived, and no packet takes a path that a waiting notice says has failed.
    const bool catches_up = began > polled_at_ + kStall && began >= may_catch_up_at_;
    const Instant last_arrival = receive(catches_up ? kReadsAfterAStall : 1);
    polled_at_ = began;
    if (catches_up) {
      const Instant ended = loop_.refresh_now();
      may_catch_up_at_ = ended + std::min(kRestPerCatchUp * (ended - began), kLongestRest);
    }
    if (machine_.deadline() <= loop_.refresh_now()) machine_.expire(loop_.now());
    const int packets = transmit(std::max(last_arrival, last_served));
    do {
      next_flush_ = nic_.flush();
    } while (nic_.is_borrowing());
    governor_.note_turn(began, clock_now(), packets);
    machine_.set_run_length(run_length());
  }

  // When to poll again at the latest.
  Instant deadline() const { return std::min({machine_.deadline(), next_start(), next_flush_}); }

 private:
  // After this many the NIC is read again, where news of a failed link may be waiting.
  static constexpr int kMostPacketsPerPoll = 60;
  static constexpr int kRunsPerPoll = 8;

  // After a stall such news may wait behind a socket full of data, which is far more than a NIC
  // hands over at once. The bound is for a flood.
  static constexpr Duration kStall = 4ms;
  static constexpr int kReadsAfterAStall = 64;

  // Under a flood every poll is as long as a stall, and reading would crowd out the answers.
  static constexpr int kRestPerCatchUp = 8;
  static constexpr Duration kLongestRest = 5s;

  int run_length() const {
    return nic_.fixed_run_length() > 0 ? nic_.fixed_run_length() : governor_.run_length();
  }

  Instant next_start() const { return nic_.next_start(ready_at_); }

  // Returns when the last packet arrived, or the present if none did.
  Instant receive(int most_reads) {
    Instant last_arrival = loop_.now();
    bool may_have_more = true;
    for (int reads = 0; reads < most_reads && std::exchange(may_have_more, false); ++reads) {
      nic_.receive([&](std::span<const Arrival> batch) {
        machine_.receive(port_, batch, loop_.now());
        last_arrival = batch.back().time;
        may_have_more = true;
      });
    }
    return last_arrival;
  }

  // The machine is asked for a burst only when the link is free, so each path is chosen at the
  // last moment. `woken_at` is the time of the latest event that may have given it something to
  // send. Returns how many packets it sent.
  int transmit(Instant woken_at) {
    const Instant now = loop_.now();
    ready_at_ = std::min(ready_at_, woken_at);
    // The end of a batch cuts a run in two, and runs make packets cheap enough for a longer one.
    const int most = std::max(kMostPacketsPerPoll, kRunsPerPoll * run_length());
    int sent = 0;
    for (int refusals = 0; sent + refusals < most;) {
      const Instant start = next_start();
      if (start > now) break;
      if (machine_.transmit(port_, now, start, burst_)) {
        nic_.send(burst_, start);
        sent += burst_.size();
      } else {
        ++refusals;
        ready_at_ = machine_.paced_until();
      }
    }
    burst_.clear();  // Lets go of its payloads.
    return sent;
  }

  EventLoop& loop_;
  Nic& nic_;
  Machine& machine_;
  Port port_;
  Burst burst_;  // Kept for the room that it has grown.
  RunGovernor governor_;
  Instant ready_at_ = kNever;  // Since when the machine has had a packet to send, or when it will.
  Instant next_flush_ = kNever;
  Instant polled_at_;
  Instant may_catch_up_at_;
};

}  // namespace weft
