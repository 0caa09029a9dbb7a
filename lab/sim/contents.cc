#include "lab/sim/contents.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <iterator>

#include "core/base/random.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace weft {
namespace {

constexpr uint64_t kStride = 0x9e3779b97f4a7c15;
constexpr uint64_t kPatternChunkBytes = 16 << 10;

void fill_pattern(uint64_t seed, uint64_t offset, std::span<std::byte> bytes) {
  uint64_t word = seed + offset / 8 * kStride;
  size_t done = 0;
  if (const size_t skip = offset % 8; skip != 0) {
    done = std::min(8 - skip, bytes.size());
    std::memcpy(bytes.data(), reinterpret_cast<const std::byte*>(&word) + skip, done);
    word += kStride;
  }
  for (; done + 8 <= bytes.size(); done += 8, word += kStride) {
    std::memcpy(bytes.data() + done, &word, 8);
  }
  if (done < bytes.size()) std::memcpy(bytes.data() + done, &word, bytes.size() - done);
}

bool follows_pattern(uint64_t word, std::span<const std::byte> bytes) {
  size_t done = 0;
  for (; done + 8 <= bytes.size(); done += 8, word += kStride) {
    if (std::memcmp(bytes.data() + done, &word, 8) != 0) return false;
  }
  return std::memcmp(bytes.data() + done, &word, bytes.size() - done) == 0;
}

}  // namespace

Contents::Piece Contents::Piece::of(uint64_t offset, std::span<const std::byte> bytes) {
  if (offset % 8 == 0 && bytes.size() >= 8) {
    uint64_t first = 0;
    std::memcpy(&first, bytes.data(), 8);
    if (follows_pattern(first, bytes)) return {bytes.size(), first - offset / 8 * kStride};
  }
  return {.length = bytes.size(),
          .literal = std::make_shared<std::vector<std::byte>>(bytes.begin(), bytes.end()),
          .origin = offset};
}

Contents Contents::patterned(uint64_t size, uint64_t seed) {
  Contents contents;
  contents.put(0, {size, mix(seed, size)});
  return contents;
}

Contents Contents::of(std::span<const std::byte> bytes) {
  Contents contents;
  contents.put(0, Piece::of(0, bytes));
  return contents;
}

void Contents::resize(uint64_t size) {
  split_at(size);
  pieces_.erase(pieces_.lower_bound(size), pieces_.end());
  size_ = size;
}

void Contents::put(uint64_t offset, Piece piece) {
  if (piece.length == 0) return;
  const uint64_t end = offset + piece.length;
  split_at(offset);
  split_at(end);
  pieces_.erase(pieces_.lower_bound(offset), pieces_.lower_bound(end));
  pieces_.emplace(offset, std::move(piece));
  join_at(end);
  join_at(offset);
  size_ = std::max(size_, end);
}

void Contents::read(uint64_t offset, std::span<std::byte> bytes) const {
  const uint64_t end = offset + bytes.size();
  std::ranges::fill(bytes, std::byte{0});
  auto next = pieces_.upper_bound(offset);
  if (next != pieces_.begin()) --next;
  for (; next != pieces_.end() && next->first < end; ++next) {
    const auto& [start, piece] = *next;
    const uint64_t first = std::max(start, offset);
    const uint64_t last = std::min(start + piece.length, end);
    if (first >= last) continue;
    const std::span<std::byte> part = bytes.subspan(first - offset, last - first);
    if (piece.literal) {
      std::memcpy(part.data(), piece.literal->data() + (first - piece.origin), part.size());
    } else {
      fill_pattern(piece.seed, first, part);
    }
  }
}

Digest Contents::digest() const {
  XXH3_state_t state;
  XXH3_INITSTATE(&state);
  XXH3_128bits_reset(&state);
  std::array<std::byte, kPatternChunkBytes> chunk;
  for (uint64_t offset = 0; offset < size_; offset += kPatternChunkBytes) {
    const size_t length = std::min(kPatternChunkBytes, size_ - offset);
    read(offset, std::span(chunk).first(length));
    XXH3_128bits_update(&state, chunk.data(), length);
  }
  const XXH128_hash_t hash = XXH3_128bits_digest(&state);
  return {hash.low64, hash.high64};
}

bool Contents::operator==(const Contents& other) const {
  if (size_ != other.size_) return false;
  std::array<std::byte, kPatternChunkBytes> ours;
  std::array<std::byte, kPatternChunkBytes> theirs;
  for (uint64_t offset = 0; offset < size_; offset += kPatternChunkBytes) {
    const size_t length = std::min(kPatternChunkBytes, size_ - offset);
    read(offset, std::span(ours).first(length));
    other.read(offset, std::span(theirs).first(length));
    if (std::memcmp(ours.data(), theirs.data(), length) != 0) return false;
  }
  return true;
}

void Contents::split_at(uint64_t offset) {
  const auto after = pieces_.lower_bound(offset);
  if (after == pieces_.begin()) return;
  auto& [start, piece] = *std::prev(after);
  if (start + piece.length <= offset) return;
  Piece rest = piece;
  piece.length = offset - start;
  rest.length -= piece.length;
  pieces_.emplace_hint(after, offset, std::move(rest));
}

void Contents::join_at(uint64_t offset) {
  const auto after = pieces_.find(offset);
  if (after == pieces_.end() || after == pieces_.begin()) return;
  auto& [start, piece] = *std::prev(after);
  if (start + piece.length != offset || piece.literal || after->second.literal) return;
  if (piece.seed != after->second.seed) return;
  piece.length += after->second.length;
  pieces_.erase(after);
}

}  // namespace weft
