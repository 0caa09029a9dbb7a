#include "threads.h"

#include <pthread.h>

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "interpreter.h"

namespace weft::pytorch {
namespace {

thread_local bool is_in_pool = false;

class ThreadPool {
 public:
  void post(std::function<void()> job) {
    std::unique_lock lock(mutex_);
    jobs_.push_back(std::move(job));
    if (interpreter::is_finalizing()) return;
    // If no more can be had, the job waits for one that comes free.
    while (jobs_.size() + busy_ > threads_ && !add_thread() && threads_ == 0) {
      std::this_thread::sleep_for(kSlice);
    }
    lock.unlock();
    posted_.notify_one();
  }

  void await_all(Instant deadline) {
    std::unique_lock lock(mutex_);
    done_.wait_until(lock, deadline, [&] { return jobs_.empty() && busy_ == 0; });
  }

 private:
  static constexpr Seconds kLongestIdle{10};

  bool add_thread() {
    try {
      std::thread([this] { serve(); }).detach();
    } catch (const std::system_error&) {
      return false;
    }
    ++threads_;
    return true;
  }

  void serve() {
    pthread_setname_np(pthread_self(), "weft callbacks");
    is_in_pool = true;
    std::unique_lock lock(mutex_);
    while (posted_.wait_for(lock, kLongestIdle, [&] { return !jobs_.empty(); }) &&
           !interpreter::is_finalizing()) {
      std::function<void()> job = std::move(jobs_.front());
      jobs_.pop_front();
      ++busy_;
      lock.unlock();
      job();
      job = nullptr;
      lock.lock();
      --busy_;
      done_.notify_all();
    }
    --threads_;
  }

  std::mutex mutex_;
  std::condition_variable posted_;
  std::condition_variable done_;
  std::deque<std::function<void()>> jobs_;
  size_t threads_ = 0;
  size_t busy_ = 0;
};

}  // namespace

void run_apart(std::function<void()> job) {
  of_this_process<ThreadPool>().post(std::move(job));
}

bool is_running_apart() {
  return is_in_pool;
}

void await_jobs(Instant deadline) {
  of_this_process<ThreadPool>().await_all(deadline);
}

}  // namespace weft::pytorch
