#pragma once

#include <cstddef>
#include <cstdint>

namespace weft {

// A slot is about a page, and the processor's own prefetching starts afresh at each. So the next
// slot is asked for while this one is worked on. An address beyond the buffer does no harm.
inline void fetch_next_slot(const std::byte* slot, int length) {
  constexpr int kCacheLine = 64;
  const uintptr_t next = reinterpret_cast<uintptr_t>(slot) + length;
  for (int offset = 0; offset < length; offset += kCacheLine) {
    __builtin_prefetch(reinterpret_cast<const void*>(next + offset), 0, 2);
  }
}

}  // namespace weft
