#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "core/files/file_context.h"
#include "core/files/source_file.h"

namespace weft {

// The stretch of a source that is in memory: from the first byte that the receiver lacks, so that
// a retransmission never waits for the disk, to somewhat beyond the last byte sent.
//
// It reads further ahead each time the link has had to wait, as far as the host's budget allows.
// Reads start small and grow only while they are quick, since a slow one is no progress for any
// transfer on its disk.
class ReadAhead {
 public:
  ReadAhead(FileContext& context, SourceFile source, Duration timeout)
      : context_(context), source_(std::move(source)), timeout_(timeout), share_(context.buffers) {}

  // For the transport: see Storage.
  bool prepare_read(uint64_t offset, uint64_t length);
  void read(uint64_t offset, std::span<std::byte> bytes) const;
  void delivered(uint64_t offset);

  Status advance(Instant now);
  Instant deadline() const { return reading_ ? reading_->deadline() : kNever; }

  // Of a read that the link is waiting for, if there is one.
  Instant last_progress(Instant now) const {
    return wanted_ > end() ? latest_progress(now, reading_) : kNoProgress;
  }

  uint64_t end() const { return begin_ + chunks_.size() * kChunkBytes; }  // Of what it holds.

  // When the read that is under way began, or kNever.
  Instant reading_since() const { return reading_ ? reading_since_ : kNever; }

 private:
  using Chunks = std::vector<Chunk>;

  uint64_t chunks_to_read() const;
  void ask_to_advance();

  FileContext& context_;
  SourceFile source_;
  Duration timeout_;
  BufferBudget::Share share_;
  uint64_t begin_ = 0;  // Of the first chunk.
  std::deque<Chunk> chunks_;
  uint64_t wanted_ = 0;  // The end of the furthest slot that the sender has asked for.
  uint64_t distance_ = BufferBudget::kLeastEach;  // How far beyond that to read.
  uint64_t chunks_in_a_read_ = 1;
  bool has_kept_link_waiting_ = false;
  DiskTaskOf<Chunks> reading_;  // Always of the chunks that follow end().
  Instant reading_since_;
};

}  // namespace weft
