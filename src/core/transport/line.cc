#include "core/transport/line.h"

#include <utility>

#include "core/transport/crowd.h"

namespace weft {
namespace {

// More than one, so that the next files in line are read ahead.
constexpr int kAwakeForEachWindow = 4;

}  // namespace

void Line::add(Operation& operation, const OperationId& id, std::optional<HostId> peer) {
  const auto [entry, is_new] = places_.try_emplace(&operation, Place{&operation, peer, ++numbers_});
  if (!is_new) return;
  Place& place = entry->second;
  awake_.emplace_hint(awake_.end(), numbers_, &place);
  place.by_id = by_id_.emplace(id, &place);
  // One whose plan has changed comes back after those behind it.
  send_queue_to_back(place.by_id);
}

void Line::remove(const Operation& operation) {
  const auto found = places_.find(&operation);
  if (found == places_.end()) return;
  wake(found->second);
  awake_.erase(found->second.number);
  wake_next_to(found->second.peer);
  by_id_.erase(found->second.by_id);
  places_.erase(found);
}

void Line::send_to_back(const Operation& operation) {
  if (are_in_one_queue(by_id_.begin()->first, by_id_.rbegin()->first)) return;
  const Place& place = places_.at(&operation);
  send_queue_to_back(by_id_.lower_bound(start_of_queue(place.by_id->first)));
  wake_next_to(place.peer);
}

// Only a few of a queue are under way: see OperationTable.
void Line::send_queue_to_back(ById::iterator from) {
  for (auto each = from; each != by_id_.end() && are_in_one_queue(each->first, from->first);
       ++each) {
    Place& place = *each->second;
    const uint64_t former = std::exchange(place.number, ++numbers_);
    const auto behind = place.is_awake ? behind_.end() : behind_.find(place.peer);
    Places& list = behind != behind_.end() ? behind->second : awake_;
    if (auto entry = list.extract(former)) {
      entry.key() = place.number;
      list.insert(list.end(), std::move(entry));
    }
  }
}

void Line::wake(const Operation& operation) {
  if (awake_.size() == places_.size()) return;
  if (const auto found = places_.find(&operation); found != places_.end()) wake(found->second);
}

void Line::wake(Place& place) {
  if (std::exchange(place.is_awake, true)) return;
  awake_.emplace(place.number, &place);
  const auto behind = behind_.find(place.peer);
  if (behind == behind_.end()) return;
  behind->second.erase(place.number);
  if (behind->second.empty()) behind_.erase(behind);
}

void Line::wake_next_to(std::optional<HostId> peer) {
  const auto behind = behind_.find(peer);
  if (behind != behind_.end()) wake(*behind->second.begin()->second);
}

void Line::note_refusal(Place& place, Use use) {
  const bool is_crowded = use != Use::kIdle && Crowd::stands_aside(places_.size(), refusals_++);
  if (use == Use::kBlocked || is_crowded) {
    // Some always stay awake for each destination, to bring the others back.
    if ((!place.peer && !is_crowded) || awake_.size() <= kAwakeForEachWindow ||
        ++blocked_[place.peer] <= kAwakeForEachWindow) {
      return;
    }
    behind_[place.peer].emplace(place.number, &place);
  } else {
    wake_next_to(place.peer);
    if (use == Use::kDeclined) return;
  }
  place.is_awake = false;
  awake_.erase(place.number);
}

}  // namespace weft
