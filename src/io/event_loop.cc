#include "io/event_loop.h"

#include <poll.h>
#include <sched.h>
#include <sys/eventfd.h>
#include <sys/signalfd.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <csignal>

namespace weft {
namespace {

constexpr uint64_t kDoorbell = 0;

void control(int poller, int operation, int descriptor, uint32_t events, uint64_t id) {
  epoll_event event{.events = events, .data = {.u64 = id}};
  WEFT_CHECK(epoll_ctl(poller, operation, descriptor, &event) == 0);
}

Descriptor open_signals(std::initializer_list<int> signals) {
  sigset_t set;
  sigemptyset(&set);
  for (const int signal : signals) sigaddset(&set, signal);
  pthread_sigmask(SIG_BLOCK, &set, nullptr);
  return Descriptor(signalfd(-1, &set, SFD_NONBLOCK | SFD_CLOEXEC));
}

}  // namespace

EventLoop::EventLoop()
    : poller_(epoll_create1(EPOLL_CLOEXEC)), doorbell_(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)) {
  control(poller_.get(), EPOLL_CTL_ADD, doorbell_.get(), EPOLLIN, kDoorbell);
}

void EventLoop::run() {
  while (!stopped_) run_once();
}

void EventLoop::run_once(Instant deadline) {
  if (!timers_.empty()) deadline = std::min(deadline, timers_.begin()->first);
  std::array<epoll_event, 256> events;
  if (memory_poller_.poll()) deadline = now_;
  const auto polled = now_ < expects_until_ ? poll_briefly(events, deadline) : std::nullopt;
  if (!polled && deadline > now_) memory_poller_.before_sleep();
  const int ready = polled ? *polled : wait(events, deadline);
  now_ = clock_now();
  for (int index = 0; index < ready; ++index) {
    const uint64_t id = events[index].data.u64;
    if (id == kDoorbell) {
      run_posted();
    } else if (const auto found = handlers_.find(id); found != handlers_.end()) {
      const std::shared_ptr<Handler> handler = found->second;  // It may destroy its own watch.
      (*handler)(events[index].events);
    }
  }
  run_timers();
}

// How many descriptors are ready, or nothing if it has found no work at all.
std::optional<int> EventLoop::poll_briefly(std::span<epoll_event> events, Instant deadline) {
  const Instant began = clock_now();
  const Instant until = std::min(deadline, poll_budget_.grant(began));
  if (until <= began) return std::nullopt;
  int ready = wait(events, began);
  if (ready != 0) return ready;
  for (Instant woken = began; woken < until;) {
    sched_yield();  // Whoever is to cause the event may need this very core.
    woken = refresh_now();
    const bool has_worked = memory_poller_.poll();
    if (!has_worked) ready = wait(events, began);
    if (!has_worked && ready == 0) continue;
    poll_budget_.note_poll(began, woken, true);
    return ready;
  }
  poll_budget_.note_poll(began, now_, false);
  return std::nullopt;
}

int EventLoop::wait(std::span<epoll_event> events, Instant deadline) {
  const int most = static_cast<int>(events.size());
  if (deadline == kNever) return epoll_wait(poller_.get(), events.data(), most, -1);
  const Instant now = clock_now();
  if (deadline <= now) return epoll_wait(poller_.get(), events.data(), most, 0);

  const timespec timeout = to_timespec(deadline - now);
  if (has_fine_timeouts_) {
    const long ready =
        syscall(SYS_epoll_pwait2, poller_.get(), events.data(), most, &timeout, nullptr, 0);
    if (ready >= 0 || errno == EINTR) return static_cast<int>(ready);
    has_fine_timeouts_ = false;  // Before Linux 5.11, epoll counts whole milliseconds.
  }
  pollfd poller{.fd = poller_.get(), .events = POLLIN};
  ppoll(&poller, 1, &timeout, nullptr);
  return epoll_wait(poller_.get(), events.data(), most, 0);
}

void EventLoop::post(std::function<void()> task) {
  const std::lock_guard lock(posted_mutex_);
  if (posted_.empty()) eventfd_write(doorbell_.get(), 1);
  posted_.push_back(std::move(task));
}

void EventLoop::run_posted() {
  std::vector<std::function<void()>> tasks;
  {
    const std::lock_guard lock(posted_mutex_);
    eventfd_t rings;
    eventfd_read(doorbell_.get(), &rings);
    tasks.swap(posted_);
  }
  for (const auto& task : tasks) task();
}

void EventLoop::run_timers() {
  // Counted, so that a timer which sets itself to the present cannot starve the descriptors.
  for (size_t left = timers_.size(); left > 0 && !timers_.empty(); --left) {
    const auto [time, timer] = *timers_.begin();
    if (time > now_) return;
    timer->set(kNever);
    const std::function<void()> handler = timer->handler_;  // It may destroy its own timer.
    handler();
  }
}

Watch::Watch(EventLoop& loop, int descriptor, EventLoop::Handler handler, uint32_t events)
    : loop_(loop), descriptor_(descriptor), id_(++loop.last_watch_) {
  loop_.handlers_[id_] = std::make_shared<EventLoop::Handler>(std::move(handler));
  control(loop_.poller_.get(), EPOLL_CTL_ADD, descriptor_, events, id_);
}

Watch::~Watch() {
  epoll_ctl(loop_.poller_.get(), EPOLL_CTL_DEL, descriptor_, nullptr);
  loop_.handlers_.erase(id_);
}

void Watch::change(uint32_t events) {
  control(loop_.poller_.get(), EPOLL_CTL_MOD, descriptor_, events, id_);
}

void Timer::set(Instant time) {
  if (entry_ != loop_.timers_.end()) loop_.timers_.erase(entry_);
  entry_ = time == kNever ? loop_.timers_.end() : loop_.timers_.emplace(time, this);
}

SignalWatch::SignalWatch(EventLoop& loop, std::initializer_list<int> signals,
                         std::function<void(int)> handler)
    : descriptor_(open_signals(signals)),
      watch_(loop, descriptor_.get(), [this, handler = std::move(handler)](uint32_t) {
        signalfd_siginfo signal;
        if (read(descriptor_.get(), &signal, sizeof(signal)) > 0) {
          handler(static_cast<int>(signal.ssi_signo));
        }
      }) {}

}  // namespace weft
