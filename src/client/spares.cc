#include "client/spares.h"

#include <algorithm>
#include <bit>

namespace weft::clients {
namespace {

// Unless the program has shown that its steps take longer.
constexpr Duration kLongestIdle = 3s;
constexpr size_t kMostEntries = 3072;

constexpr uint64_t kLargeBytes = 64 << 20;
constexpr uint64_t kMostParts = 16;

// A step that takes longer spends about a hundredth of its time on the faults of 500 MB.
constexpr Duration kLongestPeriod = 30s;

}  // namespace

uint64_t Spares::size_for(uint64_t bytes, uint64_t page_bytes) {
  return round_up(bytes, std::max(page_bytes, std::bit_floor(bytes) / 8));
}

Extent Spares::take(Place::iterator entry) {
  const Extent block = entry->block;
  entries_.erase(entry);
  return block;
}

std::optional<Extent> Spares::take(uint64_t size) {
  auto best = entries_.end();
  uint64_t least = 2 * size;
  for (auto entry = entries_.begin(); entry != entries_.end() && least > size; ++entry) {
    if (entry->block.bytes < size || entry->block.bytes >= least) continue;
    best = entry;
    least = entry->block.bytes;
  }
  return best != entries_.end() ? std::optional(take(best)) : std::nullopt;
}

bool Spares::can_divide(uint64_t whole, uint64_t part) {
  return whole >= kLargeBytes && part <= whole / 2 && part >= whole / kMostParts;
}

bool Spares::may_divide(const Entry& entry, uint64_t part) const {
  return can_divide(entry.block.bytes, part) && now_ - entry.since < longest_idle(entry);
}

Spares::Place Spares::take_to_divide(uint64_t part) {
  const auto found =
      std::ranges::find_if(entries_, [&](const Entry& entry) { return may_divide(entry, part); });
  Place place;
  if (found != entries_.end()) place.splice(place.end(), entries_, found);
  return place;
}

std::optional<Extent> Spares::take_superseded_by(uint64_t size) {
  const auto found = std::ranges::find_if(entries_, [size](const Entry& entry) {
    const uint64_t bytes = entry.block.bytes;
    return (bytes < size && size < 2 * bytes) || can_divide(size, bytes);
  });
  return found != entries_.end() ? std::optional(take(found)) : std::nullopt;
}

bool Spares::is_worth_keeping(uint64_t size) const {
  const auto is_recent = [this](const History& history) {
    return history.returned_at >= now_ - kLongestPeriod;
  };
  return are_workspaces_ || size < kLargeBytes ||
         std::any_of(histories_.begin() + std::bit_width(size), histories_.end(), is_recent);
}

void Spares::note_need(uint64_t size, Place& place) {
  place.front().since = now_;
  History& history = histories_[std::bit_width(size)];
  const Duration pause = now_ - history.returned_at.value_or(now_);
  if (pause < kLongestIdle || pause > kLongestPeriod) return;
  history.pause = pause;
  history.pause_ended_at = now_;
}

void Spares::note_return(uint64_t size, Place& place) {
  for (Entry& entry : place) entry.used_for = now_ - std::exchange(entry.since, now_);
  histories_[std::bit_width(size)].returned_at = now_;
}

Duration Spares::longest_idle(const Entry& entry) const {
  const History& history = histories_[std::bit_width(entry.block.bytes)];
  const bool is_recent = entry.since - history.pause_ended_at <= kLongestPeriod;
  return std::max({kLongestIdle, is_recent ? 2 * history.pause : Duration(),
                   are_workspaces_ ? std::min(entry.used_for, kLongestPeriod) : Duration()});
}

void Spares::keep(Place& place) {
  const auto is_no_later = [&](const Entry& entry) { return entry.since <= place.front().since; };
  entries_.splice(std::ranges::find_if(entries_, is_no_later), place);
}

std::optional<Extent> Spares::take_stale() {
  for (auto entry = entries_.rbegin();
       entry != entries_.rend() && now_ - entry->since >= kLongestIdle; ++entry) {
    if (now_ - entry->since >= longest_idle(*entry)) return take(std::prev(entry.base()));
  }
  return std::nullopt;
}

std::optional<Extent> Spares::take_surplus() {
  return entries_.size() > kMostEntries ? take_oldest() : std::nullopt;
}

std::optional<Extent> Spares::take_oldest() {
  return entries_.empty() ? std::nullopt : std::optional(take(std::prev(entries_.end())));
}

}  // namespace weft::clients
