#include "core/transport/line.h"

#include <utility>

#include "core/transport/crowd.h"

namespace weft {
namespace {

// More than one, so that the next files in line are read ahead.
constexpr int kAwakeForEachWindow = 4;

}  // namespace

void Line::add(Operation& operation, std::optional<HostId> peer) {
  const auto [entry, is_new] = places_.try_emplace(&operation, Place{&operation, peer, ++numbers_});
  if (is_new) awake_.emplace_hint(awake_.end(), numbers_, &entry->second);
}

void Line::remove(const Operation& operation) {
  const auto found = places_.find(&operation);
  if (found == places_.end()) return;
  wake(found->second);
  awake_.erase(found->second.number);
  wake_next_to(found->second.peer);
  places_.erase(found);
}

void Line::send_to_back(const Operation& operation) {
  if (places_.size() == 1) return;
  Place& place = places_.at(&operation);
  auto entry = awake_.extract(place.number);
  entry.key() = place.number = ++numbers_;
  awake_.insert(awake_.end(), std::move(entry));
  wake_next_to(place.peer);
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
