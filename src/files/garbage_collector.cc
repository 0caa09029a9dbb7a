#include "files/garbage_collector.h"

#include <fmt/core.h>

#include <utility>

#include "base/durable_value.h"
#include "files/archive.h"

namespace weft {
namespace {

// A sweep goes in small steps, so that transfers never wait long for the disk.
constexpr int kFilesInAStep = 4;
constexpr Duration kStepPeriod = 1ms;

}  // namespace

void GarbageCollector::advance(Instant now) {
  if (now < deadline()) return;
  next_step_ = now + kStepPeriod;
  if (to_visit_.empty()) return begin_next_stage(now);
  for (int count = 0; count < kFilesInAStep && !to_visit_.empty(); ++count) {
    collect(to_visit_.back());
    to_visit_.pop_back();
  }
}

void GarbageCollector::begin_next_stage(Instant now) {
  switch (stage_) {
    case Stage::kIdle:
      old_before_ = disk_.calendar_time(now) - std::chrono::floor<std::chrono::seconds>(kRetention);
      return begin_listing(Stage::kRecords, kRecordsFolder);
    case Stage::kRecords:
      sync_ = disk_.sync(now);
      stage_ = Stage::kSyncing;
      return;
    case Stage::kSyncing: {
      const std::optional<Status> synced = sync_->poll(now);
      if (!synced) return;
      sync_.reset();
      to_visit_ = std::exchange(archived_, {});
      stage_ = Stage::kArchivedRecords;
      if (synced->ok()) return;
      break;
    }
    case Stage::kArchivedRecords:
      return begin_listing(Stage::kPartialFiles, kPartialFolder);
    case Stage::kPartialFiles:
      return begin_listing(Stage::kTurns, kTurnsFolder);
    case Stage::kTurns:
      break;
  }
  to_visit_.clear();
  stage_ = Stage::kIdle;
  next_step_ = now + kSweepPeriod;
}

void GarbageCollector::begin_listing(Stage stage, const char* folder) {
  stage_ = stage;
  if (Result<std::vector<std::string>> names = disk_.list(folder)) to_visit_ = std::move(*names);
}

void GarbageCollector::collect(const std::string& file_name) {
  if (stage_ == Stage::kTurns) {
    const std::string path = fmt::format("{}/{}", kTurnsFolder, file_name);
    if (is_old(path)) std::ignore = disk_.remove(path);
    return;
  }
  const std::optional<TransferKey> key = key_of_file(file_name);
  if (!key || is_in_use_(*key)) return;
  DurableValue record(disk_, record_path(*key));
  if (stage_ == Stage::kRecords) {
    if (is_old(record.file_name(0)) && is_old(record.file_name(1))) retire_record(*key, file_name);
  } else if (stage_ == Stage::kArchivedRecords) {
    std::ignore = record.erase();
  } else if (is_absent(record.file_name(0)) && is_absent(record.file_name(1))) {
    std::ignore = disk_.remove(partial_path(*key));
  }
}

void GarbageCollector::retire_record(TransferKey key, const std::string& file_name) {
  const Result<std::optional<ArchivedTransfer>> archived = find_in_archive(disk_, key);
  if (!archived) return;
  if (*archived) return archived_.push_back(file_name);

  DurableValue record(disk_, record_path(key));
  const Result<std::optional<std::string>> loaded = record.load(next_step_);
  if (!loaded) return;
  files::ReceiverJournal journal;
  if (!*loaded || !journal.ParseFromString(**loaded)) journal.Clear();
  if (journal.outcome() != files::ReceiverJournal::NONE) {
    if (add_to_archive(disk_, key, journal)) archived_.push_back(file_name);
    return;
  }
  // A checked file that is no longer apart may have been delivered. Its record stays until the
  // sender asks, and so has that settled.
  if (journal.is_checked()) {
    const Result<bool> is_apart = disk_.exists(partial_path(key));
    if (!is_apart || !*is_apart) return;
  }
  std::ignore = record.erase();
}

// So is a file that is not there.
bool GarbageCollector::is_old(const std::string& path) const {
  const Result<std::optional<FileFacts>> facts = disk_.look_up(path);
  return facts && (!*facts || (*facts)->modified < old_before_);
}

bool GarbageCollector::is_absent(const std::string& path) const {
  const Result<bool> exists = disk_.exists(path);
  return exists && !*exists;
}

}  // namespace weft
