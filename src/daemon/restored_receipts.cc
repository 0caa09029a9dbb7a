#include "daemon/restored_receipts.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <algorithm>
#include <map>

#include "core/base/text.h"
#include "core/files/receiver_jobs.h"
#include "io/clock.h"
#include "io/descriptor.h"
#include "io/disk/directory_disk.h"

namespace weft {
namespace {

namespace fs = std::filesystem;
using Journal = files::ReceiverJournal;

// An empty file that is never written, so only a copy of it is born after it was last modified.
constexpr char kMark[] = "not-a-copy";

constexpr size_t kRecordsInAPart = 1024;

struct Times {
  CalendarTime born;
  CalendarTime modified;  // Copies keep this one.
  CalendarTime changed;
  bool is_folder = false;
};

std::optional<Times> times_of(const fs::path& path) {
  struct statx facts {};
  if (statx(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW, STATX_BASIC_STATS | STATX_BTIME, &facts) !=
      0) {
    return std::nullopt;
  }
  const auto read = [](statx_timestamp time) {
    return CalendarTime(std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec));
  };
  return Times{read((facts.stx_mask & STATX_BTIME) != 0 ? facts.stx_btime : facts.stx_ctime),
               read(facts.stx_mtime), read(facts.stx_ctime), S_ISDIR(facts.stx_mode)};
}

// Those of the file that was written last. Nothing unless that is a copy.
std::optional<Times> times_of_copied_record(const fs::path& state, TransferKey key) {
  std::optional<Times> latest;
  for (const int slot : {0, 1}) {
    const std::optional<Times> times =
        times_of(state / DurableValue::file_name(record_path(key), slot));
    if (times && (!latest || times->modified > latest->modified)) latest = times;
  }
  return latest && latest->born > latest->modified ? latest : std::nullopt;
}

// Tools read a folder's time before anything inside it. If that time is later than the record, the
// copy has seen the file or what an application did with it. One since the restore shows nothing.
bool was_listed_after(const fs::path& state, const std::string& name, const Times& record) {
  fs::path reached = state;
  for (const fs::path& part : fs::path(received_path(name)).parent_path()) {
    const std::optional<Times> folder = times_of(reached /= part);
    if (!folder || !folder->is_folder) break;
    const bool has_copied_time = folder->modified < std::max(record.changed, folder->born);
    if (record.modified < folder->modified && has_copied_time) return true;
  }
  return false;
}

template <typename Value>
Result<Value> finish(DiskTaskOf<Value> task) {
  while (true) {
    if (std::optional<Result<Value>> outcome = task->poll(clock_now())) return std::move(*outcome);
    sleep_until(clock_now() + 50us);
  }
}

struct Receipt {
  TransferKey key;
  DurableValue::Found record;
  Journal journal;
};

// Those whose delivery may have come too late for the copy of its folder.
Result<std::vector<Receipt>> find_late_receipts(Directory& directory, const fs::path& state) {
  std::map<TransferKey, Receipt> late;
  const Listing listing = directory.browse(kRecordsFolder);
  for (bool has_more = true; has_more;) {
    const std::vector<std::string> names = listing(kRecordsInAPart);
    has_more = names.size() == kRecordsInAPart;
    for (const std::string& name : names) {
      const std::optional<TransferKey> key = key_of_file(name);
      const std::optional<Times> times = key ? times_of_copied_record(state, *key) : std::nullopt;
      if (!times) continue;
      const Result<StoredTransfer> found = load_transfer(directory, *key);
      if (!found) continue;  // What cannot be read confirms nothing.
      Journal journal;
      if (journal.ParseFromString(found->record.value.value_or("")) &&
          journal.outcome() == Journal::SAVED &&
          !was_listed_after(state, journal.manifest().name(), *times)) {
        late[*key] = {*key, found->record, journal};
      }
    }
  }
  std::vector<Receipt> receipts;
  receipts.reserve(late.size());
  for (auto& [key, receipt] : late) receipts.push_back(std::move(receipt));
  return receipts;
}

bool has_its_file(Disk& disk, const files::Manifest& manifest) {
  const Result<std::shared_ptr<File>> file =
      finish(disk.run(clock_now(), [manifest](Directory& directory) {
        return open_under_name(directory, manifest);
      }));
  if (!file || *file == nullptr) return false;
  const Result<Digest> digest = finish((*file)->digest(clock_now()));
  return digest && *digest == Digest{manifest.digest_low(), manifest.digest_high()};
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

Status check_receipts(const fs::path& state) {
  const Result<std::unique_ptr<Disk>> disk = open_directory_disk(state);
  if (!disk) return disk.error();
  const Result<std::vector<Receipt>> late = finish((*disk)->run(
      clock_now(), [state](Directory& directory) { return find_late_receipts(directory, state); }));
  if (!late) return late.error();
  for (const Receipt& receipt : *late) {
    if (has_its_file(**disk, receipt.journal.manifest())) continue;
    if (Status put = put_in_doubt(**disk, receipt); !put) return put;
  }
  return {};
}

}  // namespace

void stamp_received_folders(Disk& disk, const fs::path& state) {
  std::ignore = disk.run_at_start(clock_now(), [state](Directory& directory) -> Status {
    const Result<bool> is_usable = directory.exists(kMark);
    if (!is_usable) return is_usable.error();
    for (const char* folder : {kReceivedFolder, kTenantsFolder}) {
      utimensat(AT_FDCWD, (state / folder).c_str(), nullptr, AT_SYMLINK_NOFOLLOW);
    }
    return {};
  });
}

// The mark lies with the records, and goes where they go.
Status check_restored_receipts(const fs::path& state) {
  const fs::path mark = state / kTransfersFolder / kMark;
  const std::optional<Times> marked = times_of(mark);
  if (marked && marked->born == marked->modified) return {};
  if (!times_of(state / kRecordsFolder)) return {};
  if (Status checked = check_receipts(state); !checked) return checked;
  unlink(mark.c_str());
  // On a full disk, the next start looks again.
  const Descriptor made(open(mark.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  return {};
}

}  // namespace weft
