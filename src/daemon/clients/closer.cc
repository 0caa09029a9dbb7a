#include "daemon/clients/closer.h"

#include <unistd.h>

#include <csignal>
#include <ctime>

namespace weft::clients {
namespace {

// Ignored by default, so a handler that does nothing changes nothing for the rest of the process.
constexpr int kInterruption = SIGURG;
constexpr timespec kLongestLinger{.tv_nsec = 200'000};

std::atomic<size_t> shared_by_all = 0;  // Of the whole process, as the limit on descriptors is.

}  // namespace

// Only a signal ends that wait.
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

void Closer::close(Descriptor descriptor, Kept kept, std::shared_ptr<const void> held) const {
  if (!descriptor.is_open()) return;
  if (user_ != kOperator && kept.is_empty()) {
    kept = Kept(user_, descriptor, Kept::Kind::kTenantsFile);
  }
  ++counts_->waiting;
  threads_.add([counts = counts_, user = user_, number = descriptor.release(),
                kept = std::make_shared<Kept>(std::move(kept)), held = std::move(held)] {
    Descriptor own(number);
    if (user != kOperator && kept->is_empty()) *kept = Kept::patiently(user, own);
    close_without_lingering(own.release());
    kept->release();
    --counts->waiting;
    return true;
  });
}

size_t Closer::descriptors_shared_by_all() {
  return shared_by_all;
}

std::shared_ptr<Descriptor> Closer::share(Descriptor descriptor) const {
  const size_t taken = user_ == kOperator ? 1 : 2;
  shared_by_all += taken;
  ++counts_->shared;
  const auto kept = std::make_shared<Kept>(
      user_ == kOperator ? Kept() : Kept(user_, descriptor, Kept::Kind::kTenantsFile));
  return {new Descriptor(std::move(descriptor)), [closer = *this, kept, taken](Descriptor* last) {
            closer.close(std::move(*last), std::move(*kept));
            --closer.counts_->shared;
            shared_by_all -= taken;
            delete last;
          }};
}

}  // namespace weft::clients
