#pragma once

#include <sys/epoll.h>

#include <cstdint>
#include <functional>
#include <initializer_list>
#include <map>
#include <memory>
#include <mutex>
#include <unordered_map>
#include <vector>

#include "core/base/time.h"
#include "io/clock.h"
#include "io/descriptor.h"
#include "io/poll_budget.h"

namespace weft {

// Waits for descriptors and timers on one thread. Only post() may be called from another.
//
// A handler may create and destroy any Watch or Timer, its own included. The loop must outlive
// them all.
class EventLoop {
 public:
  EventLoop();

  // Waits until something is ready, but not beyond `deadline`, and calls its handlers.
  void run_once(Instant deadline = kNever);

  // Until then events are likely to come within microseconds, so it may poll before it sleeps.
  void expect_events_until(Instant time) { expects_until_ = time; }

  void run();
  void stop() { stopped_ = true; }
  bool is_stopped() const { return stopped_; }

  // When the loop last woke. Cheaper than clock_now(), and the time to hand to a state machine.
  Instant now() const { return now_; }
  Instant refresh_now() { return now_ = clock_now(); }

  // For work that arrives in shared memory. `poll` is called in every turn and while the loop
  // polls, does that work, and returns whether there was any. `before_sleep` must arrange for a
  // descriptor to tell of more.
  struct MemoryPoller {
    std::function<bool()> poll = [] { return false; };
    std::function<void()> before_sleep = [] {};
  };
  void set_memory_poller(MemoryPoller poller) { memory_poller_ = std::move(poller); }

  // Runs `task` on the loop's thread, soon.
  void post(std::function<void()> task);

 private:
  friend class Watch;
  friend class Timer;
  using Handler = std::function<void(uint32_t events)>;
  using Timers = std::multimap<Instant, class Timer*>;

  int wait(std::span<epoll_event> events, Instant deadline);
  std::optional<int> poll_briefly(std::span<epoll_event> events, Instant deadline);
  void run_posted();
  void run_timers();

  Descriptor poller_;
  Descriptor doorbell_;
  bool stopped_ = false;
  bool has_fine_timeouts_ = true;
  Instant now_ = clock_now();
  Instant expects_until_{};
  PollBudget poll_budget_;

  MemoryPoller memory_poller_;
  uint64_t last_watch_ = 0;
  std::unordered_map<uint64_t, std::shared_ptr<Handler>> handlers_;
  Timers timers_;

  std::mutex posted_mutex_;
  std::vector<std::function<void()>> posted_;
};

// Calls a handler, with epoll's event bits, for as long as a descriptor is ready. It must be
// destroyed before the descriptor is closed.
class Watch {
 public:
  Watch(EventLoop& loop, int descriptor, EventLoop::Handler handler, uint32_t events = EPOLLIN);
  Watch(const Watch&) = delete;
  ~Watch();

  void change(uint32_t events);

 private:
  EventLoop& loop_;
  int descriptor_;
  uint64_t id_;
};

// Calls a handler once, when the time last set has come.
class Timer {
 public:
  Timer(EventLoop& loop, std::function<void()> handler)
      : loop_(loop), handler_(std::move(handler)), entry_(loop.timers_.end()) {}
  Timer(const Timer&) = delete;
  ~Timer() { set(kNever); }

  void set(Instant time);

 private:
  friend class EventLoop;

  EventLoop& loop_;
  std::function<void()> handler_;
  EventLoop::Timers::iterator entry_;
};

// Turns signals into events. It blocks them, so it must be made before any thread is started.
class SignalWatch {
 public:
  SignalWatch(EventLoop& loop, std::initializer_list<int> signals,
              std::function<void(int signal)> handler);

 private:
  Descriptor descriptor_;
  Watch watch_;
};

}  // namespace weft
