#include "io/worker.h"

#include <chrono>
#include <system_error>
#include <utility>

#include "io/thread.h"

namespace weft {

Worker::~Worker() {
  if (!thread_.joinable()) return;
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  changed_.notify_one();
  thread_.join();
}

void Worker::add(Job job) {
  std::unique_lock lock(mutex_);
  jobs_.push_back(std::move(job));
  if (has_thread_) {
    lock.unlock();
    return changed_.notify_one();
  }
  if (thread_.joinable()) thread_.join();
  try {
    thread_ = start_without_signals([this] { run(); });
    has_thread_ = true;
  } catch (const std::system_error&) {
    while (!jobs_.empty()) run_first_job(lock);
  }
}

void Worker::run_once(std::function<void()> job) {
  add([job = std::move(job)] {
    job();
    return true;
  });
}

void Worker::run() {
  constexpr std::chrono::seconds kIdleLife(5);
  const auto is_wanted = [this] { return stopping_ || !jobs_.empty(); };
  std::unique_lock lock(mutex_);
  while (true) {
    if (ends_when_idle_) {
      changed_.wait_for(lock, kIdleLife, is_wanted);
    } else {
      changed_.wait(lock, is_wanted);
    }
    if (stopping_ || jobs_.empty()) break;
    run_first_job(lock);
  }
  has_thread_ = false;
}

void Worker::run_first_job(std::unique_lock<std::mutex>& lock) {
  Job job = std::move(jobs_.front());
  jobs_.pop_front();
  lock.unlock();
  if (job()) job = nullptr;
  lock.lock();
  if (job) jobs_.push_back(std::move(job));
}

}  // namespace weft
