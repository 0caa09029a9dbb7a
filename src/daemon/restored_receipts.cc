#include "daemon/restored_receipts.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <map>

#include "core/base/text.h"
#include "core/files/receiver_jobs.h"
#include "daemon/false_links.h"
#include "daemon/finish_task.h"
#include "daemon/restored_archive.h"
#include "io/clock.h"
#include "io/disk/directory_disk.h"
#include "io/disk/original_mark.h"
#include "io/disk/time_marks.h"

namespace weft {
namespace {

namespace fs = std::filesystem;
using Journal = files::ReceiverJournal;

// With the time at which a daemon stopped, this names an empty file in the state directory and one
// beside the records. Tools list a folder before they read anything in it, so a copy that has the
// first was begun after that stop. The second goes where the records go.
constexpr std::string_view kStopped = "stopped-";

// The state directory gets a time this long before the stop. rsync does not restore a folder's time
// that lies in the second in which it runs.
constexpr std::chrono::seconds kBackdating{2};

// Files that were last written in the same second have receipts that are closer than this.
constexpr std::chrono::minutes kLongestSaving{10};

constexpr size_t kRecordsInAPart = 1024;

struct InodeTimes {
  std::optional<CalendarTime> born;  // Not every file system keeps it.
  CalendarTime modified;             // Most copies keep this one.
  CalendarTime changed;
  bool is_folder = false;

  CalendarTime made() const { return born.value_or(changed); }
};

std::optional<InodeTimes> times_of(const fs::path& path) {
  struct statx facts {};
  if (statx(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW, STATX_BASIC_STATS | STATX_BTIME, &facts) !=
      0) {
    return std::nullopt;
  }
  const auto read = [](statx_timestamp time) {
    return CalendarTime(std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec));
  };
  return InodeTimes{
      (facts.stx_mask & STATX_BTIME) != 0 ? std::optional(read(facts.stx_btime)) : std::nullopt,
      read(facts.stx_mtime), read(facts.stx_ctime), S_ISDIR(facts.stx_mode)};
}

std::vector<fs::path> stop_marks_in(const fs::path& folder) {
  std::vector<fs::path> marks;
  std::error_code error;
  for (fs::directory_iterator entry(folder, error); !error && entry != fs::end(entry);
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (name.starts_with(kStopped) &&
        name.find_first_not_of("0123456789", kStopped.size()) == std::string::npos) {
      marks.push_back(entry->path());
    }
  }
  return marks;
}

struct Receipt {
  TransferKey key;
  DurableValue::Found record;
  Journal journal;
  InodeTimes times;  // Of the record's file that was written last.

  bool is_dated() const { return journal.saved_at() != 0; }
  CalendarTime saved_at() const {
    return is_dated() ? CalendarTime(std::chrono::nanoseconds(journal.saved_at())) : times.modified;
  }
};

// What the original's daemons wrote down, and so nothing that was done to a copy can have changed.
struct History {
  CalendarTime stopped_at;
  CalendarTime last_ran_at;
  bool was_copied_after_stop = false;
  std::optional<CalendarTime> begun_after;  // The copy's latest time mark.

