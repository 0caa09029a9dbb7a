#include "daemon/lane_thread.h"

#include <pthread.h>

#include <mutex>
#include <string>

#include "io/thread.h"

namespace weft {
namespace {

// For counters and meters. Each piece of news wakes the host's thread.
constexpr Duration kRoutineNewsPeriod = 2ms;

}  // namespace

Result<std::unique_ptr<LaneThread>> LaneThread::start(EventLoop& host_loop, Host& host, int lane,
                                                      CoreShare cores,
                                                      const Nic::LaneOpener& open_nics) {
  std::unique_ptr<LaneThread> self(new LaneThread(host_loop, host));
  Result<Nics> nics = open_nics(self->loop_, lane);
  if (!nics) return nics.error();
  self->nics_ = std::move(*nics);
  SideLane& lent = host.lend_lane(lane, *self);
  self->thread_ = start_without_signals([thread = self.get(), &lent, cores] {
    confine_thread(cores);
    thread->run(lent);
  });
  pthread_setname_np(self->thread_.native_handle(), ("lane" + std::to_string(lane)).c_str());
  return self;
}

LaneThread::~LaneThread() {
  if (!thread_.joinable()) return;
  loop_.post([this] { loop_.stop(); });
  thread_.join();
}

Discards LaneThread::discards() {
  const std::lock_guard turn(mutex_);
  return discards_of(nics_);
}

void LaneThread::wake() {
  loop_.post([] {});
}

void LaneThread::unlock() {
  mutex_.unlock();
  wake();
}

void LaneThread::run(SideLane& lane) {
  LinkDriver link(loop_, nics_, lane);
  while (!loop_.is_stopped()) {
    std::unique_lock turn(mutex_);
    lane.obey(loop_.refresh_now());
    if (lane.has_urgent_news()) pass_on_news(lane);  // An outcome may be waiting for an answer.
    link.poll(loop_.refresh_now());
    const Instant deadline = std::min(link.deadline(), pass_on_news(lane));
    turn.unlock();
    loop_.run_once(deadline);
  }
}

// Returns when to call it again.
Instant LaneThread::pass_on_news(SideLane& lane) {
  if (!lane.has_news()) return kNever;
  if (!lane.has_urgent_news() && loop_.now() < next_routine_news_) return next_routine_news_;
  next_routine_news_ = loop_.now() + kRoutineNewsPeriod;
  host_loop_.post([&loop = host_loop_, &host = host_, number = lane.number(),
                   news = lane.take_news()] { host.hear_from_lane(number, news, loop.now()); });
  return kNever;
}

}  // namespace weft
