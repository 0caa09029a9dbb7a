#include "client/buffer_index.h"

#include <algorithm>
#include <bit>

namespace weft::clients {

BufferIndex::Entry BufferIndex::entry_of(std::span<std::byte> buffer, uint64_t place) {
  return {static_cast<int>(std::bit_width(buffer.size())),
          reinterpret_cast<uintptr_t>(buffer.data()), buffer.size(), place};
}

void BufferIndex::add(const Buffers& buffers, uint64_t place) {
  for (const auto buffer : buffers.hulls()) entries_.emplace(entry_of(buffer, place), &buffers);
}

void BufferIndex::remove(const Buffers& buffers, uint64_t place) {
  for (const auto buffer : buffers.hulls()) entries_.erase(entry_of(buffer, place));
}

uint64_t BufferIndex::find_before(const Buffers& buffers, uint64_t place) const {
  for (const auto buffer : buffers.hulls()) {
    if (const uint64_t found = find_before(entry_of(buffer, place), buffers)) return found;
  }
  return 0;
}

uint64_t BufferIndex::find_before(const Entry& later, const Buffers& buffers) const {
  for (auto next = entries_.begin(); next != entries_.end();) {
    const auto [size_bits, start, bytes, place] = next->first;
    const uintptr_t lowest = later.start - std::min(later.start, uintptr_t{1} << size_bits);
    if (start < lowest) {
      next = entries_.lower_bound({size_bits, lowest});
    } else if (start >= later.start + later.bytes) {
      next = entries_.lower_bound({size_bits + 1});
    } else if (start + bytes > later.start && place < later.place) {
      if (buffers.share_bytes_with(*next->second)) return place;
      ++next;
    } else {
      next = entries_.lower_bound({size_bits, start, bytes + 1});
    }
  }
  return 0;
}

}  // namespace weft::clients
