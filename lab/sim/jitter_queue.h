#pragma once

#include <algorithm>
#include <vector>

#include "core/base/random.h"
#include "lab/sim/arrival_buffer.h"

namespace weft::sim {

// Packets that have reached a host, and wait for it to handle them: each for a uniform draw up to
// `host_jitter`, and until the one ahead has been handled.
class JitterQueue {
 public:
  JitterQueue(Duration jitter, uint64_t seed) : jitter_(jitter), random_(seed) {}

  bool has_jitter() const { return jitter_ > 0s; }

  // In the order of arrival. An arrival's time becomes that at which it is to be handled.
  void push(Arrival&& arrival) {
    if (first_ > 0 && first_ >= waiting_.size() - first_) forget_handled();
    last_time_ = std::max(last_time_, arrival.time + Duration(random_.below(jitter_.count() + 1)));
    waiting_.emplace_back(last_time_, arrival.ingress, std::move(arrival.packet));
  }

  Instant next_time() const { return first_ < waiting_.size() ? waiting_[first_].time : kNever; }
  Arrival pop() { return std::move(waiting_[first_++]); }

 private:
  void forget_handled() {
    waiting_.erase(waiting_.begin(), waiting_.begin() + std::exchange(first_, 0));
  }

  std::vector<Arrival> waiting_;
  size_t first_ = 0;  // Those before it have been handled.
  Instant last_time_;
  Duration jitter_;
  Random random_;
};

}  // namespace weft::sim
