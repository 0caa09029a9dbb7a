#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>

namespace weft {

// A thread for work that would stall the event loop. It starts with its first job, since most nodes
// never have one. Jobs run in the order in which they came. Only one thread may add them.
class Worker {
 public:
  // Returns whether it is finished. If not, it runs again after the others have had a turn.
  using Job = std::function<bool()>;

  ~Worker();
  void add(Job job);

 private:
  void run();

  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<Job> jobs_;
  bool stopping_ = false;
  std::thread thread_;
};

}  // namespace weft
