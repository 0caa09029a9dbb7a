#pragma once

#include <csignal>
#include <thread>
#include <utility>

namespace weft {

// Signals are for an event loop, or for the application, to take: never for a thread of ours.
template <typename Work>
std::thread start_without_signals(Work work) {
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  std::thread thread(std::move(work));
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
  return thread;
}

}  // namespace weft
