#include "client_protocol/slot.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <climits>
#include <cstring>

#include "io/clock.h"

namespace weft::clients {

void Slot::clear() {
  succeeded = 0;
  schedule_fingerprint = 0;
  incarnation = 0;
  outcome_ = kPending;
}

void Slot::conclude(const Status& status) {
  uint32_t outcome = kSuccess;
  if (!status) {
    const size_t length = status.error().message.copy(message_.data(), message_.size() - 1);
    message_[length] = '\0';
    outcome = kFirstError + static_cast<uint32_t>(status.error().code);
  }
  outcome_.store(outcome, std::memory_order_release);
  wake();
}

// std::atomic::wait would not do: it neither crosses processes nor takes a timeout.
void Slot::wake() {
  syscall(SYS_futex, &outcome_, FUTEX_WAKE, INT_MAX, nullptr, nullptr, 0);
}

void Slot::sleep(Duration at_most) {
  const timespec timeout = to_timespec(at_most);
  syscall(SYS_futex, &outcome_, FUTEX_WAIT, kPending, &timeout, nullptr, 0);
}

Status Slot::outcome() const {
  const uint32_t outcome = outcome_.load(std::memory_order_acquire);
  if (outcome == kSuccess) return {};
  return Error{static_cast<ErrorCode>(outcome - kFirstError),
               std::string(message_.data(), strnlen(message_.data(), message_.size()))};
}

}  // namespace weft::clients
