// How the inbox finds the sends for its receives, and when it gives up on them.

#include <c10/util/ScopeExit.h>

#include <climits>
#include <utility>

#include "group.h"
#include "inbox.h"

namespace weft::pytorch {
namespace {

// Between two searches.
constexpr Seconds kShortestPause{20e-6};
constexpr Seconds kLongestPause{2e-3};

// While the script launches its receives itself, to wake the thread for each would only delay it.
constexpr Seconds kPauseWhileUnneeded{500e-6};

constexpr Seconds kLongestLookByScript{200e-6};

// For the news of a send to get here. That of a large one leaves only once the last has ended.
constexpr Seconds kLongestDelayOfNews{0.5};

bool is_any(const Call&) {
  return true;
}

// For receives that fail while their group goes on.
Error apart_from_group(Error failure) {
  failure.add_receipt(std::make_shared<Receipt>());
  return failure;
}

}  // namespace

void Inbox::begin_search() {
  has_news_ = is_in_use_ = true;
  changed_at_ = now();
  const Seconds pause = is_thread_needed_ ? kShortestPause : kPauseWhileUnneeded;
  has_thread_ ? shorten_pause(pause) : start_thread(pause);
}

void Inbox::start_thread(Seconds pause) {
  has_thread_ = true;
  pause_ = pause;
  run_apart([this, owner = group_.shared_from_this()] { match_until_empty(); });
}

void Inbox::shorten_pause(Seconds pause) {
  if (pause_ <= pause) return;
  pause_ = pause;
  posted_.notify_one();
}

bool Inbox::expects_sends(Instant since, bool has_dormant) {
  if (held_.empty() && !has_dormant) return false;
  is_in_use_ = is_draining_ = true;
  if (!has_thread_) start_thread(kPauseWhileUnneeded);
  return found_nothing_at_ < std::max(since, changed_at_ + kLongestDelayOfNews);
}

void Inbox::match_before(Task& awaited) {
  std::unique_lock lock(mutex_);
  if (!std::exchange(has_news_, false)) return;
  const Instant deadline = now() + kLongestLookByScript;
  while (awaited.place().first.kind == WEFT_SEND && !held_.empty() && !is_asking_ &&
         now() < deadline) {
    lock.unlock();
    const bool has_matched = search([&] { match_quickly(deadline); });
    const bool has_ended = awaited.advance({});
    lock.lock();
    if (has_matched) is_thread_needed_ = false;
    if (!has_ended) continue;
    has_news_ = true;  // For its next wait.
    return;
  }
  if (!held_.empty()) shorten_pause(kShortestPause);
}

// It outlasts the last receive by a pause, so that a loop of exchanges need not start it each time.
void Inbox::match_until_empty() {
  const auto is_dormant = [](const auto& launched) {
    const std::shared_ptr<Task> task = launched.second.task.lock();
    return task && task->is_dormant();
  };
  std::unique_lock lock(mutex_);
  while (!held_.empty() || is_in_use_) {
    is_in_use_ = false;
    posted_.wait_for(lock, pause_);
    pause_ = std::min(2 * pause_, is_in_use_ ? kPauseWhileUnneeded : kLongestPause);
    const Instant began = now();
    const bool asks_daemon = is_draining_ || !held_.empty();
    lock.unlock();
    const bool has_matched = search([this] { match_all(); });
    lock.lock();
    if (has_matched) {
      pause_ = kShortestPause;
      is_thread_needed_ = true;
    } else if (asks_daemon && std::ranges::all_of(launched_, is_dormant)) {
      found_nothing_at_ = began;
    }
  }
  has_thread_ = false;
}

// Tells whether that has launched any. It leaves them to a thread that is asking already.
//
// Questions are put without the lock, since one may last for as long as the daemon is down.
bool Inbox::search(const std::function<void()>& ask) {
  std::unique_lock lock(mutex_);
  if (std::exchange(is_asking_, true)) return false;
  const auto end = c10::make_scope_exit([&] {
    if (!lock) lock.lock();
    is_asking_ = false;
  });
  const uint64_t met_before = sends_met_;
  const bool is_any_asked_for = !asked_until_.empty();
  lock.unlock();
  try {
    ask();
    lock.lock();
  } catch (const Error& failure) {
    lock.lock();
    if (failure.status() != WEFT_UNAVAILABLE) {
      fail_if(failure, is_any);  // The group has failed, or been closed.
    } else if (is_any_asked_for) {
      fail_group(failure);  // Otherwise no timeout is running, and the daemon may yet return.
    }
  }
  return sends_met_ > met_before;
}

// The daemon's tags and the inbox's skip past each other, so many of either cost nothing.
void Inbox::match_all() {
  std::optional<int> least = first_tag_from(INT_MIN);
  // A receive is dormant also while its daemon is down, so only an answer shows that no send waits.
  if (is_draining_.exchange(false) && !least) least = INT_MAX;
  while (least) {
    int tag = 0;
    const weft_status status = weft_find_tag(group_.handles()->group.get(), *least, &tag);
    if (status == WEFT_PENDING) break;
    check(status);
    match(tag, kNever);
    least = first_tag_from(int64_t{tag} + 1);
  }
  if (now() < checked_at_ + kSlice) return;
  checked_at_ = now();
  forget_ended(INT_MIN, INT_MAX);
  check_timeouts();
  check_for_senders();
}

void Inbox::match_quickly(Instant deadline) {
  for (std::optional<int> tag = first_tag_from(INT_MIN); tag && now() < deadline;
       tag = first_tag_from(int64_t{*tag} + 1)) {
    match(*tag, deadline);
  }
}

// Senders are named in turn, so all have been once one is named again.
void Inbox::match(int tag, Instant deadline) {
  const std::shared_ptr<Group::Handles> handles = group_.handles();
  forget_ended(tag, tag);
  for (std::set<int> named; first_tag_from(tag) == tag;) {
    int sender = kAnyRank;
    const double seconds = deadline == kNever ? WEFT_FOREVER : slice_until(deadline).count();
    const weft_status status = weft_find_sender_within(handles->group.get(), tag, seconds, &sender);
    if (status == WEFT_UNAVAILABLE) check(status);  // Any other error lasts until the next search.
    if (status != WEFT_OK || !named.insert(sender).second) return;

    const std::lock_guard lock(mutex_);
    const auto first = first_for_send_from(sender, tag);
    if (first == held_.end() || launched_.contains({WEFT_RECEIVE, tag, sender})) continue;
    if (!first->second.has_its_turn()) pass_earlier_receives(first->second);
    if (!first->second.has_its_turn()) continue;
    launch(first, sender, /*has_met_send=*/true);
    launch_those_asked_for();
  }
}

std::optional<int> Inbox::first_tag_from(int64_t least) {
  if (least > INT_MAX) return std::nullopt;
  const std::lock_guard lock(mutex_);
  const auto first = held_.lower_bound({{WEFT_RECEIVE, static_cast<int>(least), kAnyRank}, 0});
  return first != held_.end() ? std::optional(first->second.call.tag) : std::nullopt;
}

// Only the thread that asks may, and not during a question.
void Inbox::forget_ended(int first_tag, int last_tag) {
  const std::lock_guard lock(mutex_);
  for (auto next = launched_.lower_bound({WEFT_RECEIVE, first_tag, kAnyRank});
       next != launched_.end() && next->first.tag <= last_tag;) {
    const auto each = next++;
    const std::shared_ptr<Task> task = each->second.task.lock();
    if (task && !task->advance({})) continue;
    advancing_tags_.insert(each->first.tag);
    changed_at_ = now();
    launched_.erase(each);
  }
}

// A receive that was posted to the library, and has since met its send, or null.
std::shared_ptr<Task> Inbox::first_woken_on(const Route& route) {
  for (const std::shared_ptr<Task>& task : group_.tasks_between({route, 0}, {route, UINT64_MAX})) {
    if (!task->advance({})) return task->is_posted() && !task->is_dormant() ? task : nullptr;
    advancing_tags_.insert(route.tag);
  }
  return nullptr;
}

void Inbox::check_for_senders() {
  std::unique_lock lock(mutex_);
  std::set<int> tags;
  for (const auto& [route, serial] : asked_until_) {
    if (route.peer != group_.rank()) tags.insert(route.tag);
  }
  lock.unlock();
  for (const int tag : tags) {
    int sender = kAnyRank;
    const auto handles = group_.handles();
    const weft_status status = weft_find_sender_with_tag(handles->group.get(), tag, &sender);
    if (status == WEFT_OK) continue;
    if (status == WEFT_PENDING) return;  // Whoever could send with this tag could with any.
    const Error failure(status, weft_last_error());
    if (status != WEFT_PEER_LOST) return fail_group(failure);
    // All others have left. To abort might fail a collective that only lacks an acknowledgement.
    fail_if(apart_from_group(failure),
            [&](const Call& call) { return call.tag == tag && call.rank != group_.rank(); });
  }
}

// One that waits behind another leaves the timing to that one.
void Inbox::check_timeouts() {
  const std::lock_guard lock(mutex_);
  Tasks ahead;
  std::set<int> timed_tags;
  for (auto& [place, receive] : held_) {
    if (!receive.task->is_timed()) continue;
    timed_tags.insert(receive.call.tag);
    if (receive.has_its_turn()) continue;
    receive.progress_at = now();
    ahead.insert(ahead.end(), receive.follows.begin(), receive.follows.end());
  }
  for (const auto& [route, launched] : launched_) {
    const std::shared_ptr<Task> task = launched.task.lock();
    if (!task || !timed_tags.contains(route.tag)) continue;
    const bool advances = launched.has_met_send || task->is_timed();
    if (const std::shared_ptr<Task> first = advances ? task : first_woken_on(route)) {
      advancing_tags_.insert(route.tag);
      ahead.push_back(first);
    }
  }
  const std::set<int> advancing = std::exchange(advancing_tags_, {});
  for (auto& [place, receive] : held_) {
    if (advancing.contains(receive.call.tag)) receive.progress_at = now();
  }
  for (const std::shared_ptr<Task>& task : ahead) task->hold_timeout(false);
  fail_overdue();
}

void Inbox::fail_overdue() {
  for (auto next = held_.begin(); next != held_.end();) {
    const auto held = next++;
    if (!held->second.task->is_overdue(held->second.progress_at)) continue;
    const Error failure =
        error(WEFT_TIMED_OUT, "no rank has sent anything to rank ", group_.rank());
    if (held->second.call.rank != kAnyRank) return fail_group(failure);
    take(held).task->finish(apart_from_group(failure));
  }
  launch_those_asked_for();
}

void Inbox::fail_group(const Error& failure) {
  group_.abort(failure.message());
  fail_if(failure, is_any);
}

}  // namespace weft::pytorch
