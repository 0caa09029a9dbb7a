#pragma once

#include <deque>

#include "core/base/random.h"
#include "core/node/host.h"

namespace weft::sim {

// Lets a host's side lanes obey their commands late, each after a random time, as their threads do
// on a busy machine. Meanwhile they go on with what they were told before.
class LateLanes {
 public:
  // `now` is the host's true time, and must outlive this. With no lag, lanes obey at once.
  LateLanes(Duration longest_lag, uint64_t seed, const Instant& now)
      : longest_lag_(longest_lag), random_(seed), now_(now) {}

  void drive(Host& host, int lanes);
  void forget_host() { drivers_.clear(); }

  Instant deadline() const;
  void expire(Instant own_now);

  bool has_slice_of(const OperationId& id) const;

 private:
  struct Driver final : LaneDriver {
    explicit Driver(LateLanes& all) : lanes(all) {}
    void wake() override;
    void lock() override {}
    void unlock() override {}

    LateLanes& lanes;
    SideLane* lane = nullptr;
    Instant obeys_at = kNever;
  };

  Duration longest_lag_;
  Random random_;
  const Instant& now_;
  std::deque<Driver> drivers_;
};

}  // namespace weft::sim
