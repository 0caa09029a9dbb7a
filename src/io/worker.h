#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>

namespace weft {

// A thread for work that would stall the event loop. It starts with its first job, since most nodes
// never have one. Jobs run in the order in which they came. Only one thread may add them, and if
// the system has no other to give, that one runs them itself.
class Worker {
 public:
  // Returns whether it is finished. If not, it runs again after the others have had a turn.
  using Job = std::function<bool()>;

  // With `ends_when_idle` the thread ends after a few seconds without a job, until the next.
  explicit Worker(bool ends_when_idle = false) : ends_when_idle_(ends_when_idle) {}
  ~Worker();
  void add(Job job);
  void run_once(std::function<void()> job);

 private:
  void run();
  void run_first_job(std::unique_lock<std::mutex>& lock);

  const bool ends_when_idle_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<Job> jobs_;
  bool has_thread_ = false;
  bool stopping_ = false;
  std::thread thread_;
};

}  // namespace weft
