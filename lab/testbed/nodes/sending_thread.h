#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <utility>

#include "io/thread.h"

namespace weft {

// Half of a switch's time goes on the kernel's copies of what it sends. This does those on another
// core, while the switch reads and queues the next packets.
class SendingThread {
 public:
  explicit SendingThread(std::function<void()> send)
      : send_(std::move(send)), thread_(start_without_signals([this] { run(); })) {}

  ~SendingThread() {
    wait();
    enter(State::kStopped);
    thread_.join();
  }

  // Calls `send` once. What that uses belongs to it until wait() returns.
  void start() { enter(State::kSending); }

  void wait() { wait_while(State::kSending); }

 private:
  enum class State : uint8_t { kIdle, kSending, kStopped };

  void run() {
    while (wait_while(State::kIdle) == State::kSending) {
      send_();
      enter(State::kIdle);
    }
  }

  void enter(State state) {
    std::unique_lock lock(mutex_);
    state_ = state;
    lock.unlock();
    changed_.notify_all();
  }

  State wait_while(State state) {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] { return state_ != state; });
    return state_;
  }

  std::function<void()> send_;
  std::mutex mutex_;
  std::condition_variable changed_;
  State state_ = State::kIdle;
  std::thread thread_;
};

}  // namespace weft
