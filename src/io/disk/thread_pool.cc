#include "io/disk/thread_pool.h"

#include <chrono>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <system_error>
#include <utility>

#include "io/thread.h"

namespace weft {
namespace {

using namespace std::chrono_literals;

constexpr auto kStuckAfter = 20ms;
constexpr auto kIdleLife = 5s;

}  // namespace

class ThreadPool::State : public std::enable_shared_from_this<State> {
 public:
  State(int usual_threads, int most_threads)
      : usual_threads_(usual_threads), most_threads_(most_threads) {}

  void add(Job job) {
    std::unique_lock lock(mutex_);
    jobs_.push_back(std::move(job));
    if (!is_supervised_) is_supervised_ = start_thread(&State::supervise);
    const bool wakes_supervisor = is_short_of_threads() && !is_watching_;
    lock.unlock();
    has_jobs_.notify_one();
    if (wakes_supervisor) needs_threads_.notify_one();
  }

 private:
  bool is_short_of_threads() const { return std::ssize(jobs_) > idle_threads_; }

  // If the system has no thread to give, the jobs wait, and a later attempt may succeed.
  bool start_thread(void (State::*body)()) {
    try {
      start_without_signals([self = shared_from_this(), body] { (*self.*body)(); }).detach();
      return true;
    } catch (const std::system_error&) {
      return false;
    }
  }

  // Only a thread that runs no job can notice that all the others are stuck.
  void supervise() {
    std::unique_lock lock(mutex_);
    while (needs_threads_.wait_for(lock, kIdleLife, [this] { return is_short_of_threads(); })) {
      if (threads_ >= usual_threads_ && !are_all_stuck(lock)) continue;
      ++threads_;
      ++idle_threads_;
      lock.unlock();
      const bool has_started = start_thread(&State::work);
      if (!has_started) std::this_thread::sleep_for(kStuckAfter);
      lock.lock();
      threads_ -= !has_started;
      idle_threads_ -= !has_started;
    }
    is_supervised_ = false;
  }

  // Watches them for a while, and says whether another thread would help.
  bool are_all_stuck(std::unique_lock<std::mutex>& lock) {
    const uint64_t turns_before = turns_;
    is_watching_ = true;
    lock.unlock();
    std::this_thread::sleep_for(kStuckAfter);
    lock.lock();
    is_watching_ = false;
    return turns_ == turns_before && is_short_of_threads() && threads_ < most_threads_;
  }

  void work() {
    std::unique_lock lock(mutex_);
    while (has_jobs_.wait_for(lock, kIdleLife, [this] { return !jobs_.empty(); })) {
      Job job = std::move(jobs_.front());
      jobs_.pop_front();
      --idle_threads_;
      ++turns_;
      lock.unlock();
      if (job()) job = nullptr;
      lock.lock();
      ++idle_threads_;
      if (job) jobs_.push_back(std::move(job));
    }
    --idle_threads_;
    --threads_;
  }

  const int usual_threads_;
  const int most_threads_;
  std::mutex mutex_;
  std::condition_variable has_jobs_;
  std::condition_variable needs_threads_;
  std::deque<Job> jobs_;
  int threads_ = 0;
  int idle_threads_ = 0;
  uint64_t turns_ = 0;
  bool is_supervised_ = false;
  bool is_watching_ = false;
};

ThreadPool::ThreadPool(int usual_threads, int most_threads)
    : state_(std::make_shared<State>(usual_threads, most_threads)) {}

void ThreadPool::add(Job job) const {
  state_->add(std::move(job));
}

}  // namespace weft
