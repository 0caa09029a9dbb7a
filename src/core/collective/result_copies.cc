#include "core/collective/result_copies.h"

#include <algorithm>
#include <bit>

#include "core/base/cache.h"
#include "core/base/rounding.h"
#include "core/collective/map_pages.h"

namespace weft {
namespace {

// These count the bytes written, to all ranks together.
constexpr uint64_t kUsualWork = 2 << 20;
constexpr uint64_t kMostWork = 16 << 20;

uint64_t bytes_in_a_piece_of_result(uint64_t output_bytes, size_t ranks) {
  constexpr uint64_t kLeastPieces = 32;
  constexpr uint64_t kMostPieces = 8192;
  const uint64_t best = std::min(output_bytes / kLeastPieces, kUsualWork / ranks);
  return std::max<uint64_t>(
      {std::bit_floor(best), kCacheLine, std::bit_ceil(divide_up(output_bytes, kMostPieces))});
}

}  // namespace

uint64_t ResultCopies::room_for(uint64_t output_bytes, size_t ranks) {
  const uint64_t piece_bytes = bytes_in_a_piece_of_result(output_bytes, ranks);
  if (piece_bytes * ranks > kMostWork) return 0;
  return round_up(divide_up(output_bytes, piece_bytes), kCacheLine);
}

ResultCopies::ResultCopies(std::vector<std::byte*> outputs, uint64_t bytes,
                           std::span<std::byte> room,
                           std::function<void(uint64_t, uint64_t)> on_copied)
    : outputs_(std::move(outputs)),
      bytes_(bytes),
      piece_bytes_(bytes_in_a_piece_of_result(bytes, outputs_.size())),
      marks_(room),
      on_copied_(std::move(on_copied)),
      queue_(divide_up(bytes, piece_bytes_)),
      pieces_left_(queue_.size()) {}

std::atomic_ref<uint8_t> ResultCopies::mark_of(size_t piece) const {
  return std::atomic_ref(reinterpret_cast<uint8_t&>(marks_[piece]));
}

uint64_t ResultCopies::bytes_in(size_t piece) const {
  return std::min(piece_bytes_, bytes_ - piece * piece_bytes_);
}

// Every piece is written before it is final, so this also clears what the room first held.
void ResultCopies::note_write(uint64_t offset, uint64_t bytes) {
  for (size_t piece = offset >> std::countr_zero(piece_bytes_);
       piece * piece_bytes_ < offset + bytes; ++piece) {
    if (mark_of(piece) != 0) mark_of(piece) = 0;
  }
}

void ResultCopies::note_final(size_t piece) {
  if (mark_of(piece) != 0) return finish(piece);
  queue_[queued_++] = static_cast<uint16_t>(piece + 1);
}

size_t ResultCopies::pieces_waiting() const {
  const size_t taken = taken_;
  return queued_ - taken;
}

size_t ResultCopies::longest_backlog() const {
  return 2 * kMostWork / (piece_bytes_ * outputs_.size());
}

bool ResultCopies::help() {
  constexpr uint64_t kStep = 16 << 10;  // It stays in the first cache while it is written out.
  size_t next = taken_;
  do {
    if (next == queue_.size() || queue_[next] == 0) return false;
  } while (!taken_.compare_exchange_weak(next, next + 1));

  const size_t piece = queue_[next] - 1;
  const uint64_t start = piece * piece_bytes_;
  const uint64_t end = start + bytes_in(piece);
  for (uint64_t at = start; at < end; at += kStep) {
    for (std::byte* const output : std::span(outputs_).subspan(1)) {
      map_pages(output + at, std::min(kStep, end - at), at == start);
      copy_slot(output + at, outputs_.front() + at, std::min(kStep, end - at), Stores::kStreaming);
    }
  }
  finish_streaming();
  mark_of(piece) = 1;
  finish(piece);
  return true;
}

void ResultCopies::finish(size_t piece) {
  on_copied_(piece * piece_bytes_, bytes_in(piece));
  --pieces_left_;
}

}  // namespace weft
