#pragma once

#include <cstddef>
#include <cstdint>

// Most of the time that a large tensor costs is spent waiting for memory. These shorten the waits.
namespace weft {

inline constexpr size_t kCacheLine = 64;

// Asks for a line to be brought into the second cache. An address beyond the buffer does no harm.
[[gnu::always_inline]] inline void fetch_line(const std::byte* bytes, size_t at) {
  __builtin_prefetch(reinterpret_cast<const void*>(reinterpret_cast<uintptr_t>(bytes) + at), 0, 2);
}

inline void fetch_lines(const std::byte* bytes, size_t from, size_t to) {
  for (size_t at = from; at < to; at += kCacheLine) fetch_line(bytes, at);
}

// The processor's own prefetching starts afresh at each page, so loops ask for what is this far on.
inline constexpr size_t kFetchAhead = 4096;

// Streaming stores do not read the lines that they overwrite, and leave them in no cache. But later
// stores may overtake them, so only finish_streaming() makes them safe to announce.
enum class Stores : uint8_t { kCached, kStreaming };

// Only whole lines are streamed.
inline bool streams(Stores stores, const std::byte* to, size_t bytes) {
  return stores == Stores::kStreaming &&
         (reinterpret_cast<uintptr_t>(to) | bytes) % kCacheLine == 0;
}

// As memcpy(), for one of a row of slots.
void copy_slot(std::byte* to, const std::byte* from, size_t bytes, Stores stores);

void finish_streaming();

}  // namespace weft
