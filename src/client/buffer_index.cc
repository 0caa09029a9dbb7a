#include "client/buffer_index.h"

#include <algorithm>
#include <bit>

namespace weft::clients {
namespace {

// No buffer of that size is longer.
uint64_t longest_with(int size_bits) {
  return UINT64_MAX >> (64 - size_bits);
}

}  // namespace

BufferIndex::Entry BufferIndex::entry_of(const Buffers::Outline& outline, uint64_t place) {
  const auto size_bits = static_cast<int>(std::bit_width(outline.hull.size()));
  const auto start = reinterpret_cast<uintptr_t>(outline.hull.data());
  return {.size_bits = size_bits,
          .stretch = start & ~longest_with(size_bits),
          .period = outline.period,
          .row_bytes = outline.row_bytes,
          .phase = outline.period != 0 ? start % outline.period : 0,
          .start = start,
          .bytes = outline.hull.size(),
          .place = place};
}

// How much later the entry's rows would have to begin in their period, to meet the sought ones.
uint64_t BufferIndex::phases_to_skip(const Entry& entry, const Entry& sought) {
  const uint64_t period = entry.period;
  if (period == 0 || sought.period % period != 0) return 0;
  const uint64_t last_byte = (entry.start + entry.row_bytes - 1) % period;
  const uint64_t beyond_start = (last_byte + period - sought.start % period) % period;
  return beyond_start < sought.row_bytes + entry.row_bytes - 1 ? 0 : period - beyond_start;
}

void BufferIndex::add(const Buffers& buffers, uint64_t place) {
  for (size_t region = 0; region < buffers.count_regions(); ++region) {
    entries_.emplace(entry_of(buffers.outline(region), place), buffers.footprint(region));
  }
}

void BufferIndex::remove(const Buffers& buffers, uint64_t place) {
  for (size_t region = 0; region < buffers.count_regions(); ++region) {
    entries_.erase(entry_of(buffers.outline(region), place));
  }
}

void BufferIndex::move_to(BufferIndex& other, const Buffers& buffers, uint64_t place) {
  for (size_t region = 0; region < buffers.count_regions(); ++region) {
    other.entries_.insert(entries_.extract(entry_of(buffers.outline(region), place)));
  }
}

uint64_t BufferIndex::find_before(const Buffers& buffers, uint64_t place) const {
  return search(buffers, place, [](uint64_t) { return true; });
}

void BufferIndex::find_all_before(const Buffers& buffers, uint64_t place,
                                  std::set<uint64_t>& found) const {
  search(buffers, place, [&](uint64_t each) {
    found.insert(each);
    return false;
  });
}

template <typename Test>
uint64_t BufferIndex::search(const Buffers& buffers, uint64_t place, Test is_last) const {
  if (entries_.empty()) return 0;
  for (size_t region = 0; region < buffers.count_regions(); ++region) {
    const Entry sought = entry_of(buffers.outline(region), place);
    if (const uint64_t found = search(sought, buffers.footprint(region), is_last)) return found;
  }
  return 0;
}

template <typename Test>
uint64_t BufferIndex::search(const Entry& sought, const Footprint& footprint, Test is_last) const {
  const uintptr_t end = sought.start + sought.bytes;
  for (auto next = entries_.begin(); next != entries_.end();) {
    Entry entry = next->first;
    const uint64_t longest = longest_with(entry.size_bits);
    const uintptr_t lowest = (sought.start - std::min(sought.start, longest)) & ~longest;
    if (entry.stretch < lowest) {
      entry = {entry.size_bits, lowest};
    } else if (entry.stretch >= end) {
      entry = {entry.size_bits + 1};
    } else if (const uint64_t skipped = phases_to_skip(entry, sought)) {
      entry = {entry.size_bits, entry.stretch, entry.period, entry.row_bytes,
               entry.phase + skipped};
    } else {
      entry.place = sought.place;
      const bool overlaps = entry.start < end && sought.start < entry.start + entry.bytes;
      for (auto same = overlaps ? entries_.lower_bound(entry) : next; same != next;) {
        if ((--same)->second.shares_bytes_with(footprint) && is_last(same->first.place)) {
          return same->first.place;
        }
      }
      entry.place = UINT64_MAX;
    }
    next = entries_.lower_bound(entry);
  }
  return 0;
}

}  // namespace weft::clients
