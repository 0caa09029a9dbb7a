#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>

namespace weft {

// Files pass between the disk and the link in chunks of this size. No packet holds more.
inline constexpr uint64_t kChunkBytes = 64 << 10;
using Chunk = std::shared_ptr<std::array<std::byte, kChunkBytes>>;

inline Chunk make_chunk() {
  return std::make_shared_for_overwrite<Chunk::element_type>();
}

// The memory that a host's transfers may fill with bytes on their way to or from a disk.
//
// Each transfer can always have two chunks, so that it can move whatever the others hold. Beyond
// that they divide a common pool evenly.
class BufferBudget {
 public:
  static constexpr uint64_t kLeastEach = 2 * kChunkBytes;
  static constexpr uint64_t kMostEach = 16 << 20;
  static constexpr uint64_t kPool = 256 << 20;

  // One transfer's part.
  class Share {
   public:
    explicit Share(BufferBudget& budget) : budget_(budget) { ++budget_.shares_; }
    Share(const Share&) = delete;
    ~Share() {
      hold(0);
      --budget_.shares_;
    }

    // How much it may hold now, in whole chunks. That may be less than it holds already.
    uint64_t allowance() const {
      const uint64_t others = budget_.held_ - held_;
      const uint64_t free = kPool - std::min(kPool, others);
      const uint64_t fair = std::min(free, kPool / budget_.shares_);
      return std::clamp(fair / kChunkBytes * kChunkBytes, kLeastEach, kMostEach);
    }

    void hold(uint64_t bytes) {
      budget_.held_ += bytes - held_;
      held_ = bytes;
    }

   private:
    BufferBudget& budget_;
    uint64_t held_ = 0;
  };

 private:
  uint64_t shares_ = 0;
  uint64_t held_ = 0;
};

}  // namespace weft
