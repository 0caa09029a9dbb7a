#pragma once

#include <memory>
#include <optional>
#include <string>

#include "core/base/durable_value.h"
#include "core/files/disk_step.h"
#include "core/files/file_context.h"
#include "core/files/messages.pb.h"
#include "core/files/receiver_jobs.h"
#include "core/files/receiver_layout.h"
#include "core/files/turns.h"
#include "core/files/write_behind.h"

namespace weft {

// A file on its way onto the receiver's disk, with its journal. All of durability is here.
//
//   1. Bytes are written to a partial file, and synced.
//   2. The journal notes their offset, and is synced. Only now are they acknowledged.
//   3. Once all are synced and their digest is right, its turn is announced and the journal notes
//      "checked". Both are synced. From here on, a cancellation comes too late.
//   4. If it is still the file that was checked, it is renamed, and that is synced.
//   5. The journal notes the outcome, and is synced. Only now is the file called saved.
//
// "Checked" means that the rename may have happened, so it stops a second delivery, but it proves
// nothing. An incarnation that finds it without an outcome goes by the bytes that it can hash: the
// partial file if that is there, or else the file under the name. With neither, the outcome is in
// doubt, unless that very incarnation remembers what became of the rename. Even the partial file
// does not prove that nobody has seen it under its name, since a power cut can undo a rename. So it
// can no longer be cancelled: it is saved, or else in doubt.
//
// While the disk works on one of its steps it decides nothing, not even to cancel: the step may be
// the rename.
class PartialFile final : public Storage {
 public:
  using Outcome = files::ReceiverJournal::Outcome;

  enum class Stage {
    kLoading,   // The journal, or the archive, is being read.
    kUnknown,   // There is no journal.
    kResuming,  // Where to go on from is being settled: the journal synced, the file opened.
    kFilling,
    kSealing,
    kVerifying,  // The file under the name is hashed, since an earlier incarnation may have put it
                 // there.
    kRenaming,
    kConcluding,
    kConcluded,
  };

  PartialFile(FileContext& context, TransferKey key, UserId user, Instant now);

  Status begin(const files::Manifest& manifest, const files::Turn& turn, Instant now);

  // The outcome will be CANCELLED, unless the file has been announced and its rename succeeds.
  void cancel() { is_cancelled_ = true; }

  Status advance(Instant now);
  Instant deadline() const;

  // Of all the work that it is waiting for: see DiskTask.
  Instant last_progress(Instant now);

  Stage stage() const { return stage_; }
  const files::Manifest& manifest() const { return journal_.manifest(); }
  GroupId group() const { return journal_.group(); }
  uint64_t bytes_arrived() const { return arrived_; }
  uint64_t bytes_saved() const { return saved_; }
  Outcome outcome() const { return journal_.outcome(); }

  // Whether it waits for nothing but its disk before it has an outcome, or needs bytes again.
  bool is_settling() const {
    return (stage_ >= Stage::kSealing && stage_ < Stage::kConcluded) || is_checked_anew();
  }
  bool has_ended_unsaved() const;

  // Whether the identity is known to stand for another file.
  bool is_other_than(const files::Manifest& offered) const;

  Payload read(const Range&, uint64_t, int) override { return {}; }
  void write(const Range& range, uint64_t at, int length, const Payload& payload) override;
  void save(int stream, uint64_t offset) override;
  uint64_t saved(int stream) const override;
  uint64_t writable(int) const override { return buffer_ ? buffer_->writable() : 0; }

 private:
  bool is_checked_anew() const {
    return journal_.may_have_appeared() && stage_ == Stage::kFilling && arrived_ == size();
  }

  Status take_next_step(Instant now);
  Status follow_stored(const StoredTransfer& found, Instant now);
  Status resume(Instant now);
  Status tidy_up(Instant now);
  Status recover_checked_file(Instant now);
  Status look_under_name(Outcome otherwise, Instant now);
  Status open_or_start_over(Instant now);
  using Step = Status (PartialFile::*)(Instant);
  Status wait_for_count(const Error& reason, Step retry, Instant now);
  Status start_over(Instant now);
  void start_filling(std::shared_ptr<File> file, Instant now);

  Status fill(Instant now);
  Status sync_bytes(Instant now);
  Status check(Instant now);
  Status note_progress(bool may_seal, Instant now);

  Status seal(const std::optional<TurnNote>& announced, Instant now);
  Status publish(Instant now);
  Status follow_placement(const Result<PlaceResult>& placement, Instant now);
  Status verify(Instant now);
  Status await_rename(Instant now);
  Status unseal(Status failure, Instant now);
  Status conclude(Outcome outcome, Instant now);
  Status store_journal(Instant now);

  // Has the disk run `job`, and goes on with `then`.
  template <typename Job, typename Then>
  Status take_step(Instant now, Job job, Then then) {
    step_.await(context_.disk.run(now, std::move(job)), std::move(then));
    return {};
  }

  std::optional<Result<bool>> poll_digest(Instant now);
  Instant next_sync() const;
  uint64_t size() const { return journal_.manifest().size(); }

  FileContext& context_;
  TransferKey key_;
  DurableValue record_;
  UserId user_;
  bool is_record_charged_ = false;  // To its user's share of the disk.
  files::ReceiverJournal journal_;
  uint64_t manifest_hash_ = 0;
  Stage stage_ = Stage::kLoading;
  DiskStep step_;
  std::shared_ptr<File> file_;
  std::optional<WriteBehind> buffer_;
  Status failure_;  // To be reported once the journal no longer says "checked".

  // Each is at least as far as the next.
  uint64_t arrived_ = 0;
  uint64_t syncing_ = 0;
  uint64_t synced_ = 0;
  uint64_t saved_ = 0;

  SyncTask sync_;
  Instant last_sync_;
  DigestTask hashing_;
  bool digest_is_right_ = false;
  FileFacts checked_;  // As hashing began.
  NameLocks::Hold name_{context_.name_locks, context_.needs_advancing};
  TurnNote announced_;
  Outcome unless_verified_ = files::ReceiverJournal::IN_DOUBT;
  bool was_redone_ = false;
  int losses_ = 0;
  Duration waited_for_count_{};
  bool is_cancelled_ = false;
};

}  // namespace weft
