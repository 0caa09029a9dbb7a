#include "files/partial_file.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "base/rounding.h"
#include "files/archive.h"
#include "files/turns.h"

namespace weft {
namespace {

// A fast disk would otherwise be synced for every few packets. The sender does not wait for syncs,
// so this only sets how much is sent again after a power cut.
constexpr int kRoundTripsBetweenSyncs = 16;

// If partial files are removed more often than this one can be sent, it would go on for ever.
constexpr int kMostLosses = 4;

using Journal = files::ReceiverJournal;

Error lost_too_often() {
  return {ErrorCode::kStorage,
          fmt::format("something keeps removing or changing its bytes in {}", kPartialFolder)};
}

}  // namespace

PartialFile::PartialFile(FileContext& context, TransferKey key)
    : context_(context),
      key_(key),
      file_name_(partial_path(key)),
      record_(context.disk, record_path(key)) {}

Status PartialFile::recall(Instant now) {
  // The archive comes first: a record that was being removed may have only its older half left.
  const Result<std::optional<ArchivedTransfer>> archived = find_in_archive(context_.disk, key_);
  if (!archived) return archived.error();
  if (*archived) {
    journal_.set_outcome((*archived)->outcome);
    journal_.mutable_manifest()->set_size((*archived)->size);
    manifest_hash_ = (*archived)->manifest_hash;
    stage_ = Stage::kConcluded;
    return {};
  }
  const Result<std::optional<std::string>> loaded = record_.load(now);
  if (!loaded) return loaded.error();
  if (!*loaded || !journal_.ParseFromString(**loaded) || journal_.saved() > size()) {
    journal_.Clear();
    return {};
  }
  manifest_hash_ = hash_of(manifest());
  stage_ = Stage::kRecalling;
  return {};
}

Status PartialFile::begin(const files::Manifest& manifest, const files::Turn& turn, Instant now) {
  *journal_.mutable_manifest() = manifest;
  *journal_.mutable_turn() = turn;
  manifest_hash_ = hash_of(manifest);
  return resume(now);
}

Status PartialFile::advance(Instant now) {
  if (!writing_) return writing_;
  if (Status journaled = record_.advance(now); !journaled) return journaled;
  const bool is_before_rename =
      stage_ == Stage::kUnknown || stage_ == Stage::kFilling || stage_ == Stage::kSealing;
  if (is_cancelled_ && is_before_rename) return conclude(Journal::CANCELLED, now);
  if (record_.is_saved()) saved_ = journal_.saved();

  if (stage_ == Stage::kFilling) return fill(now);
  if (stage_ == Stage::kVerifying) return verify(now);
  if (stage_ == Stage::kRenaming) return await_rename(now);
  if (!record_.is_saved()) return {};
  if (stage_ == Stage::kRecalling) return failure_ ? resume(now) : failure_;
  if (stage_ == Stage::kSealing) return publish(now);
  if (stage_ == Stage::kConcluding) return resume(now);
  return {};
}

bool PartialFile::has_ended_unsaved() const {
  return outcome() != Journal::NONE && outcome() != Journal::SAVED;
}

// A transfer may be cancelled before the receiver has heard of its file.
bool PartialFile::is_other_than(const files::Manifest& offered) const {
  return stage_ != Stage::kUnknown && !has_ended_unsaved() && hash_of(offered) != manifest_hash_;
}

Instant PartialFile::deadline() const {
  return std::min({record_.deadline(), sync_ ? sync_->deadline() : next_sync(),
                   hashing_ ? hashing_->deadline() : kNever});
}

void PartialFile::write(const Range&, uint64_t at, int length, const Payload& payload) {
  // A stream that starts again repeats what was not yet saved, and that may be being hashed.
  if (!writing_ || stage_ != Stage::kFilling || at < written_) return;
  writing_ = file_->write(at, {payload.data(), static_cast<size_t>(length)});
  if (!writing_) context_.needs_advancing = true;
}

void PartialFile::save(int, uint64_t offset) {
  offset = std::min(offset, size());
  if (!writing_ || offset <= written_) return;
  if (written_ == syncing_ || offset == size()) context_.needs_advancing = true;
  written_ = offset;
}

uint64_t PartialFile::saved(int) const {
  const uint64_t slot = context_.settings.slot_bytes();
  return saved_ == size() ? round_up(saved_, slot) : saved_ / slot * slot;
}

// Goes on from a journal that is durable, or from the first offer.
Status PartialFile::resume(Instant now) {
  if (outcome() != Journal::NONE) {
    // If it stays, the garbage collector removes it.
    std::ignore = context_.disk.remove(file_name_);
    stage_ = Stage::kConcluded;
    return {};
  }
  if (journal_.is_checked()) return recover_checked_file(now);
  if (is_cancelled_) return conclude(Journal::CANCELLED, now);

  // Only to spare the network: what counts is the same test at the rename.
  const Result<bool> is_allowed =
      may_take_name(context_.disk, manifest().name(), journal_.turn(), context_.cookie);
  if (!is_allowed) return is_allowed.error();
  if (!*is_allowed) return look_under_name(Journal::SUPERSEDED, now);
  return stage_ == Stage::kUnknown ? start_over(now) : open_or_start_over(now);
}

Status PartialFile::recover_checked_file(Instant now) {
  const Result<bool> is_apart = context_.disk.exists(file_name_);
  if (!is_apart) return is_apart.error();
  return *is_apart ? unseal({}, now) : look_under_name(Journal::IN_DOUBT, now);
}

// The file that has the name may be this very one, put there by a life that left no record of it.
Status PartialFile::look_under_name(Outcome otherwise, Instant now) {
  const std::string path = received_path(manifest().name());
  const Result<std::optional<FileFacts>> facts = context_.disk.look_up(path);
  if (!facts) return facts.error();
  if (!*facts || (*facts)->size != size()) return conclude(otherwise, now);
  Result<std::unique_ptr<File>> opened = context_.disk.open_to_read(path);
  if (!opened) return opened.error();
  file_ = std::move(*opened);
  unless_verified_ = otherwise;
  stage_ = Stage::kVerifying;
  return verify(now);
}

Status PartialFile::open_or_start_over(Instant now) {
  const Result<std::optional<FileFacts>> facts = context_.disk.look_up(file_name_);
  if (!facts) return facts.error();
  if (!*facts || (*facts)->size < journal_.saved()) return start_over(now);
  Result<std::unique_ptr<File>> opened = context_.disk.open(file_name_);
  if (!opened) return opened.error();
  file_ = std::move(*opened);
  written_ = syncing_ = synced_ = journal_.saved();
  last_sync_ = now;
  digest_is_right_ = false;
  stage_ = Stage::kFilling;
  return fill(now);
}

// Under a new group, so that no packet meant for the old bytes is taken.
Status PartialFile::start_over(Instant now) {
  if (Status removed = context_.disk.remove(file_name_); !removed) return removed;
  Result<std::unique_ptr<File>> opened = context_.disk.open(file_name_);
  if (!opened) return opened.error();
  file_ = std::move(*opened);
  written_ = syncing_ = synced_ = saved_ = 0;
  sync_.reset();
  last_sync_ = now;
  hashing_.reset();
  digest_is_right_ = false;
  stage_ = Stage::kFilling;
  journal_.set_group(context_.random.next());
  journal_.set_saved(0);
  return store_journal(now);
}

Status PartialFile::fill(Instant now) {
  if (Status synced = sync_bytes(now); !synced) return synced;
  if (written_ == size() && !digest_is_right_) {
    if (Status checked = check(now); !checked) return checked;
  }
  const bool is_whole = digest_is_right_ && synced_ == size();
  if (!record_.is_saved() || (synced_ == journal_.saved() && !is_whole)) return {};

  // Writes to a file that has lost its name go on succeeding, but no restart would find them.
  const Result<bool> is_apart = is_still_apart();
  if (!is_apart) return is_apart.error();
  if (!*is_apart) return ++losses_ <= kMostLosses ? start_over(now) : lost_too_often();
  journal_.set_saved(synced_);
  journal_.set_is_checked(is_whole);
  if (is_whole) stage_ = Stage::kSealing;
  return store_journal(now);
}

Status PartialFile::sync_bytes(Instant now) {
  if (sync_) {
    const std::optional<Status> synced = sync_->poll(now);
    if (!synced) return {};
    sync_.reset();
    if (!synced->ok()) return *synced;
    synced_ = syncing_;
  }
  if (now < next_sync()) return {};
  syncing_ = written_;
  last_sync_ = now;
  sync_ = context_.disk.sync(now);
  return {};
}

Instant PartialFile::next_sync() const {
  if (stage_ != Stage::kFilling || written_ == syncing_) return kNever;
  if (written_ == size()) return last_sync_;
  return last_sync_ + kRoundTripsBetweenSyncs * context_.settings.base_round_trip();
}

Status PartialFile::check(Instant now) {
  const std::optional<Result<bool>> is_right = poll_digest(now);
  if (!is_right) return {};
  if (!is_right->ok()) return is_right->error();
  digest_is_right_ = **is_right;
  if (digest_is_right_) return {};

  // Once, it may be damage to what an earlier life left behind.
  if (!std::exchange(was_redone_, true)) return start_over(now);
  std::ignore = context_.disk.remove(file_name_);  // If it stays, the next check throws it out.
  return Error{ErrorCode::kStorage,
               "twice its bytes did not match their digest; either the source keeps changing or a "
               "disk is failing"};
}

Result<bool> PartialFile::is_still_apart() {
  const Result<std::optional<FileFacts>> named = context_.disk.look_up(file_name_);
  if (!named) return named.error();
  const Result<FileFacts> held = file_->facts();
  if (!held) return held.error();
  return *named && (*named)->inode == held->inode;
}

Status PartialFile::publish(Instant now) {
  const Result<PlaceResult> placing = place_file(
      context_.disk, file_name_, checked_, manifest().name(), journal_.turn(), context_.cookie);
  if (!placing) return unseal(placing.error(), now);
  if (*placing == PlaceResult::kSuperseded) return look_under_name(Journal::SUPERSEDED, now);
  if (*placing == PlaceResult::kDisturbed) return recover_checked_file(now);
  if (*placing == PlaceResult::kLost) {
    return unseal(++losses_ <= kMostLosses ? Status() : lost_too_often(), now);
  }
  sync_ = context_.disk.sync(now);
  stage_ = Stage::kRenaming;
  return {};
}

Status PartialFile::verify(Instant now) {
  const std::optional<Result<bool>> is_right = poll_digest(now);
  if (!is_right) return {};
  if (!is_right->ok()) return is_right->error();
  if (!**is_right) return conclude(unless_verified_, now);
  sync_ = context_.disk.sync(now);
  stage_ = Stage::kRenaming;
  return {};
}

Status PartialFile::await_rename(Instant now) {
  const std::optional<Status> synced = sync_->poll(now);
  if (!synced) return {};
  sync_.reset();
  return synced->ok() ? conclude(Journal::SAVED, now) : *synced;
}

// The rename is known not to have happened. The journal must say so before the file apart can go.
Status PartialFile::unseal(Status failure, Instant now) {
  failure_ = std::move(failure);
  journal_.set_is_checked(false);
  stage_ = Stage::kRecalling;
  return store_journal(now);
}

Status PartialFile::conclude(Outcome outcome, Instant now) {
  sync_.reset();
  hashing_.reset();
  file_.reset();
  journal_.set_outcome(outcome);
  stage_ = Stage::kConcluding;
  return store_journal(now);
}

Status PartialFile::store_journal(Instant now) {
  record_.store(journal_.SerializeAsString());
  return record_.advance(now);
}

// Whether the open file has the manifest's digest. Nothing until that is known.
std::optional<Result<bool>> PartialFile::poll_digest(Instant now) {
  if (!hashing_) {
    const Result<FileFacts> facts = file_->facts();
    if (!facts) return facts.error();
    checked_ = *facts;
    hashing_ = file_->digest(now);
  }
  const std::optional<Result<Digest>> digest = hashing_->poll(now);
  if (!digest) return std::nullopt;
  hashing_.reset();
  if (!digest->ok()) return digest->error();
  return Result<bool>(**digest == Digest{manifest().digest_low(), manifest().digest_high()});
}

}  // namespace weft
