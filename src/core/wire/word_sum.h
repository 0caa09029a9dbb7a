#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace weft {

// The sum of 16-bit words that UDP's checksum is folded from (RFC 1071), over vectors of 32-bit
// `Lanes`. It is exact for as many bytes as a packet can have.
//
// Each lane sums both halves of its words at once. Summing the high halves apart as well shows what
// the low ones came to, however often the lane has wrapped.
template <typename Lanes>
class WordSum {
 public:
  [[gnu::always_inline]] void add(const Lanes& lanes) {
    words_ += lanes;
    high_halves_ += lanes >> 16;
  }

  [[gnu::always_inline]] uint64_t total() const {
    const Lanes sums = words_ - (high_halves_ << 16) + high_halves_;
    uint64_t total = 0;
    for (size_t lane = 0; lane < sizeof(Lanes) / sizeof(uint32_t); ++lane) total += sums[lane];
    return total;
  }

 private:
  Lanes words_{};
  Lanes high_halves_{};
};

// An odd last byte is padded with zero.
uint64_t sum_of_words(std::span<const std::byte> bytes);

}  // namespace weft
