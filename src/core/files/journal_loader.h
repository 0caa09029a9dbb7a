#pragma once

#include <optional>
#include <utility>
#include <vector>

#include "core/base/durable_value.h"
#include "core/files/failed_sends.h"
#include "core/files/file_request.h"

namespace weft {

// Reads the journals of the sends that an earlier incarnation left. If the disk is slow or hung,
// the host starts without them, and new sends wait here: any may be one of those, and must keep its
// turn.
class JournalLoader {
 public:
  struct Journals {
    std::vector<std::pair<TransferId, DurableValue::Found>> sends;  // In the order of their calls.
    bool has_early_sends = false;                                   // See kEarlySendsMark.
    DurableValue::Found failures;                                   // See FailedSends.
    std::vector<FailedSend> unreadable;
  };

  struct EndedSend {
    FileRequest request;
    Error error;
  };

  JournalLoader(Disk& disk, HostId self, Instant now);

  bool is_loading() const { return task_ != nullptr; }
  Instant deadline() const;

  // Gives them once.
  std::optional<Journals> take_journals(Instant now);

  Instant last_progress() const { return last_progress_; }
  size_t waiting() const { return sends_.size(); }
  void hold(const FileRequest& request, Instant now) { sends_.push_back({request, now}); }
  void leave(CallerId caller);
  std::vector<FileRequest> take_sends();

  // Both end some of the sends that wait.
  std::vector<EndedSend> take_lapses(Instant now);
  std::vector<EndedSend> abandon(const FileCompletion& cancellation, HostId receiver);

  // Only changes what the lapses say.
  void note_disk_awaits_fabric() { awaits_fabric_ = true; }

 private:
  struct Send {
    FileRequest request;
    Instant made_at;
  };

  Instant deadline_of(const Send& send) const;

  HostId self_;
  DiskTaskOf<Journals> task_;
  Instant last_progress_;
  std::vector<Send> sends_;
  bool awaits_fabric_ = false;
};

}  // namespace weft
