#pragma once

#include <cstdint>
#include <optional>

#include "core/files/file_context.h"
#include "core/files/file_request.h"

namespace weft {

// Marks the transport's operations that carry files. No group of ranks ever counts this far.
inline constexpr uint64_t kFileSequence = UINT64_MAX;

// One end of the transport operation that carries a file's bytes. It can be stopped and started at
// will: the transport goes on from the receiver's saved offset.
class FileStream {
 public:
  enum class End { kSender, kReceiver };

  FileStream(FileContext& context, End end, HostId peer, Storage& storage)
      : context_(context), end_(end), peer_(peer), storage_(storage) {}
  FileStream(const FileStream&) = delete;
  ~FileStream() { stop(); }

  // The sender's observer knows the stream by `transfer`, whatever its group.
  void start(GroupId group, uint64_t size, Duration timeout, UserId user, Instant now,
             TransferId transfer = 0);
  void stop();
  void storage_advanced(Instant now);

  void note_packet_sent() { ++fruitless_packets_; }
  void note_advanced(Instant when);

  // Many files that share a link each get it rarely. So while this one waits for its turn, it
  // counts the others' progress as its own. Otherwise each would ask after its peer, which takes
  // the link from them all.
  Instant line_moved_at() const;

  bool does_peer_disagree() const;  // About the slots of the running stream.

  bool is_running(GroupId group) const { return group_ == group; }
  bool is_running() const { return group_.has_value(); }

 private:
  std::map<HostId, StreamLine>& lines() const {
    return end_ == End::kSender ? context_.lines_to : context_.lines_from;
  }

  FileContext& context_;
  End end_;
  HostId peer_;
  Storage& storage_;
  std::optional<GroupId> group_;
  uint64_t fruitless_packets_ = 0;  // Sent since it last advanced.
};

}  // namespace weft
