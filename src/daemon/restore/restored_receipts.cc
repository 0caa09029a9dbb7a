#include "daemon/restore/restored_receipts.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <map>

#include "core/base/text.h"
#include "core/files/receiver_jobs.h"
#include "daemon/restore/earlier_releases.h"
#include "daemon/restore/false_links.h"
#include "io/disk/directory_disk.h"
#include "io/disk/original_mark.h"
#include "io/disk/receipt_time.h"
#include "io/disk/retired_inodes.h"
#include "io/disk/tenant_access.h"

namespace weft {
namespace {

namespace fs = std::filesystem;
using Journal = files::ReceiverJournal;

constexpr size_t kRecordsInAPart = 1024;

struct Receipts {
  std::vector<DatedReceipt> all;          // Sorted by name, and then by time.
  std::map<uint64_t, std::string> names;  // By their hashes. The archive keeps none.
};

// Nothing unless it says "saved". What cannot be read confirms nothing.
std::optional<Journal> read_receipt(Directory& directory, TransferKey key) {
  const Result<StoredTransfer> found = load_transfer(directory, key);
  Journal journal;
  const bool is_read = found && journal.ParseFromString(found->record.value.value_or(""));
  return is_read && journal.outcome() == Journal::SAVED ? std::optional(journal) : std::nullopt;
}

Receipts read_receipts(Directory& directory, const fs::path& state) {
  Receipts receipts{find_dated_receipts(directory)};
  const Listing listing = directory.browse(kRecordsFolder);
  for (bool has_more = true; has_more;) {
    const std::vector<std::string> files = listing(kRecordsInAPart);
    has_more = files.size() == kRecordsInAPart;
    for (const std::string& file : files) {
      const std::optional<TransferKey> key = key_of_file(file);
      const std::optional<Journal> journal = key ? read_receipt(directory, *key) : std::nullopt;
      if (!journal) continue;
      DatedReceipt receipt = receipt_in(*key, *journal);
      if (journal->saved_at() == 0) {
        const auto date = date_for_check(state, *key, journal->manifest().name());
        if (!date) continue;
        receipt.saved_at = *date;
      }
      receipts.all.push_back(receipt);
      receipts.names.emplace(receipt.name_hash, journal->manifest().name());
    }
  }
  const auto order = [](const DatedReceipt& receipt) {
    return std::tie(receipt.name_hash, receipt.saved_at, receipt.sender, receipt.id);
  };
  std::ranges::sort(receipts.all, {}, order);
  // A receipt may be in the archive and in both files of its record.
  const auto is_same = [&](const DatedReceipt& a, const DatedReceipt& b) {
    return order(a) == order(b);
  };
  receipts.all.erase(std::unique(receipts.all.begin(), receipts.all.end(), is_same),
                     receipts.all.end());
  return receipts;
}

class Check {
 public:
  Check(BlockingDisk& disk, fs::path state, Receipts receipts, Inventory inventory)
      : disk_(disk),
        state_(std::move(state)),
        receipts_(std::move(receipts)),
        inventory_(std::move(inventory)) {}

  Status run();

 private:
  NamedFile examine(const std::string& path, uint64_t size);
  bool stands(const DatedReceipt& receipt) const;
  Status put_the_rest_in_doubt();

