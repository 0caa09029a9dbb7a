#include "client/buffer_index.h"

#include <algorithm>
#include <bit>

namespace weft::clients {

BufferIndex::Entry BufferIndex::entry_of(std::span<std::byte> hull, uint64_t place) {
  return {static_cast<int>(std::bit_width(hull.size())), reinterpret_cast<uintptr_t>(hull.data()),
          hull.size(), place};
}

void BufferIndex::add(const Buffers& buffers, uint64_t place) {
  for (size_t region = 0; region < buffers.count_regions(); ++region) {
    entries_.emplace(entry_of(buffers.hull(region), place), buffers.footprint(region));
  }
}

void BufferIndex::remove(const Buffers& buffers, uint64_t place) {
  for (size_t region = 0; region < buffers.count_regions(); ++region) {
    entries_.erase(entry_of(buffers.hull(region), place));
  }
}

void BufferIndex::move_to(BufferIndex& other, const Buffers& buffers, uint64_t place) {
  for (size_t region = 0; region < buffers.count_regions(); ++region) {
    other.entries_.insert(entries_.extract(entry_of(buffers.hull(region), place)));
  }
}

uint64_t BufferIndex::find_before(const Buffers& buffers, uint64_t place) const {
  if (entries_.empty()) return 0;
  for (size_t region = 0; region < buffers.count_regions(); ++region) {
    if (const uint64_t found = find_before(buffers.footprint(region), place)) return found;
  }
  return 0;
}

uint64_t BufferIndex::find_before(const Footprint& sought, uint64_t later) const {
  const uintptr_t end = sought.start() + sought.span();
  for (auto next = entries_.begin(); next != entries_.end();) {
    const auto [size_bits, start, bytes, place] = next->first;
    const uintptr_t widest = size_bits < 64 ? uintptr_t{1} << size_bits : UINTPTR_MAX;
    const uintptr_t lowest = sought.start() - std::min(sought.start(), widest);
    if (start < lowest) {
      next = entries_.lower_bound({size_bits, lowest});
    } else if (start >= end) {
      next = entries_.lower_bound({size_bits + 1});
    } else {
      auto same = start + bytes > sought.start()
                      ? entries_.lower_bound({size_bits, start, bytes, later})
                      : next;
      while (same != next) {
        if ((--same)->second.shares_bytes_with(sought)) return same->first.place;
      }
      next = entries_.lower_bound({size_bits, start, bytes + 1});
    }
  }
  return 0;
}

}  // namespace weft::clients
