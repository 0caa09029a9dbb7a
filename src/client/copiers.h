#pragma once

#include <cstddef>
#include <deque>
#include <functional>
#include <mutex>

#include "io/worker.h"

namespace weft::clients {

// Threads that help with large copies, since one core moves only a part of what the memory can.
// Each starts when it is first needed, and ends when it has been idle for a while.
class Copiers {
 public:
  // Returns false if it fails. Only in a team without helpers may it throw.
  using Task = std::function<bool(size_t)>;

  // The calling thread, with up to so many helpers.
  struct Team {
    Copiers* copiers = nullptr;
    size_t helpers = 0;

    // Runs the tasks from 0 up to `count`, which copy `bytes` in all, and begins them in that
    // order. It begins none after a failure, and returns only when none is running.
    bool run(size_t count, size_t bytes, const Task& task) const;
  };

  // For one of so many ranks on this host, which are taken to share the cores.
  Team team_for_one_of(size_t ranks);

 private:
  std::mutex mutex_;
  std::deque<Worker> workers_;
};

}  // namespace weft::clients
