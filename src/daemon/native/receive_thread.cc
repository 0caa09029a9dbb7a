#include "daemon/native/receive_thread.h"

#include "io/thread.h"

namespace weft {
namespace {

// Fewer are handled before another thread could wake.
constexpr size_t kFewestPacketsToAsk = 32;

}  // namespace

ReceiveThread::~ReceiveThread() {
  {
    const std::lock_guard lock(mutex_);
    state_ = State::kStopping;
  }
  changed_.notify_one();
  if (thread_.joinable()) thread_.join();
}

const Arrivals& ReceiveThread::take() {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [this] { return ready_ > 0 || state_ != State::kReading; });
  if (ready_ > 0) {
    --ready_;
    taken_ = (taken_ + 1) % ring_.size();
  } else {
    state_ = State::kIdle;
    intake_.read(ring_[taken_]);
  }

  const Arrivals& arrivals = ring_[taken_];
  if (uses_thread_ && state_ == State::kIdle && arrivals.size() >= kFewestPacketsToAsk) {
    state_ = State::kAsked;
    lock.unlock();
    changed_.notify_one();
    if (!thread_.joinable()) thread_ = start_without_signals([this] { run(); });
  }
  return arrivals;
}

bool ReceiveThread::has_ready() {
  const std::lock_guard lock(mutex_);
  return ready_ > 0;
}

bool ReceiveThread::is_ahead() {
  const std::lock_guard lock(mutex_);
  return ready_ > 0 || state_ != State::kIdle;
}

void ReceiveThread::run() {
  pthread_setname_np(pthread_self(), "weft-receive");
  std::unique_lock lock(mutex_);
  while (true) {
    changed_.wait(lock, [this] { return state_ != State::kIdle; });
    if (state_ == State::kStopping) return;
    state_ = State::kReading;
    Arrivals& arrivals = ring_[(taken_ + ready_ + 1) % ring_.size()];
    lock.unlock();
    intake_.read(arrivals);
    lock.lock();
    if (state_ == State::kStopping) return;
    if (arrivals.size() > 0) ++ready_;
    if (arrivals.size() == 0 || ready_ + 1 == ring_.size()) state_ = State::kIdle;
    changed_.notify_one();
  }
}

}  // namespace weft