  BlockingDisk& disk_;
  fs::path state_;
  Receipts receipts_;
  Inventory inventory_;
  std::map<uint64_t, CalendarTime> held_;  // By name, the latest delivery whose bytes are there.
};

Status Check::run() {
  std::map<std::pair<dev_t, ino_t>, LinkedFile> linked;
  // A file that the walk does not reach stays in doubt.
  walk_tenants_folder(state_, [&](const fs::path& path, const struct stat& facts) {
    disk_.note_progress()();
    if (!S_ISREG(facts.st_mode)) return;
    NamedFile file = examine(path.lexically_relative(state_), facts.st_size);
    if (facts.st_nlink > 1) linked[{facts.st_dev, facts.st_ino}].push_back(std::move(file));
  });
  // First, since a daemon that dies between the two would no longer find those receipts.
  for (const auto& [inode, names] : linked) {
    if (Status undone = undo_false_links(disk_, names); !undone) return undone;
  }
  return put_the_rest_in_doubt();
}

NamedFile Check::examine(const std::string& path, uint64_t size) {
  NamedFile file{path, size};
  const std::optional<std::string> name = full_name_at(path);
  if (!name) return file;
  const uint64_t name_hash = hash_of_name(*name);
  const auto& all = receipts_.all;
  const std::span deliveries(
      std::ranges::lower_bound(all, name_hash, {}, &DatedReceipt::name_hash),
      std::ranges::upper_bound(all, name_hash, {}, &DatedReceipt::name_hash));
  if (deliveries.empty() || deliveries.back().saved_at <= inventory_.time()) {
    file.original_inode = inventory_.inode_under(name_hash);
  }
  if (deliveries.empty()) return file;

  file.bytes = stands(deliveries.back()) ? NamedFile::kUnknown : NamedFile::kOther;
  // A tenant can make a sparse file of any size, which would take hours to hash.
  if (std::ranges::count(deliveries, size, &DatedReceipt::size) == 0) return file;
  const Result<Digest> digest = disk_.digest(path);
  if (!digest) return {path, size};  // A consumer may have made it private.
  for (const DatedReceipt& receipt : deliveries) {
    if (receipt.manifest_hash != hash_of_manifest(*name, size, *digest)) continue;
    held_[name_hash] = receipt.saved_at;
    file.bytes = NamedFile::kOwn;
  }
  return file;
}

bool Check::stands(const DatedReceipt& receipt) const {
  const auto held = held_.find(receipt.name_hash);
  if (held != held_.end() && receipt.saved_at <= held->second) return true;
  return receipt.saved_at <= inventory_.time() && !inventory_.inode_under(receipt.name_hash);
}

// A doubt in the archive overrides the record.
Status Check::put_the_rest_in_doubt() {
  size_t archived = 0;
  for (const DatedReceipt& receipt : receipts_.all) {
    if (stands(receipt)) continue;
    if (const auto name = receipts_.names.find(receipt.name_hash); name != receipts_.names.end()) {
      spdlog::warn(R"(event=file_not_in_backup name="{}")", as_one_line(name->second));
    } else {
      ++archived;
    }
    Status put =
        disk_.run([receipt](Directory& directory) { return doubt_in_archive(directory, receipt); });
    if (!put) return put;
  }
  if (archived > 0) spdlog::warn("event=file_not_in_backup archived={}", archived);
  return disk_.sync();
}

bool has_received(const fs::path& state) {
  const auto is_there = [&](const char* name) {
    return ::access((state / name).c_str(), F_OK) == 0;
  };
  return std::ranges::any_of(std::array{kRecordsFolder, kArchiveFolder, kOriginalMark}, is_there);
}

Status check_copy(const fs::path& state, const std::function<void()>& note_progress) {
  Result<std::unique_ptr<Disk>> opened = open_directory_disk(state);
  if (!opened) return opened.error();
  BlockingDisk disk(std::move(*opened), note_progress);
  Result<Receipts> receipts = disk.run(
      [state](Directory& directory) { return Result<Receipts>(read_receipts(directory, state)); });
  if (!receipts) return receipts.error();
  std::optional<Inventory> inventory = Inventory::read(state);
  if (!inventory) inventory = inventory_by_marks(state, note_progress);
  CalendarTime latest = inventory->time();
  for (const DatedReceipt& receipt : receipts->all) latest = std::max(latest, receipt.saved_at);
  Status checked = Check(disk, state, std::move(*receipts), std::move(*inventory)).run();
  if (!checked) return checked;
  skip_receipt_times(state, latest);
  read_lasting_receipt_time(state);  // Before the mark, after which no daemon reads all receipts.
  RetiredInodes(state / kRetiredFolder).forget_those_in_use();
  // A disk that is full can still tell outcomes, and its first new record makes the mark.
  ::unlink((state / kOriginalMark).c_str());
  std::ignore = mark_as_original(state);
  return {};
}

}  // namespace

Status check_restored_receipts(const fs::path& state, const std::function<void()>& note_progress) {
  if (!has_received(state)) return {};
  if (!is_marked_as_original(state)) return check_copy(state, note_progress);
  skip_receipt_times(state, {});
  return {};
}

}  // namespace weft
