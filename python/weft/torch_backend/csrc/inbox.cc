#include "inbox.h"

#include <c10/util/ScopeExit.h>

#include <climits>
#include <utility>

#include "group.h"

namespace weft::pytorch {
namespace {

// Between two questions to the daemon.
constexpr Seconds kShortestPause{20e-6};
constexpr Seconds kLongestPause{2e-3};

// While the script launches its receives itself, to wake the thread for each would only delay it.
constexpr Seconds kPauseWhileUnneeded{500e-6};

constexpr Seconds kLongestLookByScript{200e-6};

}  // namespace

void Inbox::hold(Call call, std::shared_ptr<Task> task) {
  std::list<Receive>& receives = by_tag_[call.tag];
  receives.push_back({std::move(call), std::move(task)});
  has_news_ = is_in_use_ = true;
  const Seconds pause = is_thread_needed_ ? kShortestPause : kPauseWhileUnneeded;
  if (std::exchange(has_thread_, true)) return shorten_pause(pause);
  pause_ = pause;
  run_apart([this, owner = group_.shared_from_this()] { match_until_empty(); });
}

void Inbox::shorten_pause(Seconds pause) {
  if (pause_ <= pause) return;
  pause_ = pause;
  posted_.notify_one();
}

bool Inbox::is_empty() {
  return std::ranges::all_of(by_tag_, [](const auto& each) { return each.second.empty(); });
}

void Inbox::match_before(Task& awaited) {
  std::unique_lock lock(mutex_);
  if (!std::exchange(has_news_, false)) return;
  const Instant deadline = now() + kLongestLookByScript;
  while (awaited.place().first.kind == WEFT_SEND && !is_empty() && !is_asking_ &&
         now() < deadline) {
    lock.unlock();
    const bool has_matched = match_all(deadline);
    const bool has_ended = awaited.advance({});
    lock.lock();
    if (has_matched) is_thread_needed_ = false;
    if (!has_ended) continue;
    has_news_ = true;  // For its next wait.
    return;
  }
  if (!is_empty()) shorten_pause(kShortestPause);
}

void Inbox::ask_for(const Task& receive) {
  const auto& [route, serial] = receive.place();
  const auto receives = by_tag_.find(route.tag);
  if (receives == by_tag_.end()) return;
  for (Receive& each : receives->second) {
    if (each.task->place().second > serial) break;
    each.is_asked_for |= each.call.rank == route.peer;
  }
  launch_those_asked_for(receives->second);
  if (receive.is_launched()) is_thread_needed_ = false;
}

std::shared_ptr<Task> Inbox::clear_the_way_for(const Call& call) {
  const auto those_that = [&](auto meet) {
    std::vector<std::shared_ptr<Task>> tasks;
    for (const auto& [tag, receives] : by_tag_) {
      for (const Receive& each : receives) {
        if (meet(each.call.outputs, call.inputs) || meet(each.call.outputs, call.outputs)) {
          tasks.push_back(each.task);
        }
      }
    }
    return tasks;
  };
  for (const std::shared_ptr<Task>& task : those_that(may_overlap)) ask_for(*task);
  // This receive may be needed before the other's send is made, so it must not wait.
  if (call.kind == WEFT_RECEIVE) return nullptr;
  const std::vector<std::shared_ptr<Task>> in_the_way = those_that(overlap);
  return in_the_way.empty() ? nullptr : in_the_way.front();
}

// It outlasts the last receive by a pause, so that a loop of exchanges need not start it each time.
void Inbox::match_until_empty() {
  std::unique_lock lock(mutex_);
  while (!is_empty() || is_in_use_) {
    is_in_use_ = false;
    posted_.wait_for(lock, pause_);
    pause_ = std::min(2 * pause_, is_in_use_ ? kPauseWhileUnneeded : kLongestPause);
    lock.unlock();
    const bool has_matched = match_all(kNever);
    lock.lock();
    if (!has_matched) continue;
    pause_ = kShortestPause;
    is_thread_needed_ = true;
  }
  has_thread_ = false;
}

// Tells whether it has launched any. It leaves them to a thread that is asking already.
bool Inbox::match_all(Instant deadline) {
  std::unique_lock lock(mutex_);
  if (is_asking_) return false;
  std::erase_if(by_tag_, [](const auto& each) { return each.second.empty(); });
  std::vector<int> tags;
  for (const auto& [tag, receives] : by_tag_) tags.push_back(tag);
  is_asking_ = true;
  const auto end = c10::make_scope_exit([&] {
    lock.lock();
    is_asking_ = false;
    taken_.clear();
  });
  lock.unlock();
  return std::ranges::count_if(
             tags, [&](int tag) { return now() < deadline && match(tag, deadline); }) > 0;
}

// Asks without the lock, since a question may last for as long as the daemon is down.
bool Inbox::match(int tag, Instant deadline) {
  std::unique_lock lock(mutex_);
  if (by_tag_[tag].empty()) return false;
  taken_.clear();
  for (const auto& task : group_.tasks_between({{WEFT_RECEIVE, tag, kAnyRank}, 0},
                                               {{WEFT_RECEIVE, tag, INT_MAX}, 0})) {
    if (task->is_launched() && !task->advance({})) taken_.emplace(tag, task->peer());
  }
  lock.unlock();
  bool is_found = false;
  try {
    int sender = kAnyRank;
    const auto handles = group_.handles();
    const double seconds = deadline == kNever ? WEFT_FOREVER : slice_until(deadline).count();
    const weft_status status = weft_find_sender_within(handles->group.get(), tag, seconds, &sender);
    if (status != WEFT_PENDING) check(status);
    lock.lock();
    is_found =
        status == WEFT_OK && !taken_.contains({tag, sender}) && launch_first(by_tag_[tag], sender);
    // A question with a deadline may have had no answer.
    if (!is_found && deadline == kNever) withdraw_overdue(by_tag_[tag]);
    launch_those_asked_for(by_tag_[tag]);
  } catch (const Error& failure) {
    if (!lock) lock.lock();
    for (const Receive& each : std::exchange(by_tag_[tag], {})) each.task->finish(failure);
  }
  return is_found;
}

bool Inbox::launch_first(std::list<Receive>& receives, int sender) {
  const auto first = std::ranges::find_if(receives, [&](const Receive& each) {
    return each.call.rank == sender || each.call.rank == kAnyRank;
  });
  if (first == receives.end()) return false;
  first->call.rank = sender;
  launch(*first);
  receives.erase(first);
  return true;
}

void Inbox::launch_those_asked_for(std::list<Receive>& receives) {
  for (auto each = receives.begin(); each != receives.end() && each->call.rank != kAnyRank;) {
    if (each->is_asked_for) launch(*each);
    each = each->is_asked_for ? receives.erase(each) : std::next(each);
  }
}

void Inbox::launch(const Receive& receive) {
  if (is_asking_) taken_.emplace(receive.call.tag, receive.call.rank);
  try {
    receive.task->launch(receive.call);
  } catch (const Error& refusal) {
    receive.task->finish(refusal);
  }
}

void Inbox::withdraw_overdue(std::list<Receive>& receives) {
  std::erase_if(receives, [&](const Receive& each) {
    if (!each.task->is_overdue()) return false;
    const Error failure =
        error(WEFT_TIMED_OUT, "no rank has sent anything to rank ", group_.rank());
    // The next receive from that rank would be given this one's message.
    if (each.call.rank != kAnyRank) group_.abort(failure.message());
    each.task->finish(failure);
    return true;
  });
}

}  // namespace weft::pytorch
