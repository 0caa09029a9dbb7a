#include "core/files/write_behind.h"

#include <algorithm>
#include <cstring>
#include <utility>
#include <vector>

namespace weft {
namespace {

// The size of a write: large enough to make the hand-over to the disk's thread cheap, and small
// enough not to delay other files' journals.
constexpr uint64_t kUsualWrite = 1 << 20;

Status write_chunks(File& file, const std::vector<Chunk>& chunks, uint64_t offset, uint64_t end) {
  for (const Chunk& chunk : chunks) {
    const uint64_t skip = offset % kChunkBytes;
    const uint64_t count = std::min(end - offset, kChunkBytes - skip);
    Status written = file.write(offset, {chunk->data() + skip, count});
    if (!written) return written;
    offset += count;
  }
  return {};
}

}  // namespace

WriteBehind::WriteBehind(FileContext& context, std::shared_ptr<File> file, uint64_t written,
                         uint64_t size)
    : context_(context),
      file_(std::move(file)),
      size_(size),
      share_(context.buffers),
      writable_(written),
      arrived_(written),
      handed_over_(written),
      written_(written) {
  make_room();
}

void WriteBehind::write(uint64_t offset, std::span<const std::byte> bytes) {
  // A stream that starts again repeats what was not yet saved, and the disk may be reading that.
  const uint64_t end = offset + bytes.size();
  for (uint64_t at = std::max(offset, arrived_); at < end;) {
    const uint64_t index = (at - begin()) / kChunkBytes;
    if (index >= chunks_.size()) chunks_.resize(index + 1);
    if (!chunks_[index]) chunks_[index] = make_chunk();
    const uint64_t skip = at % kChunkBytes;
    const uint64_t count = std::min(end - at, kChunkBytes - skip);
    std::memcpy(chunks_[index]->data() + skip, bytes.data() + (at - offset), count);
    at += count;
  }
}

void WriteBehind::arrived(uint64_t offset) {
  arrived_ = std::clamp(offset, arrived_, size_);
  if (is_worth_writing()) context_.needs_advancing = true;
}

Status WriteBehind::advance(Instant now) {
  for (; !writes_.empty(); writes_.pop_front()) {
    const std::optional<Status> outcome = writes_.front().task->poll(now);
    if (!outcome) break;
    if (!outcome->ok()) return *outcome;
    const uint64_t chunks_done = (writes_.front().end - begin()) / kChunkBytes;
    chunks_.erase(chunks_.begin(), chunks_.begin() + static_cast<ptrdiff_t>(chunks_done));
    written_ = writes_.front().end;
  }
  make_room();
  if (is_worth_writing()) flush(now);
  return {};
}

// With little room, the bytes must be on their way well before the sender has used it up. With no
// room for another slot, nothing more will come until they are.
bool WriteBehind::is_worth_writing() const {
  if (arrived_ == handed_over_) return false;
  const uint64_t waiting = arrived_ - handed_over_;
  return arrived_ == size_ || waiting >= std::min(kUsualWrite, share_.allowance() / 4) ||
         arrived_ + context_.settings.slot_bytes() > writable_;
}

void WriteBehind::hand_over(uint64_t end, Instant now) {
  while (handed_over_ < end) {
    const uint64_t from = handed_over_;
    const uint64_t to = std::min(end, from + 2 * kUsualWrite);
    const auto chunk_at = [&](uint64_t offset) {
      return chunks_.begin() + static_cast<ptrdiff_t>((offset - begin()) / kChunkBytes);
    };
    auto job = [file = file_, chunks = std::vector(chunk_at(from), chunk_at(to - 1) + 1), from,
                to](Directory&) { return write_chunks(*file, chunks, from, to); };
    writes_.push_back({to, context_.disk.run(now, std::move(job), to - from)});
    handed_over_ = to;
  }
}

// Room that has been granted cannot be taken back, so it is what counts against the budget. It may
// reach beyond the file's end, as the last slot does.
void WriteBehind::make_room() {
  writable_ = std::max(writable_, begin() + share_.allowance());
  share_.hold(std::min(writable_, size_) - begin());
}

}  // namespace weft
