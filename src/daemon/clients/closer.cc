#include "daemon/clients/closer.h"

#include <unistd.h>

#include <csignal>
#include <ctime>

namespace weft::clients {
namespace {

// Ignored by default, so a handler that does nothing changes nothing for the rest of the process.
constexpr int kInterruption = SIGURG;
constexpr timespec kLongestLinger{.tv_nsec = 200'000};

// Closing a socket with SO_LINGER waits for as long as its maker chose, and so does closing a
// client's connection that has such a socket in an unread message. Only a signal ends that wait.
void close_without_lingering(int descriptor) {
  struct sigaction action {};
  action.sa_handler = [](int) {};
  action.sa_flags = SA_RESTART;
  sigaction(kInterruption, &action, nullptr);
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, kInterruption);
  pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);

  sigevent event{.sigev_signo = kInterruption, .sigev_notify = SIGEV_THREAD_ID};
  event._sigev_un._tid = gettid();
  timer_t timer{};
  const bool has_timer = timer_create(CLOCK_MONOTONIC, &event, &timer) == 0;
  const itimerspec again_and_again{kLongestLinger, kLongestLinger};
  if (has_timer) timer_settime(timer, 0, &again_and_again, nullptr);
  ::close(descriptor);
  if (has_timer) timer_delete(timer);
}

}  // namespace

void Closer::close(Descriptor descriptor) const {
  if (!descriptor.is_open()) return;
  ++counts_->waiting;
  threads_.add([counts = counts_, number = descriptor.release()] {
    close_without_lingering(number);
    --counts->waiting;
    return true;
  });
}

std::shared_ptr<Descriptor> Closer::share(Descriptor descriptor) const {
  ++counts_->shared;
  return {new Descriptor(std::move(descriptor)), [closer = *this](Descriptor* last) {
            closer.close(std::move(*last));
            --closer.counts_->shared;
            delete last;
          }};
}

}  // namespace weft::clients
