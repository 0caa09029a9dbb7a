#include "core/files/partial_file.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "core/base/rounding.h"

namespace weft {
namespace {

// A fast disk would otherwise be synced for every few packets. The sender does not wait for syncs,
// so this only sets how much is sent again after a power cut.
constexpr int kRoundTripsBetweenSyncs = 16;

// If partial files are removed more often than this one can be sent, it would go on for ever.
constexpr int kMostLosses = 4;

// A walk of a million files takes less. One that takes longer has probably hung.
constexpr Duration kLongestWaitForCount = 60s;

using Opened = Result<std::shared_ptr<File>>;
using Journal = files::ReceiverJournal;
using Rename = RenameMemory::Rename;

Error lost_too_often() {
  return {ErrorCode::kStorage,
          fmt::format("something keeps removing or changing its bytes in {}", kPartialFolder)};
}

// A step that only waits, while the disk works on something that has no task.
class Pause final : public DiskTask<std::monostate> {
 public:
  explicit Pause(Instant end) : end_(end) {}

  Instant deadline() const override { return end_; }
  std::optional<Status> poll(Instant now) override {
    return now < end_ ? std::nullopt : std::optional(Status());
  }
  Instant last_progress(Instant now) override { return now; }

 private:
  Instant end_;
};

}  // namespace

PartialFile::PartialFile(FileContext& context, TransferKey key, UserId user, Instant now)
    : context_(context), key_(key), record_(context.disk, record_path(key)), user_(user) {
  std::ignore = take_step(
      now, [key](Directory& directory) { return load_transfer(directory, key); },
      [this](const StoredTransfer& found, Instant then) { return follow_stored(found, then); });
}

// A journal that is torn counts as none.
Status PartialFile::follow_stored(const StoredTransfer& found, Instant now) {
  if (found.archived) {
    journal_.set_outcome(found.archived->outcome);
    journal_.mutable_manifest()->set_size(found.archived->size);
    manifest_hash_ = found.archived->manifest_hash;
    const auto believe = [this](std::monostate, Instant) {
      stage_ = Stage::kConcluded;
      return Status();
    };
    if (!found.needs_sync) return believe({}, now);
    step_.await(context_.disk.sync(now), believe);
    return {};
  }
  // Only an outcome is copied. It must be told even if the disk can no longer be written.
  if (!found.record.was_copied) record_.adopt(found.record, now);
  const std::optional<std::string>& loaded = found.record.value;
  if (!loaded || !journal_.ParseFromString(*loaded) || journal_.saved() > size()) {
    stage_ = Stage::kUnknown;
    journal_.Clear();
    return {};
  }
  manifest_hash_ = hash_of(manifest());
  is_record_charged_ = true;
  stage_ = Stage::kResuming;
  return {};
}

Status PartialFile::begin(const files::Manifest& manifest, const files::Turn& turn, Instant now) {
  *journal_.mutable_manifest() = manifest;
  *journal_.mutable_turn() = turn;
  manifest_hash_ = hash_of(manifest);
  return resume(now);
}

// After an error it is not advanced again, and must not keep others from its name.
Status PartialFile::advance(Instant now) {
  Status status = take_next_step(now);
  if (!status) name_.release();
  return status;
}

Status PartialFile::take_next_step(Instant now) {
  if (Status written = buffer_ ? buffer_->advance(now) : Status(); !written) return written;
  if (Status journaled = record_.advance(now); !journaled) return journaled;
  if (record_.is_saved()) saved_ = journal_.saved();
  if (Status stepped = step_.advance(now); !stepped || step_.is_pending()) return stepped;

  // The note of an announced file keeps earlier sends out, so that file must go on to appear.
  const bool is_unannounced =
      stage_ == Stage::kUnknown || (stage_ == Stage::kFilling && !is_checked_anew());
  if (is_cancelled_ && is_unannounced) return conclude(Journal::CANCELLED, now);

  if (stage_ == Stage::kFilling) return fill(now);
  if (stage_ == Stage::kVerifying) return verify(now);
  if (stage_ == Stage::kRenaming) return await_rename(now);
  if (!record_.is_saved()) return {};
  if (stage_ == Stage::kResuming) {
    if (failure_) return resume(now);
    return is_cancelled_ && journal_.may_have_appeared() ? conclude(Journal::IN_DOUBT, now)
                                                         : failure_;
  }
  if (stage_ == Stage::kSealing) return publish(now);
  if (stage_ == Stage::kConcluding) return resume(now);
  return {};
}

bool PartialFile::has_ended_unsaved() const {
  return outcome() != Journal::NONE && outcome() != Journal::SAVED;
}

// A transfer may be cancelled before the receiver has heard of its file.
bool PartialFile::is_other_than(const files::Manifest& offered) const {
  return stage_ > Stage::kUnknown && !has_ended_unsaved() && hash_of(offered) != manifest_hash_;
}

Instant PartialFile::deadline() const {
  const Instant writes = std::min(record_.deadline(), buffer_ ? buffer_->deadline() : kNever);
  if (step_.is_pending()) return std::min(writes, step_.deadline());
  return std::min({writes, sync_ ? kNever : next_sync(), earliest_deadline(sync_, hashing_)});
}

Instant PartialFile::last_progress(Instant now) {
  return name_.share_progress(std::max({step_.last_progress(now), record_.last_progress(now),
                                        buffer_ ? buffer_->last_progress(now) : kNoProgress,
                                        latest_progress(now, sync_, hashing_)}));
}

void PartialFile::write(const Range&, uint64_t at, int length, const Payload& payload) {
  if (buffer_) buffer_->write(at, {payload.data(), static_cast<size_t>(length)});
}

void PartialFile::save(int, uint64_t offset) {
  offset = std::min(offset, size());
  if (!buffer_ || offset <= arrived_) return;
  if (arrived_ == syncing_) context_.needs_advancing = true;
  ++context_.work_done;
  arrived_ = offset;
  buffer_->arrived(offset);
}

uint64_t PartialFile::saved(int) const {
  const uint64_t slot = context_.settings.slot_bytes();
  return saved_ == size() ? round_up(saved_, slot) : saved_ / slot * slot;
}

// Goes on from a journal that is durable, or from the first offer.
Status PartialFile::resume(Instant now) {
  if (outcome() != Journal::NONE) return tidy_up(now);
  if (journal_.is_checked()) return recover_checked_file(now);
  if (is_cancelled_ && !journal_.may_have_appeared()) return conclude(Journal::CANCELLED, now);

  // This early test only avoids sending a file that cannot be placed. The test at the rename is the
  // one that counts.
  const bool is_new = std::exchange(stage_, Stage::kResuming) == Stage::kUnknown;
  struct Finding {
    bool is_allowed = false;
    uint64_t replaceable = 0;
  };
  const auto test = [journal = journal_,
                     incarnation = context_.cookie](Directory& directory) -> Result<Finding> {
    const std::string& name = journal.manifest().name();
    const files::Turn turn = turn_after_restore(directory, journal, incarnation);
    const Result<bool> is_allowed = may_take_name(directory, name, turn, incarnation);
    if (!is_allowed) return is_allowed.error();
    return Finding{*is_allowed, describe_replaceable(directory, name, turn)};
  };
  return take_step(now, test, [this, is_new](const Finding& found, Instant then) {
    if (!found.is_allowed) return look_under_name(Journal::SUPERSEDED, then);
    if (is_new) journal_.set_replaceable(found.replaceable);
    return is_new ? start_over(then) : open_or_start_over(then);
  });
}

// The entry before the outcome says "checked". If it stayed in the journal's other file, the loss
// of the newer file would put a settled outcome in doubt again.
//
// A delivery enters the archive at once. A backup that reads the archive first and the records days
// later would otherwise have it in neither, and the file could be delivered twice.
Status PartialFile::tidy_up(Instant now) {
  context_.renames.forget(key_);
  const auto tidy = [key = key_, is_new = stage_ == Stage::kConcluding, journal = journal_,
                     copy = record_.copy_job(journal_.SerializeAsString())](Directory& directory) {
    // The outcome is durable without any of these, and the garbage collector does the last two.
    if (is_new) std::ignore = copy(directory);
    if (is_new && journal.outcome() == Journal::SAVED) {
      std::ignore = add_to_archive(directory, key, journal);
    }
    std::ignore = directory.remove(partial_path(key));
    return Status();
  };
  return take_step(now, tidy, [this](std::monostate, Instant) {
    stage_ = Stage::kConcluded;
    return Status();
  });
}

Status PartialFile::recover_checked_file(Instant now) {
  if (const std::optional<Rename> rename = context_.renames.recall(key_)) {
    return rename == Rename::kSynced ? conclude(Journal::SAVED, now) : unseal({}, now);
  }
  const auto look = [key = key_](Directory& directory) {
    return directory.exists(partial_path(key));
  };
  return take_step(now, look, [this](bool is_apart, Instant then) {
    if (is_apart && stage_ == Stage::kResuming) journal_.set_may_have_appeared(true);
    return is_apart ? unseal({}, then) : look_under_name(Journal::IN_DOUBT, then);
  });
}

// The file that has the name may be this very one, put there by an incarnation that left no record
// of it.
Status PartialFile::look_under_name(Outcome otherwise, Instant now) {
  hashing_.reset();
  unless_verified_ = otherwise;
  stage_ = Stage::kVerifying;
  return verify(now);
}

Status PartialFile::open_or_start_over(Instant now) {
  const auto reopen = [key = key_, manifest = manifest(),
                       least = journal_.saved()](Directory& directory) {
    return Result<Opened>(reopen_partial_file(directory, key, manifest, least));
  };
  return take_step(now, reopen, [this](Opened file, Instant then) {
    if (!file) return wait_for_count(file.error(), &PartialFile::open_or_start_over, then);
    if (*file == nullptr) return start_over(then);
    start_filling(std::move(*file), then);
    return Status();
  });
}

// The disk's thread serves all users, so it is the tenant's file that waits for the count of that
// tenant's folder. Any other `reason` is a failure.
Status PartialFile::wait_for_count(const Error& reason, Step retry, Instant now) {
  if (reason.code != ErrorCode::kUnavailable || waited_for_count_ >= kLongestWaitForCount) {
    return reason;
  }
  const Duration pause = std::clamp<Duration>(waited_for_count_ / 2, 20ms, 1s);
  waited_for_count_ += pause;
  step_.await(SyncTask(std::make_unique<Pause>(now + pause)),
              [this, retry](std::monostate, Instant then) {
                return is_cancelled_ ? conclude(Journal::CANCELLED, then) : (this->*retry)(then);
              });
  return {};
}

// Under a new group, so that no packet meant for the old bytes is taken.
Status PartialFile::start_over(Instant now) {
  buffer_.reset();
  sync_.reset();
  hashing_.reset();
  name_.release();
  stage_ = Stage::kResuming;
  journal_.set_group(context_.random.next());
  journal_.set_saved(0);
  saved_ = 0;
  const auto make = [key = key_, manifest = manifest()](Directory& directory) {
    return Result<Opened>(make_partial_file(directory, key, manifest));
  };
  return take_step(now, make, [this](Opened file, Instant then) {
    if (!file) return wait_for_count(file.error(), &PartialFile::start_over, then);
    start_filling(std::move(*file), then);
    return store_journal(then);
  });
}

void PartialFile::start_filling(std::shared_ptr<File> file, Instant now) {
  file_ = std::move(file);
  is_record_charged_ = true;
  arrived_ = syncing_ = synced_ = journal_.saved();
  buffer_.emplace(context_, file_, arrived_, size());
  last_sync_ = now;
  digest_is_right_ = false;
  stage_ = Stage::kFilling;
}

Status PartialFile::fill(Instant now) {
  if (Status synced = sync_bytes(now); !synced) return synced;
  if (buffer_->written() == size() && !digest_is_right_) {
    if (Status checked = check(now); !checked || step_.is_pending()) return checked;
  }
  const bool is_whole = digest_is_right_ && synced_ == size();
  if (!record_.is_saved()) return {};
  const bool may_seal = is_whole && name_.acquire(hash_of_name(manifest().name()));
  return may_seal || synced_ != journal_.saved() ? note_progress(may_seal, now) : Status();
}

// Writes to a file that has lost its name go on succeeding, but no restart would find them. The
// sync of the journal that follows also saves the note of a whole file's turn.
Status PartialFile::note_progress(bool may_seal, Instant now) {
  struct Finding {
    bool is_apart = false;
    std::optional<TurnNote> announced;
  };
  const auto test = [key = key_, file = file_, may_seal, checked = checked_, journal = journal_,
                     incarnation = context_.cookie](Directory& directory) -> Result<Finding> {
    const Result<bool> is_apart = is_still_partial(directory, key, *file);
    if (!is_apart) return is_apart.error();
    if (!*is_apart || !may_seal) return Finding{*is_apart};
    const Result<std::optional<TurnNote>> note =
        announce_turn(directory, checked, journal.manifest().name(),
                      turn_after_restore(directory, journal, incarnation), incarnation);
    if (!note) return note.error();
    return Finding{true, *note};
  };
  return take_step(now, test, [this, may_seal](const Finding& found, Instant then) -> Status {
    if (!found.is_apart) return ++losses_ <= kMostLosses ? start_over(then) : lost_too_often();
    if (may_seal) return seal(found.announced, then);
    journal_.set_saved(synced_);
    return store_journal(then);
  });
}

Status PartialFile::seal(const std::optional<TurnNote>& announced, Instant now) {
  if (!announced) {
    name_.release();
    return look_under_name(Journal::SUPERSEDED, now);
  }
  announced_ = *announced;
  context_.renames.note(key_, Rename::kNotDone);
  journal_.set_saved(synced_);
  journal_.set_is_checked(true);
  stage_ = Stage::kSealing;
  return store_journal(now);
}

Status PartialFile::sync_bytes(Instant now) {
  if (const std::optional<Status> synced = take_outcome(sync_, now)) {
    if (!synced->ok()) return *synced;
    // The writes that came before the sync are over too, but one of them may have failed.
    if (Status written = buffer_->advance(now); !written) return written;
    WEFT_CHECK(buffer_->written() >= syncing_);
    synced_ = syncing_;
  }
  if (sync_ || now < next_sync()) return {};
  buffer_->flush(now);
  syncing_ = arrived_;
  last_sync_ = now;
  sync_ = context_.disk.sync(now);
  return {};
}

Instant PartialFile::next_sync() const {
  if (stage_ != Stage::kFilling || arrived_ == syncing_) return kNever;
  if (arrived_ == size()) return last_sync_;
  return last_sync_ + kRoundTripsBetweenSyncs * context_.settings.base_round_trip();
}

Status PartialFile::check(Instant now) {
  if (!hashing_) {
    const auto examine = [key = key_, manifest = manifest(), file = file_](Directory& directory) {
      return examine_whole_file(directory, key, manifest, *file);
    };
    return take_step(now, examine, [this](const FileFacts& facts, Instant then) {
      checked_ = facts;
      hashing_ = file_->digest(then);
      return Status();
    });
  }
  const std::optional<Result<bool>> is_right = poll_digest(now);
  if (!is_right) return {};
  if (!is_right->ok()) return is_right->error();
  digest_is_right_ = **is_right;
  if (digest_is_right_) return {};

  // The first wrong digest may come from damage to bytes saved before a restart, so the file is
  // sent once more.
  if (!std::exchange(was_redone_, true)) return start_over(now);
  const auto give_up = [key = key_](Directory& directory) -> Status {
    std::ignore = directory.remove(partial_path(key));  // If it stays, the next check finds it.
    return Error{ErrorCode::kStorage,
                 "twice its bytes did not match their digest; either the source keeps changing or "
                 "a disk is failing"};
  };
  return take_step(now, give_up, [](std::monostate, Instant) { return Status(); });
}

Status PartialFile::publish(Instant now) {
  context_.renames.forget(key_);
  const auto place = [key = key_, checked = checked_, name = manifest().name(),
                      announced = announced_](Directory& directory) {
    // The result is wrapped twice so that a failure reaches follow_placement(), which has more
    // steps to take then.
    return Result<Result<PlaceResult>>(
        place_file(directory, partial_path(key), checked, name, announced));
  };
  return take_step(now, place, [this](const Result<PlaceResult>& placement, Instant then) {
    return follow_placement(placement, then);
  });
}

Status PartialFile::follow_placement(const Result<PlaceResult>& placement, Instant now) {
  // A placed file keeps the name's lock until it is synced. Otherwise a power cut could keep the
  // next send's note and undo this rename, and no later send could account for the file under the
  // name.
  if (!placement || *placement != PlaceResult::kPlaced) name_.release();
  if (!placement) return unseal(placement.error(), now);
  if (*placement == PlaceResult::kSuperseded) return look_under_name(Journal::SUPERSEDED, now);
  if (*placement == PlaceResult::kDisturbed) return recover_checked_file(now);
  if (*placement == PlaceResult::kLost) {
    return unseal(++losses_ <= kMostLosses ? Status() : lost_too_often(), now);
  }
  sync_ = context_.disk.sync(now);
  stage_ = Stage::kRenaming;
  return {};
}

// The name is held from before the file is opened, or an earlier send could take it meanwhile.
Status PartialFile::verify(Instant now) {
  if (!name_.acquire(hash_of_name(manifest().name()))) return {};
  if (!hashing_) {
    const auto open = [manifest = manifest()](Directory& directory) {
      return open_under_name(directory, manifest);
    };
    const Outcome otherwise = unless_verified_;
    return take_step(now, open, [this, otherwise](const std::shared_ptr<File>& file, Instant then) {
      if (!file) return conclude(otherwise, then);
      hashing_ = file->digest(then);
      return Status();
    });
  }
  const std::optional<Result<bool>> is_right = poll_digest(now);
  if (!is_right) return {};
  if (!is_right->ok()) return is_right->error();
  if (!**is_right) return conclude(unless_verified_, now);
  const auto adopt = [journal = journal_, incarnation = context_.cookie](Directory& directory) {
    return adopt_equal_file(directory, journal.manifest().name(), journal.turn(), incarnation,
                            journal.is_checked());
  };
  return take_step(now, adopt, [this](bool is_adopted, Instant then) {
    name_.release();
    if (!is_adopted) return conclude(unless_verified_, then);
    sync_ = context_.disk.sync(then);
    stage_ = Stage::kRenaming;
    return Status();
  });
}

Status PartialFile::await_rename(Instant now) {
  const std::optional<Status> synced = sync_->poll(now);
  if (!synced) return {};
  sync_.reset();
  if (!synced->ok()) return *synced;
  context_.renames.note(key_, Rename::kSynced);
  return conclude(Journal::SAVED, now);
}

// The rename has not happened, or not lasted. The journal must say so before the partial file can
// go.
Status PartialFile::unseal(Status failure, Instant now) {
  context_.renames.note(key_, Rename::kNotDone);
  failure_ = std::move(failure);
  journal_.set_is_checked(false);
  stage_ = Stage::kResuming;
  return store_journal(now);
}

Status PartialFile::conclude(Outcome outcome, Instant now) {
  name_.release();
  sync_.reset();
  hashing_.reset();
  buffer_.reset();
  file_.reset();
  ++context_.work_done;
  const bool is_in_doubt = outcome != Journal::SAVED && journal_.may_have_appeared();
  journal_.set_outcome(is_in_doubt ? Journal::IN_DOUBT : outcome);
  if (outcome == Journal::SAVED) {
    journal_.set_saved_at(context_.disk.next_receipt_time(now).time_since_epoch().count());
  }
  stage_ = Stage::kConcluding;
  if (is_record_charged_ || user_ == kOperator) return store_journal(now);
  // Any other outcome takes a later file of that name, which the share has to admit.
  const auto charge = [user = user_,
                       may_refuse = outcome == Journal::CANCELLED](Directory& directory) {
    return directory.charge_record(user, may_refuse);
  };
  return take_step(now, charge,
                   [this](std::monostate, Instant then) { return store_journal(then); });
}

Status PartialFile::store_journal(Instant now) {
  record_.store(journal_.SerializeAsString());
  return record_.advance(now);
}

// Whether the file that is being hashed has the manifest's digest. Nothing until that is known.
std::optional<Result<bool>> PartialFile::poll_digest(Instant now) {
  const std::optional<Result<Digest>> digest = take_outcome(hashing_, now);
  if (!digest) return std::nullopt;
  if (!digest->ok()) return digest->error();
  return Result<bool>(**digest == Digest{manifest().digest_low(), manifest().digest_high()});
}

}  // namespace weft