  bool may_have_begun_before(const Receipt& receipt) const {
    return receipt.is_dated() && begun_after && *begun_after < receipt.saved_at();
  }
};

bool is_stamped(const fs::path& path, CalendarTime stopped_at) {
  const CalendarTime modified = times_of(path).value_or(InodeTimes()).modified;
  return modified == stopped_at ||
         modified == std::chrono::floor<std::chrono::seconds>(stopped_at);  // As by tar.
}

// A copy may have been taken piece by piece, with the stop in between. One that keeps times shows
// that it was not by the state directory's own, which no application changes.
History read_last_stop(const fs::path& state) {
  History history;
  for (const fs::path& mark : stop_marks_in(state)) {
    const CalendarTime time(
        std::chrono::nanoseconds(strtoll(mark.filename().c_str() + kStopped.size(), nullptr, 10)));
    if (time < history.stopped_at || !times_of(state / kTransfersFolder / mark.filename())) {
      continue;
    }
    history = {time, time, is_stamped(state / ".", time - kBackdating) || !is_stamped(mark, time)};
  }
  return history;
}

// Nothing unless the record is a copy, and says "saved". Notes its time in either case.
std::optional<Receipt> read_copied_receipt(Directory& directory, const fs::path& state,
                                           TransferKey key, History& history) {
  const Result<StoredTransfer> found = load_transfer(directory, key);
  if (!found) return std::nullopt;  // What cannot be read confirms nothing.
  Receipt receipt{key, found->record};
  if (!receipt.journal.ParseFromString(found->record.value.value_or("")) ||
      receipt.journal.outcome() != Journal::SAVED) {
    return std::nullopt;
  }
  // An original has one of its files from before the rename, whatever a copy does to their times.
  bool is_born_late = true;
  for (const int slot : {0, 1}) {
    const std::optional<InodeTimes> times =
        times_of(state / DurableValue::file_name(record_path(key), slot));
    if (!times) continue;
    is_born_late &= times->born > receipt.saved_at();
    if (times->modified >= receipt.times.modified) receipt.times = *times;
  }
  if (receipt.is_dated()) history.last_ran_at = std::max(history.last_ran_at, receipt.saved_at());
  const bool is_copy_with_times = receipt.times.made() > receipt.times.modified &&
                                  (is_born_late || !receipt.is_dated() || !receipt.times.born);
  // Only the marks tell of a copy that keeps no times, or that took one file before the receipt.
  if (!is_copy_with_times && !history.may_have_begun_before(receipt)) return std::nullopt;
  return receipt;
}

// Tools read a folder's time before anything inside it. If that is later than the receipt, the copy
// has seen the file or what an application did with it. But a time after the original last ran may
// be that of a change in the copy. Receipts of 0.4.0 do not say when that was.
// Only whole seconds count: rsync leaves the time of its own last write if that is in the same one.
bool was_listed_after(const fs::path& state, const Receipt& receipt, const History& history) {
  // The times may be those of an earlier copy that kept none.
  if (history.may_have_begun_before(receipt)) return false;
  fs::path reached = state;
  const bool has_stopped = receipt.saved_at() < history.stopped_at;
  for (const fs::path& part :
       fs::path(received_path(receipt.journal.manifest().name())).parent_path()) {
    const std::optional<InodeTimes> folder = times_of(reached /= part);
    if (!folder || !folder->is_folder) break;
    if (has_stopped && (history.was_copied_after_stop || is_stamped(reached, history.stopped_at))) {
      return true;
    }
    const bool has_originals_time =
        folder->modified < std::max(receipt.times.changed, folder->made()) &&
        (!receipt.is_dated() || folder->modified <= history.last_ran_at);
    const CalendarTime listed_since = std::chrono::floor<std::chrono::seconds>(folder->modified);
    if (receipt.saved_at() < listed_since && has_originals_time) return true;
  }
  return false;
}

// The deliveries of one name and size, by their times.
using Versions = std::multimap<CalendarTime, TransferKey>;

struct Suspects {
  std::vector<Receipt> late;  // Their delivery may have come too late for the copy of its folder.
  std::map<std::pair<std::string, uint64_t>, Versions> versions;
  CopiedRecords copied;
};

Result<Suspects> find_suspects(Directory& directory, const fs::path& state) {
  History history = read_last_stop(state);
  Suspects suspects;
  // Without any, the copy is of an earlier release, or of chosen folders. A stop's mark says as
  // much.
  if (const std::optional<CalendarTime> marked = TimeMarks(state).latest()) {
    suspects.copied.begun_after = history.begun_after = std::max(*marked, history.stopped_at);
  }
  const Listing listing = directory.browse(kRecordsFolder);
  for (bool has_more = true; has_more;) {
    const std::vector<std::string> names = listing(kRecordsInAPart);
    has_more = names.size() == kRecordsInAPart;
    for (const std::string& name : names) {
      const std::optional<TransferKey> key = key_of_file(name);
      if (!key || suspects.copied.journals.contains(*key)) continue;
      std::optional<Receipt> receipt = read_copied_receipt(directory, state, *key, history);
      if (!receipt) continue;
      suspects.copied.journals.emplace(*key, receipt->journal);
      const files::Manifest& manifest = receipt->journal.manifest();
      suspects.versions[{manifest.name(), manifest.size()}].emplace(receipt->saved_at(), *key);
      if (!was_listed_after(state, *receipt, history)) suspects.late.push_back(std::move(*receipt));
    }
  }
  // The later receipts may have vouched for more.
  std::erase_if(suspects.late,
                [&](const Receipt& receipt) { return was_listed_after(state, receipt, history); });
  if (history.was_copied_after_stop) suspects.copied.copied_after = history.stopped_at;
  return suspects;
}

Digest digest_in(const files::Manifest& manifest) {
  return {manifest.digest_low(), manifest.digest_high()};
}

// Nothing unless a file of that size is there.
std::optional<Digest> digest_under_name(Disk& disk, const files::Manifest& manifest) {
  const Result<std::shared_ptr<File>> file =
      finish(disk.run(clock_now(), [manifest](Directory& directory) {
        return open_under_name(directory, manifest);
      }));
  if (!file || *file == nullptr) return std::nullopt;
  const Result<Digest> digest = finish((*file)->digest(clock_now()));
  return digest ? std::optional(*digest) : std::nullopt;
}

// To forget it instead might deliver a file twice that was consumed at once. Both of the record's
// files are written, or damage to one would bring the receipt back.
Status put_in_doubt(Disk& disk, Receipt receipt) {
  spdlog::warn(R"(event=file_not_in_backup name="{}")",
               as_one_line(receipt.journal.manifest().name()));
  receipt.journal.set_outcome(Journal::IN_DOUBT);
  const std::string value = receipt.journal.SerializeAsString();
  DurableValue record(disk, record_path(receipt.key));
  record.adopt(receipt.record, clock_now());
  record.store(value);
  while (!record.is_saved()) {
    if (Status advanced = record.advance(clock_now()); !advanced) return advanced;
    sleep_until(clock_now() + 50us);
  }
  return finish(disk.run(clock_now(), record.copy_job(value)));
}

// A second pass of rsync skips a file that was replaced by one of its size within its second. The
// name then holds an earlier delivery's very bytes, and the copy lacks all that came after.
Status doubt_skipped_versions(Disk& disk, const fs::path& state, const Versions& versions) {
  const Versions last(versions.lower_bound(versions.rbegin()->first - kLongestSaving),
                      versions.end());
  if (last.size() < 2) return {};
  const Result<std::vector<Receipt>> receipts = finish(
      disk.run(clock_now(), [state, last](Directory& directory) -> Result<std::vector<Receipt>> {
        std::vector<Receipt> found;
        History unused;
        for (const auto& [time, key] : last) {
          std::optional<Receipt> receipt = read_copied_receipt(directory, state, key, unused);
          if (receipt) found.push_back(std::move(*receipt));
        }
        return found;
      }));
  if (!receipts) return receipts.error();
  if (receipts->size() < 2) return {};
  const std::optional<Digest> digest = digest_under_name(disk, receipts->back().journal.manifest());
  const auto held = std::find_if(receipts->rbegin(), receipts->rend(), [&](const Receipt& receipt) {
    return digest == digest_in(receipt.journal.manifest());
  });
  if (held == receipts->rend()) return {};
  for (auto skipped = receipts->rbegin(); skipped != held; ++skipped) {
    if (skipped->saved_at() == held->saved_at()) break;  // A copy's whole seconds tell no order.
    if (Status put = put_in_doubt(disk, *skipped); !put) return put;
  }
  return {};
}

// A copy's files are made after they were last written.
bool has_copied_partial_file(const fs::path& state) {
  std::error_code error;
  for (fs::directory_iterator entry(state / kPartialFolder, error);
       !error && entry != fs::end(entry); entry.increment(error)) {
    const std::optional<InodeTimes> times = times_of(entry->path());
    if (times && times->born > times->modified) return true;
  }
  return false;
}

Status check_links(Disk& disk, const fs::path& state, const CopiedRecords& copied) {
  if (copied.journals.empty() && !has_copied_partial_file(state)) return {};
  return undo_false_links(disk, state, copied, [&](TransferKey key) -> Status {
    const Result<StoredTransfer> found = finish(disk.run(
        clock_now(), [key](Directory& directory) { return load_transfer(directory, key); }));
    if (!found) return found.error();
    return put_in_doubt(disk, {key, found->record, copied.journals.at(key)});
  });
}

Status check_receipts(const fs::path& state) {
  const Result<std::unique_ptr<Disk>> disk = open_directory_disk(state);
  if (!disk) return disk.error();
  const Result<Suspects> suspects = finish((*disk)->run(
      clock_now(), [state](Directory& directory) { return find_suspects(directory, state); }));
  if (!suspects) return suspects.error();
  for (const Receipt& receipt : suspects->late) {
    const files::Manifest& manifest = receipt.journal.manifest();
    if (digest_under_name(**disk, manifest) == digest_in(manifest)) continue;
    if (Status put = put_in_doubt(**disk, receipt); !put) return put;
  }
  for (const auto& [file, versions] : suspects->versions) {
    if (Status checked = doubt_skipped_versions(**disk, state, versions); !checked) return checked;
  }
  if (Status checked = check_links(**disk, state, suspects->copied); !checked) return checked;
  // Last, since a doubt in the archive hides the record.
  const std::optional<CalendarTime> begun_after = suspects->copied.begun_after;
  return begun_after ? check_restored_archive(**disk, state, *begun_after) : Status();
}

}  // namespace

