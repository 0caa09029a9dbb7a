#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>

namespace weft {

// The first call in a buffer finds none of its pages mapped. A write maps one, where a read maps
// all those that exist in its 64 KiB. So each such stretch is read before it is written.
inline void map_pages(const std::byte* first, uint64_t bytes, bool begins_range) {
  constexpr uint64_t kMappedByARead = 64 << 10;
  const uint64_t to_next = -std::bit_cast<uintptr_t>(first) % kMappedByARead;
  const volatile std::byte* const touched = first;
  if (begins_range && bytes > 0) static_cast<void>(std::byte{touched[0]});
  if (to_next < bytes) static_cast<void>(std::byte{touched[to_next]});
}

}  // namespace weft
