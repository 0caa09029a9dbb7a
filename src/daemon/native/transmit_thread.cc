#include "daemon/native/transmit_thread.h"

#include <algorithm>

#include "io/clock.h"
#include "io/thread.h"

namespace weft {
namespace {

void stop_depending_on_application(Packet& packet) {
  if (packet.length > 0 && packet.payload.is_borrowed()) {
    packet.payload = Payload::copy_of(packet.body());
  }
}

}  // namespace

TransmitThread::~TransmitThread() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  changed_.notify_one();
  if (thread_.joinable()) thread_.join();
}

void TransmitThread::hand_over(std::vector<Departure>& departures) {
  // A collective writes over its bytes only once they have arrived. An earlier copy of these may
  // have, and a packet that changed between its tag and its sending would pass for a forgery.
  for (auto& [packet, at] : departures) {
    if (packet.attempt > 0) stop_depending_on_application(packet);
  }
  {
    const std::lock_guard lock(mutex_);
    std::ranges::move(departures, std::back_inserter(waiting_));
    packets_waiting_ = waiting_.size();
    is_idle_ = false;
  }
  departures.clear();
  changed_.notify_one();
  if (!thread_.joinable()) thread_ = start_without_signals([this] { run(); });
}

void TransmitThread::release_payloads() {
  std::unique_lock lock(mutex_);
  for (auto& [packet, at] : waiting_) stop_depending_on_application(packet);
  changed_.wait(lock, [this] { return !is_borrowing_; });
}

// All that has come meanwhile goes in one flush. So the further the thread falls behind, the more
// packets share a path and a message, and the less each costs.
void TransmitThread::run() {
  pthread_setname_np(pthread_self(), "weft-transmit");
  std::vector<Departure> batch;
  while (take(batch)) {
    transmitter_.push(batch);
    batch.clear();
    bool is_sent = transmitter_.flush();  // It copies what the socket does not take.
    stop_borrowing();
    while (!is_sent && !is_stopping_) {
      sleep_until(clock_now() + Transmitter::kRetryFullSocket);
      is_sent = transmitter_.flush();
    }
  }
}

// Waits for packets. Returns false to stop.
bool TransmitThread::take(std::vector<Departure>& batch) {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [this] {
    is_idle_ = waiting_.empty();
    return !waiting_.empty() || is_stopping_;
  });
  if (is_stopping_) return false;
  batch.swap(waiting_);
  is_borrowing_ = true;
  const bool was_full = packets_waiting_.exchange(0) >= kMostWaiting;
  lock.unlock();
  if (was_full) has_room_again_();
  return true;
}

void TransmitThread::stop_borrowing() {
  {
    const std::lock_guard lock(mutex_);
    is_borrowing_ = false;
  }
  changed_.notify_one();
}

}  // namespace weft