// A mark that is lost only puts more files in doubt, so nothing here is synced or reported.
void mark_as_stopped(const fs::path& state) {
  // A backup may have been restored here since the daemon started, and awaits its check.
  if (!is_marked_as_original(state)) return;
  timespec now{};
  clock_gettime(CLOCK_REALTIME, &now);
  const auto stamp = [now](const fs::path& path, std::chrono::seconds earlier_by = 0s) {
    const timespec times[] = {now, {now.tv_sec - earlier_by.count(), now.tv_nsec}};
    utimensat(AT_FDCWD, path.c_str(), times, AT_SYMLINK_NOFOLLOW);
  };
  stamp(state / kReceivedFolder);
  stamp(state / kTenantsFolder);
  const std::string name = fmt::format("{}{}{:09}", kStopped, now.tv_sec, now.tv_nsec);
  for (const fs::path& folder : {state / kTransfersFolder, state}) {
    for (const fs::path& earlier : stop_marks_in(folder)) unlink(earlier.c_str());
    mknod((folder / name).c_str(), S_IFREG | 0600, 0);
    stamp(folder / name);
  }
  stamp(state / ".", kBackdating);
}

void note_clean_stop(Disk& disk, const fs::path& state) {
  std::ignore = disk.run_at_start(clock_now(), [state](Directory& directory) -> Status {
    // That fails if the directory was refused, or its receipts could not be checked.
    if (directory.exists(kRecordsFolder).ok()) mark_as_stopped(state);
    return {};
  });
}

Status check_restored_receipts(const fs::path& state) {
  const bool is_unchecked = times_of(state / kRecordsFolder) && !is_marked_as_original(state);
  if (Status checked = is_unchecked ? check_receipts(state) : Status(); !checked) return checked;
  // For what has just been checked, and so that a copy which precedes all deliveries has a mark.
  TimeMarks marks(state);
  if (is_unchecked || !marks.latest()) marks.pass(std::chrono::system_clock::now());
  if (is_unchecked) mark_as_original(state, /*may_replace=*/true);
  return {};
}

}  // namespace weft
