#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <vector>

namespace weft {

// The reduction of a host's ranks, which helper threads compute a little ahead of where the lanes
// read. It knows no schedule: it reads ahead as a page cache does.
//
// Nobody waits here. A lane that finds no sum computes its own, so helpers change only the speed.
class SumsAhead {
 public:
  // Offsets and lengths count the narrow form. Any thread calls these.
  struct Inputs {
    uint64_t bytes = 0;
    size_t ranks = 0;
    // Where a stretch ends that some rank has yet to bring, and that overlaps these bytes. Or 0.
    std::function<uint64_t(uint64_t offset, uint64_t bytes)> end_of_gap;
    // Returns false if its bits might depend on where the tensor is cut. Lanes then do without.
    std::function<bool(uint64_t offset, uint64_t bytes, unsigned widening, std::byte* to)> reduce;
  };

  static uint64_t room_for(uint64_t input_bytes);

  // `room` may hold anything.
  SumsAhead(Inputs inputs, std::span<std::byte> room);

  // For lanes.
  struct Reading {
    bool is_found = true;     // Otherwise `to` may hold anything.
    bool has_wanted = false;  // More pieces now wait for helpers.
  };
  Reading read(uint64_t offset, uint64_t bytes, unsigned widening, std::byte* to);

  // For helpers. Sums a piece, and returns false if none was waiting.
  bool help();
  size_t pieces_waiting() const { return std::max(waiting_.load(), 0); }

 private:
  enum class Phase : uint8_t { kFree, kTaken, kWaiting, kSummed };

  // Whoever has made its phase kTaken may write it, once it has no readers.
  struct alignas(64) Frame {
    std::atomic<int> readers = 0;
    std::atomic<size_t> piece = 0;
    std::atomic<unsigned> widening = 0;
    std::atomic<int64_t> bytes_unread = 0;
  };

  uint64_t bytes_in(size_t piece) const;
  std::byte* place_in(size_t frame, uint64_t offset, unsigned widening) const;
  bool read_frame(size_t frame, uint64_t offset, uint64_t bytes, unsigned widening, std::byte* to);
  bool look_ahead(size_t reached, unsigned widening);
  bool want(size_t piece, unsigned widening, uint32_t time);
  std::optional<size_t> take_frame();
  bool release(size_t frame, Phase from);
  void evict_if_stale(uint32_t time);

  Inputs inputs_;
  std::span<std::byte> room_;
  uint64_t piece_bytes_;
  std::vector<Frame> frames_;

  // By frame. They are apart from Frame, so that a search reads few cache lines.
  std::vector<std::atomic<Phase>> phases_;
  std::vector<std::atomic<uint32_t>> wanted_at_;

  std::vector<std::atomic<uint16_t>> pieces_;  // Its frame plus one, or 0; and kReached.
  std::atomic<uint32_t> pieces_reached_ = 0;   // It serves as the time.
  std::atomic<size_t> last_taken_ = 0;
  std::atomic<int> free_;
  std::atomic<int> waiting_ = 0;
};

}  // namespace weft
