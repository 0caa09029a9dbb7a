#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

namespace weft {

// Lets each of a session's packet counters through once, in any order, as IPsec and WireGuard do
// (RFC 6479).
class ReplayWindow {
 public:
  // A packet that more than this many later ones have overtaken is taken for a replay. That is
  // 1.4 ms of data to one host at 400 Gb/s, where a full queue delays a packet by 21 us.
  static constexpr uint32_t kWidth = 16384 - 64;

  // A window that takes every counter up to this one for a replay.
  static ReplayWindow above(uint32_t highest) {
    ReplayWindow window;
    window.highest_ = highest;
    window.seen_.fill(UINT64_MAX);
    window.word_of(highest) >>= 63 - highest % 64;
    return window;
  }

  uint32_t highest() const { return highest_; }

  // Whether the counter is new. It must come from a packet whose tag has been checked.
  bool admit(uint32_t counter) {
    if (counter > highest_) {
      const uint32_t words_passed = std::min(counter / 64 - highest_ / 64, kWords);
      for (uint32_t step = 1; step <= words_passed; ++step) word_of(highest_ + 64 * step) = 0;
      highest_ = counter;
    } else if (highest_ - counter > kWidth) {
      return false;
    }
    const uint64_t bit = uint64_t{1} << counter % 64;
    const bool is_new = (word_of(counter) & bit) == 0;
    word_of(counter) |= bit;
    return is_new;
  }

 private:
  // A ring, with one word more than the window needs, so that it can be cleared by whole words.
  static constexpr uint32_t kWords = kWidth / 64 + 1;

  uint64_t& word_of(uint32_t counter) { return seen_[counter / 64 % kWords]; }

  uint32_t highest_ = 0;
  std::array<uint64_t, kWords> seen_{};
};

}  // namespace weft
