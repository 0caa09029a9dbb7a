#pragma once

#include <csignal>
#include <memory>
#include <thread>
#include <utility>

#include "io/cores.h"

namespace weft {

// Signals are for an event loop, or for the application, to take: never for a thread of ours.
template <typename Work>
std::thread start_without_signals(Work work) {
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  const std::unique_ptr<sigset_t, void (*)(sigset_t*)> restore(
      &before, [](sigset_t* mask) { pthread_sigmask(SIG_SETMASK, mask, nullptr); });
  const Unconfined unconfined;
  return std::thread(std::move(work));
}

}  // namespace weft
