#include "client_protocol/doorbell.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <chrono>
#include <climits>

#include "io/clock.h"

namespace weft::clients {

// std::atomic::wait would not do: it neither crosses processes nor takes a timeout.
void Doorbell::sleep(uint32_t rings, Events events, Duration at_most) {
  const auto until = std::chrono::steady_clock::now().time_since_epoch() +
                     std::chrono::ceil<std::chrono::nanoseconds>(at_most);
  const timespec deadline{until / 1s, (until % 1s).count()};
  syscall(SYS_futex, &rings_, FUTEX_WAIT_BITSET, rings, &deadline, nullptr, events);
}

void Doorbell::ring(Events events) {
  ++rings_;
  if ((listened_ & events) == 0) return;
  if (const Events heard = listened_.fetch_and(~events) & events; heard != 0) wake(heard);
}

// Counting again stops a thread that has listened, and is about to sleep, from doing so unheard.
void Doorbell::wake(Events events) {
  ++rings_;
  syscall(SYS_futex, &rings_, FUTEX_WAKE_BITSET, INT_MAX, nullptr, nullptr, events);
}

}  // namespace weft::clients
