#include "core/files/file_stream.h"

#include <fmt/core.h>

#include <utility>

#include "core/transport/transport.h"

namespace weft {
namespace {

// Among fewer, the transport sees to it that each sends a packet well within its timeout.
constexpr int kFewestInALine = 16;

// A stream that has had the link so often, and has got no further, waits for something else.
constexpr uint64_t kMostFruitlessPackets = 16;

}  // namespace

void FileStream::start(GroupId group, uint64_t size, Duration timeout, UserId user, Instant now,
                       TransferId transfer) {
  stop();
  Range range;
  range.length = size;
  if (end_ == End::kSender) {
    range.from.buffer = Buffer::kInput;
  } else {
    range.to.buffer = Buffer::kOutput;
  }
  Stream stream{.peer = peer_};
  stream.append(range, context_.settings.slot_bytes());

  // The peer is not among those told of a failure. It hears through offers and answers, whereas a
  // late abort would fail the next attempt, which has the same group.
  Request request{.id = {group, kFileSequence},
                  .description = fmt::format("a file of {} bytes", size),
                  .hosts = {context_.self},
                  .storage = &storage_,
                  .timeout = timeout,
                  // Files use one lane, and must get there what is due to them on all.
                  .weight = kFileWeight * context_.settings.lanes,
                  .user = context_.share_of(user),
                  .known_as = OperationId{transfer, kFileSequence},
                  .line_moved_at = [this] { return line_moved_at(); }};
  (end_ == End::kSender ? request.schedule.outgoing : request.schedule.incoming).push_back(stream);
  group_ = group;
  ++lines()[peer_].streams;
  context_.transport.submit(std::move(request), now);
}

void FileStream::stop() {
  if (!group_) return;
  context_.transport.forget(*std::exchange(group_, std::nullopt));
  if (--lines().at(peer_).streams == 0) lines().erase(peer_);
}

void FileStream::note_advanced(Instant when) {
  fruitless_packets_ = 0;
  const auto line = lines().find(peer_);
  if (line != lines().end()) line->second.moved_at = std::max(line->second.moved_at, when);
}

Instant FileStream::line_moved_at() const {
  if (!group_ || fruitless_packets_ > kMostFruitlessPackets) return kNoProgress;
  const StreamLine& line = lines().at(peer_);
  return line.streams >= kFewestInALine ? line.moved_at : kNoProgress;
}

bool FileStream::does_peer_disagree() const {
  return group_ && context_.transport.does_peer_disagree({*group_, kFileSequence}, peer_);
}

void FileStream::storage_advanced(Instant now) {
  if (group_) context_.transport.storage_advanced({*group_, kFileSequence}, now);
}

}  // namespace weft
