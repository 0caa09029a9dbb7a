#pragma once

#include <deque>
#include <memory>
#include <span>

#include "core/files/file_context.h"

namespace weft {

// Bytes that have arrived and are not yet in their file. They come in any order, and go to the disk
// in order, in large writes. The sender is granted only what there is room for here, so a slow disk
// slows its own transfers and nothing else.
class WriteBehind {
 public:
  // The file holds its first `written` bytes already, of `size` in all.
  WriteBehind(FileContext& context, std::shared_ptr<File> file, uint64_t written, uint64_t size);

  // For the transport: see Storage.
  void write(uint64_t offset, std::span<const std::byte> bytes);
  void arrived(uint64_t offset);  // With no gaps.
  uint64_t writable() const { return writable_; }

  // Gives the disk all that has arrived. A sync that is begun after this covers it, provided that
  // written() gets as far.
  void flush(Instant now) { hand_over(arrived_, now); }

  Status advance(Instant now);
  Instant deadline() const { return writes_.empty() ? kNever : writes_.front().task->deadline(); }
  Instant last_progress(Instant now) const {
    return writes_.empty() ? kNoProgress : writes_.front().task->last_progress(now);
  }

  uint64_t written() const { return written_; }

 private:
  struct Write {
    uint64_t end;
    DiskTaskOf<std::monostate> task;
  };

  uint64_t begin() const { return written_ / kChunkBytes * kChunkBytes; }  // Of the first chunk.
  bool is_worth_writing() const;
  void hand_over(uint64_t end, Instant now);
  void make_room();

  FileContext& context_;
  std::shared_ptr<File> file_;
  uint64_t size_;
  BufferBudget::Share share_;
  std::deque<Chunk> chunks_;  // Null until a byte arrives for it.
  std::deque<Write> writes_;

  // Each is at least as far as the next. The disk's thread reads only below `handed_over_` and
  // packets are copied only above `arrived_`, so the two can share a chunk.
  uint64_t writable_;
  uint64_t arrived_;
  uint64_t handed_over_;
  uint64_t written_;
};

}  // namespace weft
