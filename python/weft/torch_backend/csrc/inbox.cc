// In which order the inbox's receives are given to the library.

#include "inbox.h"

#include <climits>
#include <utility>

#include "group.h"

namespace weft::pytorch {
namespace {

// A dormant receive keeps its place among the library's calls, and addresses for its copy. A larger
// message takes far longer than the search for it.
constexpr size_t kMostRoutesToPostOn = 16;
constexpr size_t kLargestToPost = 16 << 20;

uintptr_t address_of(std::span<const std::byte> hull) {
  return reinterpret_cast<uintptr_t>(hull.data());
}

}  // namespace

bool Inbox::Receive::has_its_turn() const {
  return std::ranges::all_of(
      follows, [](const auto& earlier) { return earlier->is_launched() || earlier->has_ended(); });
}

bool Inbox::may_post(const Call& call) {
  size_t bytes = 0;
  for (const std::span<const std::byte> hull : call.outputs.hulls) bytes += hull.size();
  if (call.rank == kAnyRank || call.outputs.accessor || bytes > kLargestToPost ||
      first_for_send_from(call.rank, call.tag) != held_.end()) {
    return false;
  }
  if (launched_.contains(Route::of(call))) return true;
  // While any are held, the search does this.
  if (launched_.size() >= kMostRoutesToPostOn && held_.empty() && !is_asking_) {
    forget_ended(INT_MIN, INT_MAX);
  }
  return launched_.size() < kMostRoutesToPostOn;
}

void Inbox::add(Call call, std::shared_ptr<Task> task) {
  Tasks follows = clear_the_way_for(call);
  if (follows.empty() && may_post(call)) {
    call.is_posted = true;
    changed_at_ = now();
    return launch({std::move(call), std::move(task)}, /*has_met_send=*/false);
  }
  const Task::Place place = task->place();
  add_to_index(held_[place] = {std::move(call), std::move(task), std::move(follows)});
  begin_search();
}

void Inbox::add_to_index(Receive& receive) {
  for (const std::span<const std::byte> hull : receive.call.outputs.hulls) {
    by_address_[{address_of(hull), receive.task->place().second}] = &receive;
    longest_hull_ = std::max(longest_hull_, hull.size());
  }
}

void Inbox::remove_from_index(const Receive& receive) {
  for (const std::span<const std::byte> hull : receive.call.outputs.hulls) {
    by_address_.erase({address_of(hull), receive.task->place().second});
  }
}

// Its send has come, and theirs may come only after that has ended. No other call lies between, so
// nobody will see the bytes of theirs that it overwrites, and they can as well take those
// elsewhere.
void Inbox::pass_earlier_receives(Receive& receive) {
  for (auto& [place, earlier] : held_) {
    if (place.second >= receive.task->place().second) continue;
    if (!overlap(earlier.call.outputs, receive.call.outputs)) continue;
    const auto scratch = std::make_shared<std::vector<std::byte>>();
    std::optional<Buffers> outputs = divert(earlier.call.outputs, receive.call.outputs, *scratch);
    if (!outputs) return;
    earlier.task->keep_until_end(scratch);
    remove_from_index(earlier);
    earlier.call.outputs = std::move(*outputs);
    add_to_index(earlier);
  }
  receive.follows.clear();
}

Inbox::Receive Inbox::take(Held::iterator held) {
  const auto [route, serial] = held->first;
  Receive receive = std::move(held_.extract(held).mapped());
  remove_from_index(receive);
  if (held_.empty()) longest_hull_ = 0;
  const auto asked = asked_until_.find(route);
  if (asked != asked_until_.end() && asked->second == serial) asked_until_.erase(asked);
  return receive;
}

void Inbox::ask_for(const Task& receive) {
  if (!held_.contains(receive.place())) return;
  uint64_t& asked = asked_until_[receive.place().first];
  if (asked >= receive.place().second) return;
  asked = receive.place().second;
  launch_those_asked_for();
  if (receive.is_launched()) is_thread_needed_ = false;
}

Tasks Inbox::clear_the_way_for(const Call& call) {
  const Tasks near = last_sharing_memory(call, may_overlap);
  for (const std::shared_ptr<Task>& task : near) ask_for(*task);
  return near.empty() ? Tasks() : last_sharing_memory(call, overlap);
}

Tasks Inbox::last_sharing_memory(const Call& call, bool (*meet)(const Buffers&, const Buffers&)) {
  std::map<Route, const Receive*> last;
  for (const Buffers* side : {&call.inputs, &call.outputs}) {
    for (const std::span<const std::byte> hull : side->hulls) {
      const uintptr_t start = address_of(hull);
      const auto first = by_address_.lower_bound({start - std::min(start, longest_hull_), 0});
      for (auto each = by_address_.lower_bound({start + hull.size(), 0}); each != first;) {
        const Receive& receive = *(--each)->second;
        const auto known = last.find(receive.task->place().first);
        if (known != last.end() && known->second->task->place() >= receive.task->place()) continue;
        if (meet(receive.call.outputs, *side)) last[receive.task->place().first] = &receive;
      }
    }
  }
  Tasks tasks;
  for (const auto& [route, receive] : last) tasks.push_back(receive->task);
  return tasks;
}

Inbox::Held::iterator Inbox::first_from(int sender, int tag) {
  const Route route{WEFT_RECEIVE, tag, sender};
  const auto first = held_.lower_bound({route, 0});
  return first != held_.end() && first->first.first == route ? first : held_.end();
}

Inbox::Held::iterator Inbox::first_for_send_from(int sender, int tag) {
  auto first = first_from(sender, tag);
  const auto from_any = first_from(kAnyRank, tag);
  if (first == held_.end() ||
      (from_any != held_.end() && from_any->first.second < first->first.second)) {
    first = from_any;
  }
  return first;
}

void Inbox::launch_those_asked_for() {
  for (auto asked = asked_until_.begin(); asked != asked_until_.end();) {
    const Route route = asked->first;
    const auto first = first_for_send_from(route.peer, route.tag);
    if (route.peer == kAnyRank || first == held_.end() || first->first.first != route ||
        !first->second.has_its_turn()) {
      ++asked;
    } else {
      launch(first, route.peer, /*has_met_send=*/false);
      asked = asked_until_.begin();
    }
  }
}

void Inbox::launch(Held::iterator held, int sender, bool has_met_send) {
  Receive receive = take(held);
  receive.call.rank = sender;
  launch(std::move(receive), has_met_send);
}

void Inbox::launch(Receive receive, bool has_met_send) {
  launched_[Route::of(receive.call)] = {receive.task, has_met_send};
  if (!receive.call.is_posted) advancing_tags_.insert(receive.call.tag);
  if (has_met_send) ++sends_met_;
  try {
    receive.task->launch(receive.call);
  } catch (const Error& refusal) {
    group_.abort("it could not start a receive: " + refusal.message());
    receive.task->finish(refusal);
  }
}

void Inbox::fail_if(const Error& failure, const std::function<bool(const Call&)>& is_affected) {
  const std::lock_guard lock(mutex_);
  for (auto next = held_.begin(); next != held_.end();) {
    const auto held = next++;
    if (is_affected(held->second.call)) take(held).task->finish(failure);
  }
  launch_those_asked_for();
}

}  // namespace weft::pytorch
