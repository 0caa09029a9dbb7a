#include "client/spares.h"

#include <algorithm>
#include <bit>

namespace weft::clients {
namespace {

// A step that takes longer spends under a tenth of its time on the faults of 500 MB.
constexpr Duration kLongestIdle = 3s;
constexpr size_t kMostEntries = 3072;

constexpr uint64_t kLargeBytes = 64 << 20;
constexpr Duration kLongestPeriod = 2 * kLongestIdle;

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

std::optional<Extent> Spares::take_superseded_by(uint64_t size) {
  const auto found = std::ranges::find_if(entries_, [size](const Entry& entry) {
    return entry.block.bytes < size && size < 2 * entry.block.bytes;
  });
  return found != entries_.end() ? std::optional(take(found)) : std::nullopt;
}

bool Spares::is_worth_keeping(uint64_t size) const {
  return size < kLargeBytes || returned_at_[std::bit_width(size)] >= now_ - kLongestPeriod;
}

void Spares::note_return(uint64_t size) {
  returned_at_[std::bit_width(size)] = now_;
}

void Spares::keep(Place& place) {
  place.front().since = now_;
  entries_.splice(entries_.begin(), place);
}

std::optional<Extent> Spares::take_stale() {
  const bool is_stale = entries_.size() > kMostEntries ||
                        (!entries_.empty() && now_ - entries_.back().since >= kLongestIdle);
  return is_stale ? take_oldest() : std::nullopt;
}

std::optional<Extent> Spares::take_oldest() {
  return entries_.empty() ? std::nullopt : std::optional(take(std::prev(entries_.end())));
}

}  // namespace weft::clients
