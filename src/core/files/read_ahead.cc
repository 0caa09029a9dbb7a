#include "core/files/read_ahead.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "core/base/rounding.h"

namespace weft {
namespace {

// Nothing of a read can be sent until all of it is done, and other sources wait their turn.
constexpr uint64_t kMostChunksInARead = 64;
constexpr int kQuickReadsPerTimeout = 16;

}  // namespace

bool ReadAhead::prepare_read(uint64_t offset, uint64_t length) {
  if (offset < begin_) delivered(offset);
  wanted_ = std::max(wanted_, offset + length);
  ask_to_advance();
  if (offset + length <= end()) return true;
  has_kept_link_waiting_ = true;
  return false;
}

void ReadAhead::read(uint64_t offset, std::span<std::byte> bytes) const {
  while (!bytes.empty()) {
    const uint64_t skip = offset % kChunkBytes;
    const uint64_t count = std::min<uint64_t>(bytes.size(), kChunkBytes - skip);
    std::memcpy(bytes.data(), chunks_[(offset - begin_) / kChunkBytes]->data() + skip, count);
    bytes = bytes.subspan(count);
    offset += count;
  }
}

void ReadAhead::delivered(uint64_t offset) {
  const uint64_t begin = offset / kChunkBytes * kChunkBytes;
  if (begin == begin_) return;
  if (begin < begin_ || begin > end()) {
    // The receiver has started again, from somewhere else.
    chunks_.clear();
    reading_.reset();
    begin_ = wanted_ = begin;
  }
  for (; begin_ < begin; begin_ += kChunkBytes) chunks_.pop_front();
  ask_to_advance();
}

Status ReadAhead::advance(Instant now) {
  if (reading_) {
    std::optional<Result<Chunks>> read = reading_->poll(now);
    if (!read) return {};
    reading_.reset();
    if (!read->ok()) return read->error();
    for (Chunk& chunk : **read) chunks_.push_back(std::move(chunk));
    const bool was_quick = now - reading_since_ < timeout_ / kQuickReadsPerTimeout;
    chunks_in_a_read_ = std::clamp<uint64_t>(
        was_quick ? 2 * chunks_in_a_read_ : chunks_in_a_read_ / 2, 1, kMostChunksInARead);
    if (std::exchange(has_kept_link_waiting_, false)) {
      distance_ = std::min(2 * distance_, BufferBudget::kMostEach);
    }
  }
  const uint64_t count = chunks_to_read();
  share_.hold((chunks_.size() + count) * kChunkBytes);
  if (count == 0) return {};
  reading_ = source_.read(end(), count, now);
  reading_since_ = now;
  return {};
}

// Nothing is read until the sender first asks, since only then is it known where the receiver
// stands. After that a read starts when half of the distance is used up.
uint64_t ReadAhead::chunks_to_read() const {
  const uint64_t allowance = share_.allowance();
  const uint64_t distance = std::min(distance_, allowance / 2);
  if (wanted_ <= begin_ && chunks_.empty()) return 0;
  if (end() >= wanted_ + distance / 2) return 0;
  const uint64_t until = std::min({wanted_ + distance, begin_ + allowance, source_.size()});
  if (until <= end()) return 0;
  return std::min(divide_up(until - end(), kChunkBytes), chunks_in_a_read_);
}

void ReadAhead::ask_to_advance() {
  if (!reading_ && chunks_to_read() > 0) context_.needs_advancing = true;
}

}  // namespace weft
