#include "inbox.h"

#include <climits>
#include <set>
#include <thread>
#include <utility>

#include "group.h"

namespace weft::pytorch {
namespace {

// Between two questions to the daemon.
constexpr Seconds kShortestPause{20e-6};
constexpr Seconds kLongestPause{2e-3};

bool overlap(const Buffers& first, const Buffers& second) {
  const auto share_bytes = [](std::span<const std::byte> one, std::span<const std::byte> other) {
    return std::less()(one.data(), other.data() + other.size()) &&
           std::less()(other.data(), one.data() + one.size());
  };
  return std::ranges::find_first_of(first.hulls, second.hulls, share_bytes) != first.hulls.end();
}

}  // namespace

bool Inbox::must_hold(const Call& call) const {
  return call.kind == WEFT_RECEIVE && (call.rank == kAnyRank || by_tag_.contains(call.tag));
}

void Inbox::hold(Call call, std::shared_ptr<Task> task) {
  std::list<Receive>& receives = by_tag_[call.tag];
  receives.push_back({std::move(call), std::move(task)});
  if (!std::exchange(is_matching_, true)) {
    run_apart([this, owner = group_.shared_from_this()] { match_until_empty(); });
  }
}

// Another receive may be needed before this one's send is made, so those keep no order.
std::shared_ptr<Task> Inbox::find_in_the_way_of(const Call& call) const {
  if (call.kind == WEFT_RECEIVE) return nullptr;
  for (const auto& [tag, receives] : by_tag_) {
    for (const auto& [receive, task] : receives) {
      if (overlap(receive.outputs, call.inputs) || overlap(receive.outputs, call.outputs)) {
        return task;
      }
    }
  }
  return nullptr;
}

void Inbox::match_until_empty() {
  for (Seconds pause = kShortestPause;; pause = std::min(2 * pause, kLongestPause)) {
    std::vector<int> tags;
    {
      const std::lock_guard lock(mutex_);
      for (const auto& [tag, receives] : by_tag_) tags.push_back(tag);
      is_matching_ = !tags.empty();
      if (!is_matching_) return;
    }
    for (const int tag : tags) {
      if (match(tag)) pause = kShortestPause;
    }
    std::this_thread::sleep_for(pause);
  }
}

// Asks without the lock, since a question lasts for as long as the daemon is down.
bool Inbox::match(int tag) {
  // The daemon may not have heard of these receives yet, and would offer their sends again.
  std::set<int> taken;
  for (const auto& task : group_.tasks_between({{WEFT_RECEIVE, tag, kAnyRank}, 0},
                                               {{WEFT_RECEIVE, tag, INT_MAX}, 0})) {
    if (task->is_launched() && !task->advance({})) taken.insert(task->peer());
  }
  bool is_found = false;
  std::unique_lock lock(mutex_, std::defer_lock);
  try {
    int sender = kAnyRank;
    const auto handles = group_.handles();
    const weft_status status = weft_find_sender_with_tag(handles->group.get(), tag, &sender);
    if (status != WEFT_PENDING) check(status);
    is_found = status == WEFT_OK && !taken.contains(sender);
    lock.lock();
    is_found ? launch_first(by_tag_[tag], sender) : withdraw_overdue(by_tag_[tag]);
    for (auto& rest = by_tag_[tag]; !rest.empty() && rest.front().call.rank != kAnyRank;) {
      launch_first(rest, rest.front().call.rank);
    }
  } catch (const Error& failure) {
    if (!lock) lock.lock();
    for (const Receive& each : std::exchange(by_tag_[tag], {})) each.task->finish(failure);
  }
  if (by_tag_[tag].empty()) by_tag_.erase(tag);
  return is_found;
}

void Inbox::launch_first(std::list<Receive>& receives, int sender) {
  receives.front().call.rank = sender;
  receives.front().task->launch(receives.front().call);
  receives.pop_front();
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
