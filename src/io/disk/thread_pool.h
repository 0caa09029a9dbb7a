#pragma once

#include <functional>
#include <memory>

namespace weft {

// Threads for file calls that may never return, such as those on a hung network file system. Jobs
// run in no fixed order. When all its threads seem stuck it starts another, so one hung file costs
// the others only a moment.
//
// Copies share the threads. Those end when they have been idle for a while, and nobody waits for
// them, so a job must own all that it uses.
class ThreadPool {
 public:
  // Returns whether it is finished. If not, it runs again after the others have had a turn.
  using Job = std::function<bool()>;

  // Enough for every transfer that a host may be sending to be stuck in a thread of its own.
  static constexpr int kMostThreads = 1100;

  // It uses `usual_threads` as long as none is stuck.
  explicit ThreadPool(int usual_threads, int most_threads = kMostThreads);

  void add(Job job) const;

 private:
  class State;
  std::shared_ptr<State> state_;
};

}  // namespace weft
