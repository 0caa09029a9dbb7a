#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <vector>

namespace weft {

// For a result that all of a host's ranks get. The lanes write it for the first rank alone, and
// each piece that is final there is then copied to the others, by any thread.
class ResultCopies {
 public:
  // For its marks, which tell a later daemon what has been copied. Zero if a piece would take so
  // long to copy that the lanes had better write every rank's slots themselves.
  static uint64_t room_for(uint64_t output_bytes, size_t ranks);

  // `room` may hold anything at the start, and is left as it is to resume, under any plan.
  // `on_copied` is told once of each piece, by any thread.
  ResultCopies(std::vector<std::byte*> outputs, uint64_t bytes, std::span<std::byte> room,
               std::function<void(uint64_t offset, uint64_t bytes)> on_copied);

  uint64_t bytes() const { return bytes_; }
  uint64_t piece_bytes() const { return piece_bytes_; }

  // For every write to the first output, before that is saved.
  void note_write(uint64_t offset, uint64_t bytes);

  // Once for each piece, when all the plan's writes to it are saved.
  void note_final(size_t piece);

  // Copies a piece, and returns false if none was waiting.
  bool help();
  size_t pieces_waiting() const;

  // Beyond this many, a lane copies as many pieces as it adds.
  size_t longest_backlog() const;

  bool is_complete() const { return pieces_left_ == 0; }

 private:
  std::atomic_ref<uint8_t> mark_of(size_t piece) const;
  uint64_t bytes_in(size_t piece) const;
  void finish(size_t piece);

  std::vector<std::byte*> outputs_;
  uint64_t bytes_;
  uint64_t piece_bytes_;
  std::span<std::byte> marks_;
  std::function<void(uint64_t, uint64_t)> on_copied_;

  std::vector<std::atomic<uint16_t>> queue_;  // Each piece plus one, or 0 until it has been stored.
  std::atomic<size_t> queued_ = 0;
  std::atomic<size_t> taken_ = 0;
  std::atomic<size_t> pieces_left_;
};

}  // namespace weft
