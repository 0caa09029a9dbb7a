#include "core/files/garbage_collector.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <utility>

#include "core/base/durable_value.h"
#include "core/files/archive.h"
#include "core/files/receiver_jobs.h"
#include "core/files/turn_notes.h"

namespace weft {
namespace {

// A sweep goes in small steps, so that transfers never wait long for the disk.
constexpr int kFilesInAStep = 4;
constexpr Duration kLongestStepPeriod = 1ms;
constexpr int kStepsInASweepPeriod = 16;  // At least.

// A receiver has three files for each transfer of the last two days, so it lists them a part at a
// time.
constexpr size_t kFilesInAPart = 1024;

using Names = std::vector<std::string>;

// A missing file counts as old too.
bool is_old(Directory& directory, const std::string& path, CalendarTime old_before) {
  const Result<std::optional<FileFacts>> facts = directory.look_up(path);
  return facts && (!*facts || (*facts)->modified < old_before);
}

// A backup may read the archive before an entry is added, and the entry's origin a day later.
CalendarTime removable_before(CalendarTime old_before) {
  return old_before - std::chrono::floor<std::chrono::seconds>(GarbageCollector::kRetention);
}

bool is_record_old(Directory& directory, TransferKey key, CalendarTime old_before) {
  return std::ranges::all_of(std::array{0, 1}, [&](int slot) {
    return is_old(directory, DurableValue::file_name(record_path(key), slot), old_before);
  });
}

// A record has two files, but one sweep must not both archive and remove it.
bool stands_for_its_record(Directory& directory, TransferKey key, const std::string& name) {
  const std::string first = DurableValue::file_name(record_path(key), 0);
  if (first.ends_with(name)) return true;
  const Result<bool> has_first = directory.exists(first);
  return has_first && !*has_first;
}

// Returns whether the record may go after a sync.
bool retire_record(Directory& directory, TransferKey key, CalendarTime old_before) {
  if (!is_record_old(directory, key, old_before)) return false;
  const Result<std::optional<ArchivedTransfer>> archived = find_in_archive(directory, key);
  if (!archived) return false;
  if (*archived) {  // The entry's last sync may have failed.
    return is_record_old(directory, key, removable_before(old_before)) &&
           rewrite_in_archive(directory, key);
  }
  const Result<StoredTransfer> found = load_transfer(directory, key);
  if (!found) return false;

  files::ReceiverJournal journal;
  if (!found->record.value || !journal.ParseFromString(*found->record.value)) journal.Clear();
  if (journal.outcome() != files::ReceiverJournal::NONE) {
    std::ignore = add_to_archive(directory, key, journal);
    return false;
  }
  // If the journal says "checked" and the partial file is gone, the rename may have delivered it.
  // The record stays until the sender asks, which settles the outcome.
  if (journal.is_checked()) {
    const Result<bool> is_apart = directory.exists(partial_path(key));
    if (!is_apart || !*is_apart) return false;
  }
  std::ignore = DurableValue::erase(directory, record_path(key));
  return false;
}

void remove_if_unrecorded(Directory& directory, TransferKey key) {
  const Result<bool> is_recorded = DurableValue::exists(directory, record_path(key));
  if (is_recorded && !*is_recorded) std::ignore = directory.remove(partial_path(key));
}

uint64_t name_hash_of(const std::string& note_file) {
  return std::strtoull(note_file.c_str(), nullptr, 16);
}

bool is_note_old(Directory& directory, const std::string& name, CalendarTime old_before) {
  return is_old(directory, fmt::format("{}/{}", kTurnsFolder, name), old_before);
}

// Returns whether the note may go after a sync.
bool retire_note(Directory& directory, const std::string& name, CalendarTime old_before) {
  if (!is_note_old(directory, name, old_before)) return false;
  const Result<bool> was_archived = is_note_archived(directory, name_hash_of(name));
  if (!was_archived) return false;
  if (*was_archived && !is_note_old(directory, name, removable_before(old_before))) return false;
  // An earlier entry's sync may have failed, so it is added again.
  return archive_note(directory, name_hash_of(name)) && *was_archived;
}

// A send whose rename once failed may have written its note again since that was archived. Only the
// note says which file it has placed, and so lets a later send replace that file.
void remove_note(Directory& directory, const std::string& name, CalendarTime old_before) {
  if (!is_note_old(directory, name, old_before)) return;
  std::ignore = remove_note_if_archived(directory, name_hash_of(name));
}

}  // namespace

void GarbageCollector::advance(Instant now) {
  if (now < deadline()) return;
  next_step_ = now + std::min(kLongestStepPeriod, sweep_period_ / kStepsInASweepPeriod);
  if (!step_.is_pending()) return to_visit_.empty() ? begin_next_stage(now) : visit_some(now);
  if (!step_.advance(now)) rest(now);
}

void GarbageCollector::begin_next_stage(Instant now) {
  switch (stage_) {
    case Stage::kIdle:
      old_before_ = disk_.calendar_time(now) - std::chrono::floor<std::chrono::seconds>(kRetention);
      return begin_listing(Stage::kRecords, kRecordsFolder, now);
    case Stage::kRecords:
      return begin_removing(Stage::kArchivedRecords, now);
    case Stage::kArchivedRecords:
      return listing_ ? begin_listing(Stage::kRecords, kRecordsFolder, now)
                      : begin_listing(Stage::kPartialFiles, kPartialFolder, now);
    case Stage::kPartialFiles:
      return listing_ ? begin_listing(Stage::kPartialFiles, kPartialFolder, now)
                      : begin_listing(Stage::kTurns, kTurnsFolder, now);
    case Stage::kTurns:
      return begin_removing(Stage::kArchivedTurns, now);
    case Stage::kArchivedTurns:
      return listing_ ? begin_listing(Stage::kTurns, kTurnsFolder, now) : rest(now);
  }
}

void GarbageCollector::begin_removing(Stage stage, Instant now) {
  stage_ = stage;
  step_.await(disk_.sync(now), [this](std::monostate, Instant) {
    to_visit_ = std::exchange(archived_, {});
    return Status();
  });
}

// Takes the next part of the folder, or its first.
void GarbageCollector::begin_listing(Stage stage, const char* folder, Instant now) {
  struct Part {
    Names names;
    Listing rest;
  };
  stage_ = stage;
  const auto job = [folder, begun = std::exchange(listing_, nullptr)](Directory& directory) {
    const Listing listing = begun ? begun : directory.browse(folder);
    Part part{listing(kFilesInAPart)};
    if (part.names.size() == kFilesInAPart) part.rest = listing;
    return Result<Part>(std::move(part));
  };
  step_.await(disk_.run(now, job), [this](Part part, Instant) {
    to_visit_ = std::move(part.names);
    listing_ = std::move(part.rest);
    return Status();
  });
}

// A transfer that comes into use after this reads its journal in a later job, and so never sees its
// files half collected.
void GarbageCollector::visit_some(Instant now) {
  Names names;
  for (int count = 0; count < kFilesInAStep && !to_visit_.empty(); ++count) {
    const std::optional<TransferKey> key = key_of_file(to_visit_.back());
    if (stage_ >= Stage::kTurns || (key && !is_in_use_(*key))) names.push_back(to_visit_.back());
    to_visit_.pop_back();
  }
  const auto job = [names, stage = stage_,
                    old_before = old_before_](Directory& directory) -> Result<Names> {
    Names archived;
    for (const std::string& name : names) {
      const TransferKey key = key_of_file(name).value_or(TransferKey());
      if (stage == Stage::kTurns) {
        if (retire_note(directory, name, old_before)) archived.push_back(name);
      } else if (stage == Stage::kArchivedTurns) {
        remove_note(directory, name, old_before);
      } else if (stage == Stage::kPartialFiles) {
        remove_if_unrecorded(directory, key);
      } else if (stage == Stage::kArchivedRecords) {
        std::ignore = DurableValue::erase(directory, record_path(key));
      } else if (stands_for_its_record(directory, key, name) &&
                 retire_record(directory, key, old_before)) {
        archived.push_back(name);
      }
    }
    return archived;
  };
  step_.await(disk_.run(now, job), [this](const Names& archived, Instant) {
    archived_.insert(archived_.end(), archived.begin(), archived.end());
    return Status();
  });
}

void GarbageCollector::rest(Instant now) {
  listing_ = nullptr;
  to_visit_.clear();
  archived_.clear();
  stage_ = Stage::kIdle;
  next_step_ = now + sweep_period_;
}

}  // namespace weft
