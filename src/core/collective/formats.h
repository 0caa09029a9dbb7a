#pragma once

#include <cstddef>
#include <cstring>

#include "core/collective/reduction.h"
#include "core/collective/short_floats.h"

// What loops over elements share. No header includes this.

namespace weft {

// A format that the processor computes in as it is stored.
template <typename Number>
struct Native {
  using Stored = Number;
  static Number widen(Number stored) { return stored; }
  static Number narrow(Number value) { return value; }
};

template <typename Visitor>
void with_format(Element element, Visitor visit) {
  switch (element) {
    case Element::kFloat32:
      return visit(Native<float>{});
    case Element::kFloat64:
      return visit(Native<double>{});
    case Element::kBfloat16:
      return visit(Bfloat16{});
    case Element::kFloat16:
      return visit(Float16{});
    case Element::kInt32:
      return visit(Native<int32_t>{});
    case Element::kInt64:
      return visit(Native<int64_t>{});
    case Element::kInt8:
      return visit(Native<int8_t>{});
    case Element::kInt16:
      return visit(Native<int16_t>{});
    case Element::kUint16:
      return visit(Native<uint16_t>{});
    case Element::kUint32:
      return visit(Native<uint32_t>{});
    case Element::kUint64:
      return visit(Native<uint64_t>{});
    case Element::kByte:
    case Element::kBool:
      return visit(Native<uint8_t>{});
  }
}

template <typename Format>
[[gnu::always_inline]] inline auto load(const std::byte* bytes) {
  typename Format::Stored stored;
  std::memcpy(&stored, bytes, sizeof stored);
  return Format::widen(stored);
}

template <typename Format, typename Number>
[[gnu::always_inline]] inline void store(std::byte* bytes, Number value) {
  const typename Format::Stored stored = Format::narrow(value);
  std::memcpy(bytes, &stored, sizeof stored);
}

#if defined(__x86_64__)
template <typename Loops>
[[gnu::target("avx2,f16c"), gnu::flatten]] void run_with_avx2(const Loops& loops) {
  loops();
}
#endif

// Calls `loops`, compiled for the wide vectors if this processor has them.
template <typename Loops>
void run_vectorised(const Loops& loops) {
#if defined(__x86_64__)
  if (__builtin_cpu_supports("avx2")) return run_with_avx2(loops);
#endif
  loops();
}

}  // namespace weft
