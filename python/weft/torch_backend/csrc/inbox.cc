#include "inbox.h"

#include <climits>
#include <utility>

#include "group.h"

namespace weft::pytorch {
namespace {

// Between two questions to the daemon.
constexpr Seconds kShortestPause{20e-6};
constexpr Seconds kLongestPause{2e-3};

}  // namespace

void Inbox::hold(Call call, std::shared_ptr<Task> task) {
  std::list<Receive>& receives = by_tag_[call.tag];
  receives.push_back({std::move(call), std::move(task)});
  if (std::exchange(pause_, kShortestPause) > kShortestPause) posted_.notify_one();
  if (!std::exchange(is_matching_, true)) {
    run_apart([this, owner = group_.shared_from_this()] { match_until_empty(); });
  }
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

void Inbox::match_until_empty() {
  std::unique_lock lock(mutex_);
  while (!by_tag_.empty()) {
    posted_.wait_for(lock, pause_);
    pause_ = std::min(2 * pause_, kLongestPause);
    std::erase_if(by_tag_, [](const auto& each) { return each.second.empty(); });
    std::vector<int> tags;
    for (const auto& [tag, receives] : by_tag_) tags.push_back(tag);
    lock.unlock();
    const auto matches = std::ranges::count_if(tags, [&](int tag) { return match(tag); });
    lock.lock();
    if (matches > 0) pause_ = kShortestPause;
  }
  taken_.clear();
  is_matching_ = false;
}

// Asks without the lock, since a question lasts for as long as the daemon is down.
bool Inbox::match(int tag) {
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
    const weft_status status = weft_find_sender_with_tag(handles->group.get(), tag, &sender);
    if (status != WEFT_PENDING) check(status);
    lock.lock();
    is_found =
        status == WEFT_OK && !taken_.contains({tag, sender}) && launch_first(by_tag_[tag], sender);
    if (!is_found) withdraw_overdue(by_tag_[tag]);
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
  taken_.emplace(receive.call.tag, receive.call.rank);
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
