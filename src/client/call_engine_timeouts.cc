// The daemon times calls out, so the engine tells it of all that lengthens or shortens their waits.

#include <algorithm>

#include "client/call_engine.h"

namespace weft::clients {

using enum Operation::Stage;

void CallEngine::check_timeouts(Instant now) try {
  pass_on_news(/*is_due=*/true, now);
  if (has_ended_holds_) pass_on_ends_of_holds();
  pass_on_progress_to_receives();
  if (!queues_.has_waiting()) return;
  pass_on_waits_for_room(now);
  queues_.retry_overdue(now);
  advance(now);
} catch (const std::bad_alloc&) {
  return;  // The next check makes up for it.
}

void CallEngine::hold_timeout(Operation& call, bool is_held, Instant now) {
  call.is_held = is_held;
  if (call.stage == kEnded) return;
  const bool must_wake = is_dormant(call) && call.stage == kSubmitted;
  make_needed(call, now);
  queues_.set_held(call, is_held);
  pass_on_timeouts(call, now);
  if (must_wake) {
    driver_.send(
        {encode(ReviewTimeouts{.member = call.membership->number}, encode(*call.sequence))});
  }
  advance(now);
}

bool CallEngine::is_dormant(const Operation& call) const {
  if (!call.call.is_posted || call.membership->failure) return false;
  if (call.stage != kSubmitted) return call.stage == kWaiting || call.stage == kStaging;
  const Slot& slot = requests_.slot_of(call);
  return !slot.has_run() && !slot.is_concluded();
}

// A daemon that is down has its whole timeout from now.
void CallEngine::make_needed(Operation& posted, Instant now) {
  if (is_dormant(posted)) posted.started = now;
  posted.call.is_posted = false;
}

void CallEngine::pass_on_timeouts(const Operation& call, Instant now) {
  auto [shortest, unreachable] = queues_.shortest_timeouts_waiting_with(call);
  bool is_news = false;
  const std::span<Operation* const> under_way = queues_.under_way_with(call);
  for (size_t left = under_way.size(); left > 0; --left) {
    Operation* const each = under_way[left - 1];
    if (each->slot == kNoSlot) continue;
    const uint32_t behind = shortest < each->timeout ? to_milliseconds(shortest) : 0;
    Slot& slot = requests_.slot_of(*each);
    if (each->is_held && !queues_.inherits_timeout(call)) {
      slot.hold_timeout(each->call.is_posted);
    } else {
      make_needed(*each, now);
      slot.let_timeout_run();
    }
    has_ended_holds_ |= slot.has_unseen_end_of_hold();
    unreachable = std::min(unreachable, each->unreachable_timeout);
    slot.limit_unreachable_timeout(unreachable);
    if (!slot.set_timeout_behind(behind)) continue;
    each->behind_since = now;
    is_news |= each->stage == kSubmitted;
  }
  if (is_news) driver_.send({encode(ReviewTimeouts{.member = call.membership->number})});
}

void CallEngine::pass_on_news(bool is_due, Instant now) {
  const CallQueues::News news = queues_.take_news(is_due);
  for (const Operation* each : news.heirs) pass_on_timeouts(*each, now);
  for (const Dependency& each : news.dependencies) driver_.send({encode(each)});
}

// Most messages end soon afterwards, or the daemon looks by itself. Among thousands it looks
// rarely.
void CallEngine::pass_on_ends_of_holds() {
  for (const Operation* call : requests_.unfinished()) {
    if (!call->sequence || !requests_.slot_of(*call).has_unseen_end_of_hold()) continue;
    driver_.send(
        {encode(ReviewTimeouts{.member = call->membership->number}, encode(*call->sequence))});
  }
  has_ended_holds_ = false;
}

// Only the progress of earlier calls counts, since later ones may never stop coming.
void CallEngine::pass_on_waits_for_room(Instant now) {
  constexpr int kNewsPerTimeout = 16;
  std::vector<Operation*> calls = queues_.put_off_calls();
  if (calls.empty()) return;
  std::ranges::copy_if(requests_.with_slots(), std::back_inserter(calls),
                       [](const Operation* each) { return each->place != 0; });
  std::ranges::sort(calls, {}, &Operation::place);
  Instant ahead{};
  for (Operation* call : calls) {
    if (call->slot != kNoSlot) {
      ahead = std::max(ahead, requests_.slot_of(*call).advanced_at());
    } else if (ahead >
               call->progress_ahead + std::min<Duration>(call->timeout / kNewsPerTimeout, 500ms)) {
      driver_.send(
          {encode(Dependency{.member = call->membership->number, .queue = call->queue_in_daemon()},
                  encode(ahead))});
      call->progress_ahead = ahead;
      if (call->needs_room_by != kNever) call->needs_room_by = now + call->timeout;
    }
  }
}

void CallEngine::pass_on_end_of_wait_for_room(const Operation& call) {
  if (call.progress_ahead == Instant()) return;
  driver_.send({encode(Dependency{
      .has_ended = 1, .member = call.membership->number, .queue = call.queue_in_daemon()})});
}

}  // namespace weft::clients
