#include "core/base/cache.h"

#include <cstring>

#if defined(__x86_64__)
#include <immintrin.h>
#endif

namespace weft {

#if defined(__x86_64__)
namespace {

// Each line is loaded before the last is stored. A load waits for an earlier store to the same
// place in another page, and malloc() puts large buffers just 16 bytes into theirs.
[[gnu::target("avx")]] void stream_lines(std::byte* to, const std::byte* from, size_t lines) {
  const auto* source = reinterpret_cast<const __m256i_u*>(from);
  auto* target = reinterpret_cast<__m256i*>(to);
  __m256i low = _mm256_loadu_si256(source);
  __m256i high = _mm256_loadu_si256(source + 1);
  for (; lines > 1; --lines, source += 2, target += 2) {
    const __m256i next_low = _mm256_loadu_si256(source + 2);
    const __m256i next_high = _mm256_loadu_si256(source + 3);
    _mm256_stream_si256(target, low);
    _mm256_stream_si256(target + 1, high);
    low = next_low;
    high = next_high;
  }
  _mm256_stream_si256(target, low);
  _mm256_stream_si256(target + 1, high);
}

}  // namespace
#endif

void copy_slot(std::byte* to, const std::byte* from, size_t bytes, [[maybe_unused]] Stores stores) {
#if defined(__x86_64__)
  if (bytes > 0 && streams(stores, to, bytes) && __builtin_cpu_supports("avx")) {
    return stream_lines(to, from, bytes / kCacheLine);
  }
#endif
  size_t at = 0;
  for (; at + kCacheLine <= bytes; at += kCacheLine) {
    fetch_line(from, at + kFetchAhead);
    fetch_line(to, at + kFetchAhead);
    std::memcpy(to + at, from + at, kCacheLine);
  }
  if (at < bytes) std::memcpy(to + at, from + at, bytes - at);
}

void finish_streaming() {
#if defined(__x86_64__)
  _mm_sfence();
#endif
}

}  // namespace weft
