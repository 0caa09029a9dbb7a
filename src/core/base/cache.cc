#include "core/base/cache.h"

#include <cstring>

#if defined(__x86_64__)
#include <emmintrin.h>
#endif

namespace weft {

void copy_slot(std::byte* to, const std::byte* from, size_t bytes, [[maybe_unused]] Stores stores) {
  size_t at = 0;
#if defined(__x86_64__)
  if (streams(stores, to, bytes)) {
    for (; at < bytes; at += kCacheLine) {
      fetch_line(from, at + kFetchAhead);
#pragma GCC unroll 4
      for (size_t part = 0; part < kCacheLine; part += sizeof(__m128i)) {
        _mm_stream_si128(reinterpret_cast<__m128i*>(to + at + part),
                         _mm_loadu_si128(reinterpret_cast<const __m128i_u*>(from + at + part)));
      }
    }
    return;
  }
#endif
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
