#include "core/collective/sums_ahead.h"

#include <bit>

#include "core/base/cache.h"
#include "core/base/rounding.h"

namespace weft {
namespace {

constexpr uint16_t kReached = 0x8000;
constexpr uint64_t kMostFramesOfSums = 256;

// A sum that is wider still, that of an average of small integers, is left to the lanes.
constexpr unsigned kMostWidening = 1;

// Large enough to be worth handing over, and small enough that a helper soon lets go.
uint64_t bytes_in_a_piece_of_sums(uint64_t input_bytes, size_t ranks, uint64_t narrow_room) {
  constexpr uint64_t kWholeElements = 64;
  constexpr uint64_t kLeastFrames = 64;
  constexpr uint64_t kMostPieces = 1 << 15;
  const uint64_t best =
      std::min<uint64_t>({narrow_room / kLeastFrames, 128 << 10, (2 << 20) / ranks});
  return std::max(
      {std::bit_floor(best), kWholeElements, std::bit_ceil(divide_up(input_bytes, kMostPieces))});
}

}  // namespace

// Only wide sums touch its second half.
uint64_t SumsAhead::room_for(uint64_t input_bytes) {
  const uint64_t narrow = std::clamp<uint64_t>(input_bytes / 8, 4 << 20, 32 << 20);
  return round_up(std::min(narrow, input_bytes), 64) << kMostWidening;
}

SumsAhead::SumsAhead(Inputs inputs, std::span<std::byte> room)
    : inputs_(std::move(inputs)),
      room_(room),
      piece_bytes_(
          bytes_in_a_piece_of_sums(inputs_.bytes, inputs_.ranks, room.size() >> kMostWidening)),
      frames_(std::min((room.size() >> kMostWidening) / piece_bytes_, kMostFramesOfSums)),
      phases_(frames_.size()),
      wanted_at_(frames_.size()),
      pieces_(divide_up(inputs_.bytes, piece_bytes_)),
      free_(static_cast<int>(frames_.size())) {}

uint64_t SumsAhead::bytes_in(size_t piece) const {
  return std::min(piece_bytes_, inputs_.bytes - piece * piece_bytes_);
}

// Each half of a wide piece lies in one half of the room.
std::byte* SumsAhead::place_in(size_t frame, uint64_t offset, unsigned widening) const {
  const uint64_t within = (offset & (piece_bytes_ - 1)) << widening;
  const size_t half = within < piece_bytes_ ? 0 : frames_.size();
  return room_.data() + (half + frame) * piece_bytes_ + (within & (piece_bytes_ - 1));
}

SumsAhead::Reading SumsAhead::read(uint64_t offset, uint64_t bytes, unsigned widening,
                                   std::byte* to) {
  if (widening > kMostWidening) return {.is_found = false};
  const uint64_t unbroken = piece_bytes_ >> widening;
  Reading reading;
  while (bytes > 0) {
    const uint64_t length = std::min(bytes, unbroken - (offset & (unbroken - 1)));
    const size_t piece = offset >> std::countr_zero(piece_bytes_);
    uint16_t state = pieces_[piece];
    if ((state & kReached) == 0) state = pieces_[piece].fetch_or(kReached);
    if ((state & kReached) == 0) reading.has_wanted |= look_ahead(piece, widening);
    const size_t frame = state & ~kReached;
    reading.is_found &= frame > 0 && read_frame(frame - 1, offset, length, widening, to);
    offset += length;
    bytes -= length;
    to += length << widening;
  }
  return reading;
}

// A repeated read counts too, and so frees a frame early. That costs only time.
bool SumsAhead::read_frame(size_t index, uint64_t offset, uint64_t bytes, unsigned widening,
                           std::byte* to) {
  Frame& frame = frames_[index];
  ++frame.readers;
  const Phase phase = phases_[index];
  const bool is_ours = frame.piece == offset >> std::countr_zero(piece_bytes_);
  const bool is_found = is_ours && phase == Phase::kSummed && frame.widening == widening;
  if (is_found) {
    copy_slot(to, place_in(index, offset, widening), bytes << widening, Stores::kCached);
  }
  if (is_ours && phase == Phase::kWaiting && release(index, Phase::kWaiting)) {
    --waiting_;
  } else if (is_ours && (frame.bytes_unread -= static_cast<int64_t>(bytes)) <= 0) {
    release(index, Phase::kSummed);
  }
  --frame.readers;
  return is_found;
}

// Each reader's lead grows with its progress, and ever more slowly as frames run out, so that many
// streams can share them.
bool SumsAhead::look_ahead(size_t reached, unsigned widening) {
  if (frames_.empty()) return false;
  const uint32_t time = ++pieces_reached_;
  evict_if_stale(time);
  const int most = std::min(free_.load(), 2 + free_ / 16);
  const size_t end = std::min(reached + 1 + frames_.size(), pieces_.size());
  int wanted = 0;
  for (size_t piece = reached + 1; piece < end && wanted < most; ++piece) {
    if (pieces_[piece].load(std::memory_order_relaxed) != 0) continue;
    if (const uint64_t gap = inputs_.end_of_gap(piece * piece_bytes_, bytes_in(piece)); gap > 0) {
      piece = (gap - 1) / piece_bytes_;
    } else if (want(piece, widening, time)) {
      ++wanted;
    }
  }
  return wanted > 0;
}

bool SumsAhead::want(size_t piece, unsigned widening, uint32_t time) {
  const std::optional<size_t> index = take_frame();
  if (!index) return false;
  Frame& frame = frames_[*index];
  frame.piece = piece;
  frame.widening = widening;
  frame.bytes_unread = static_cast<int64_t>(bytes_in(piece));
  wanted_at_[*index] = time;
  uint16_t untouched = 0;
  if (!pieces_[piece].compare_exchange_strong(untouched, static_cast<uint16_t>(*index + 1))) {
    release(*index, Phase::kTaken);
    return false;
  }
  ++waiting_;
  phases_[*index] = Phase::kWaiting;
  return true;
}

// A reader announces itself and then looks at the phase, and this does the opposite. So one of the
// two sees the other.
std::optional<size_t> SumsAhead::take_frame() {
  size_t index = last_taken_;
  for (size_t left = frames_.size(); left > 0; --left) {
    if (++index == frames_.size()) index = 0;
    Phase free = Phase::kFree;
    if (phases_[index] != free || !phases_[index].compare_exchange_strong(free, Phase::kTaken)) {
      continue;
    }
    --free_;
    if (frames_[index].readers == 0) return last_taken_ = index;
    release(index, Phase::kTaken);
  }
  return std::nullopt;
}

bool SumsAhead::release(size_t frame, Phase from) {
  if (!phases_[frame].compare_exchange_strong(from, Phase::kFree)) return false;
  ++free_;
  return true;
}

// A guess may be wrong: an earlier daemon has read that piece, or its stream's turn is far off.
void SumsAhead::evict_if_stale(uint32_t time) {
  constexpr int64_t kLapsUntilStale = 3;
  const size_t index = time % frames_.size();
  if (static_cast<int32_t>(time - wanted_at_[index]) < kLapsUntilStale * std::ssize(frames_)) {
    return;
  }
  const size_t piece = frames_[index].piece;
  if (release(index, Phase::kSummed)) pieces_[piece] &= kReached;
}

// The latest first. Where helpers fall behind, they then leave the lanes the pieces that those are
// about to reach, and no piece is summed twice.
bool SumsAhead::help() {
  while (waiting_ > 0) {
    std::optional<size_t> latest;
    for (size_t index = 0; index < frames_.size(); ++index) {
      if (phases_[index] != Phase::kWaiting) continue;
      if (!latest || wanted_at_[index] > wanted_at_[*latest]) latest = index;
    }
    if (!latest) return false;
    Phase waiting = Phase::kWaiting;
    if (!phases_[*latest].compare_exchange_strong(waiting, Phase::kTaken)) continue;
    --waiting_;
    const Frame& frame = frames_[*latest];
    const uint64_t start = frame.piece * piece_bytes_;
    const uint64_t end = start + bytes_in(frame.piece);
    const unsigned widening = frame.widening;
    const uint64_t unbroken = piece_bytes_ >> widening;
    bool is_usable = true;
    for (uint64_t at = start; at < end && is_usable; at += unbroken) {
      is_usable = inputs_.reduce(at, std::min(unbroken, end - at), widening,
                                 place_in(*latest, at, widening));
    }
    finish_streaming();
    if (!is_usable) return release(*latest, Phase::kTaken);
    phases_[*latest] = Phase::kSummed;
    if (frame.bytes_unread <= 0) release(*latest, Phase::kSummed);
    return true;
  }
  return false;
}

}  // namespace weft
