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

  bool is_running(GroupId group) const { return group_ == group; }
  bool is_running() const { return group_.has_value(); }

 private:
  FileContext& context_;
  End end_;
  HostId peer_;
  Storage& storage_;
  std::optional<GroupId> group_;
};

}  // namespace weft
