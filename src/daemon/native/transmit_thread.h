#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "daemon/native/transmitter.h"

namespace weft {

// Runs a Transmitter beside the protocol, so that tags and the kernel's work take none of its time.
// The thread starts with the first batch, and sleeps whenever it has none. All calls must come from
// one other thread.
class TransmitThread {
 public:
  // With this many waiting there is no room. They have their paths already, and acknowledgements
  // wait behind them, so it is only enough to keep the thread busy.
  static constexpr size_t kMostWaiting = 120;

  // `has_room_again` is called on the new thread.
  TransmitThread(Transmitter& transmitter, std::function<void()> has_room_again)
      : transmitter_(transmitter), has_room_again_(std::move(has_room_again)) {}
  ~TransmitThread();

  // Empties `departures`. Borrowed payloads must last until release_payloads().
  void hand_over(std::vector<Departure>& departures);

  // Returns once no borrowed payload will be read again. It waits for one pass over the packets
  // that the thread has begun, but never for the socket.
  void release_payloads();

  bool has_room() const { return packets_waiting_ < kMostWaiting; }

  // Whether all has been sent. If so, the caller may use the Transmitter until it next hands over.
  bool is_idle() const { return is_idle_; }

 private:
  void run();
  bool take(std::vector<Departure>& batch);
  void stop_borrowing();

  Transmitter& transmitter_;
  std::function<void()> has_room_again_;

  std::mutex mutex_;  // Held to change any of the following.
  std::condition_variable changed_;
  std::vector<Departure> waiting_;
  bool is_borrowing_ = false;  // The thread is reading payloads that it has taken.
  std::atomic<size_t> packets_waiting_ = 0;
  std::atomic<bool> is_idle_ = true;
  std::atomic<bool> is_stopping_ = false;

  std::thread thread_;
};

}  // namespace weft
