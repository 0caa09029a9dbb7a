#pragma once

#include <array>
#include <condition_variable>
#include <mutex>
#include <thread>

#include "daemon/native/intake.h"

namespace weft {

// Has a second thread read and check the next packets, while the caller handles the last.
//
// That thread works only after a large batch, and stops when the socket is dry. Whenever it has not
// begun, the caller reads for itself. So a lone packet never waits for a second wake, and nor
// does a flood on a machine with no core to spare. All calls must come from one thread.
class ReceiveThread {
 public:
  // Without `uses_thread`, the caller does all the reading.
  ReceiveThread(Intake& intake, bool uses_thread) : intake_(intake), uses_thread_(uses_thread) {}
  ~ReceiveThread();

  // The oldest packets that have not been taken yet, if any. They last until the next call.
  const Arrivals& take();

  // Whether take() can return packets at once.
  bool has_ready();

  // Whether packets may have left the socket that have not been taken. The socket will not wake the
  // caller for those, so it must not sleep.
  bool is_ahead();

 private:
  enum class State { kIdle, kAsked, kReading, kStopping };

  void run();

  Intake& intake_;
  bool uses_thread_;

  // The caller holds `taken_`. The `ready_` that follow it are full, and the thread fills the next.
  std::array<Arrivals, 4> ring_;

  std::mutex mutex_;  // For the following.
  std::condition_variable changed_;
  State state_ = State::kIdle;
  size_t taken_ = 0;
  size_t ready_ = 0;

  std::thread thread_;
};

}  // namespace weft
