#pragma once

#include <sched.h>
#include <sys/types.h>

#include <array>
#include <functional>
#include <memory>
#include <mutex>
#include <span>

#include "core/collective/rank_work.h"
#include "io/worker.h"

namespace weft::clients {

// Threads that take the work on several ranks' memory off the lanes. They run where those ranks
// may, since a rank that waits for its call leaves its cores idle. Each starts when it is first
// needed, and ends when it has been idle for a while.
class Helpers {
  struct Shared;

 public:
  static constexpr size_t kMostThreads = 16;

  // A simulation gives its own.
  struct Rules {
    // Of all ranks' tensors but the first. With less, helpers cost more than they save.
    uint64_t least_bytes = 12 << 20;
    double least_bits_per_second = 1e9;    // On a slower link, the lanes have time to spare.
    std::function<void(Worker::Job)> run;  // In place of a thread.
  };

  // Where an operation's helpers would run.
  struct Place {
    cpu_set_t cores{};
    size_t first_thread = 0;  // So that groups of different ranks tend to have different threads.
    size_t most_threads = 1;
    bool pays = false;  // It does not if they would only take turns with the lanes.
  };

  // One operation's use of them.
  class Hire {
   public:
    // `work` must last until end().
    Hire(Helpers& helpers, const Place& place, RankWork& work);
    Hire(const Hire&) = delete;
    ~Hire() { end(); }

    // For any lane, when more pieces wait. A piece that no helper takes is left to the lanes.
    void call() const;

    // Returns when no helper is in the work, and none will enter it again.
    void end() const;

   private:
    std::shared_ptr<Shared> shared_;
  };

  explicit Helpers(const Rules& rules) : rules_(rules) {}
  uint64_t least_bytes() const { return rules_.least_bytes; }

  // For the ranks of these processes. A 0 stands for one on the daemon's own cores.
  Place place_for(std::span<const pid_t> processes, const Settings& settings) const;

 private:
  struct Thread {
    std::mutex adding;
    Worker worker{/*ends_when_idle=*/true};
  };

  void call_one_more(const std::shared_ptr<Shared>& shared);

  const Rules& rules_;
  std::unique_ptr<std::array<Thread, kMostThreads>> threads_;  // Most users never need any.
};

}  // namespace weft::clients
