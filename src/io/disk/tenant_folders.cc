#include "io/disk/tenant_folders.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include "io/clock.h"
#include "io/disk/access_list.h"
#include "io/disk/tenant_access.h"
#include "io/disk/whole_io.h"

namespace weft {
namespace {

namespace fs = std::filesystem;

// No tenant gets the last of the disk, so that the daemon can write its journals and the operator
// can still send.
constexpr int kReservedPart = 32;
constexpr uint64_t kLargestReserve = uint64_t{1} << 30;

// A tenant decides how many files it has, and others wait for the disk while they are counted.
constexpr int kRestAfterCounting = 20;  // Times as long as the count took.
constexpr std::chrono::seconds kMostFolderRestSaved(5);
constexpr std::chrono::milliseconds kLongestWaitForWalk(50);

// The ledger is counted again at this length, to forget the files that have arrived.
constexpr size_t kUsualMostArriving = 4096;

// However little is left of the reserve.
constexpr int kLeastRecordsBeyondShare = 64;

// Two for its record, one for the note of its name, and its file's, which is later retired.
constexpr uint64_t kInodesOfTransfer = 4;
constexpr uint64_t kLargestReserveOfInodes = kLargestReserve / 4096;

uint64_t reserve_of(const fs::space_info& space) {
  return std::min<uint64_t>(space.capacity / kReservedPart, kLargestReserve);
}

// A tenant must be able to cancel the sends that a full disk has refused. So beyond its share, its
// records have a share of half of what is left of the reserve.
bool has_reserve_for_record(const fs::path& state, UserId tenant, int taken) {
  std::error_code error;
  const fs::space_info space = fs::space(state, error);
  return !error && is_within_share(tenant, taken * RecordCounts::kBytesAtFirst,
                                   std::min<uint64_t>(space.available, reserve_of(space)) / 2,
                                   RecordCounts::kBytesAtFirst);
}

// Small files use up a disk's inodes before its blocks. Some file systems report none.
bool has_inodes_for_transfer(const fs::path& state, UserId tenant, uint64_t record_bytes) {
  struct statvfs disk {};
  if (statvfs(state.c_str(), &disk) != 0 || disk.f_files == 0 || disk.f_ffree == 0) return true;
  const uint64_t reserve =
      std::min<uint64_t>(disk.f_files / kReservedPart, kLargestReserveOfInodes);
  return is_within_share(tenant, record_bytes / RecordCounts::kBytesAtFirst * kInodesOfTransfer,
                         disk.f_ffree - std::min<uint64_t>(disk.f_ffree, reserve),
                         kInodesOfTransfer);
}

Error too_many_records(UserId tenant) {
  return {ErrorCode::kStorage,
          fmt::format("with the records of its transfers, user {} would hold more of the disk than "
                      "it leaves free; those shrink within two days",
                      tenant)};
}

uint64_t bytes_missing(const struct stat& facts, uint64_t size) {
  return size - std::min<uint64_t>(size, facts.st_blocks * 512);
}

// What the tenant wrote itself, and the files that an older release saved without a second name.
uint64_t bytes_not_held_in(const fs::path& folder, const std::unordered_set<uint64_t>& held) {
  uint64_t bytes = 0;
  walk_tenants_folder(folder, [&](const fs::path&, const struct stat& facts) {
    if (S_ISREG(facts.st_mode) && facts.st_nlink > 1 && facts.st_uid == geteuid()) return;
    if (!held.contains(facts.st_ino)) bytes += facts.st_blocks * 512 + kBytesBesideFile;
  });
  return bytes;
}

}  // namespace

Status TenantFolders::assign(const std::string& file, UserId tenant, const std::string& folder,
                             uint64_t size) {
  struct stat facts {};
  if (lstat((state_ / file).c_str(), &facts) != 0) return disk_error("examine", file);
  const uint64_t missing = bytes_missing(facts, size);
  const UserId share = share_of(tenant);
  Ledger& ledger = ledgers_[share];
  // A file that is resumed has been admitted already, even if by an earlier daemon.
  if (held_.has(tenant, facts.st_ino, size)) {
    held_.resume(tenant, share, facts.st_ino, size, state_ / file);
  } else {
    ledger.arriving.erase(file);
    if (Status room = admit(tenant, ledger, folder, size, missing); !room) return room;
    if (Status added = held_.add(tenant, share, facts.st_ino, size, state_ / file); !added) {
      return added;
    }
    ledger.held_bytes += size + kBytesBesideFile;
    add_record(tenant, ledger);
  }
  if (static_cast<uint64_t>(facts.st_size) == size) {
    if (Status held = held_.note_whole(tenant, facts.st_ino, size, state_ / file); !held) {
      return held;
    }
  }
  ledger.tenants.insert(tenant);
  if (ledger.arriving.emplace(file, size).second) {
    ledger.promised_bytes += missing + kBytesBesideFile;
  }

  const Status given = give_folder_to_tenant(state_ / folder, links_of(tenant), tenant);
  return given ? let_tenant_read(state_ / file, tenant) : given;
}

// Its files are left out, or a tenant that has its share of those could cancel nothing.
Status TenantFolders::charge_record(UserId tenant, bool may_refuse) {
  Ledger& own = ledgers_[share_of(tenant)];
  own.tenants.insert(tenant);
  uint64_t bytes = 0;
  for (const UserId each : own.tenants) bytes += records_.bytes_of(each);
  const bool has_inodes = has_inodes_for_transfer(state_, tenant, bytes);
  const auto has_room = [&] {
    return is_within_share(tenant, bytes, unused_bytes(), RecordCounts::kBytesAtFirst);
  };
  if (!has_room()) {
    for (auto& [share, ledger] : ledgers_) count(ledger, "");
  }
  if (has_inodes && has_room()) {
    own.records_beyond_share = 0;
  } else if (own.records_beyond_share < kLeastRecordsBeyondShare ||
             (has_inodes && has_reserve_for_record(state_, tenant, own.records_beyond_share))) {
    ++own.records_beyond_share;
  } else if (may_refuse) {
    return too_many_records(tenant);
  }
  add_record(tenant, own);
  return {};
}

void TenantFolders::add_record(UserId tenant, Ledger& ledger) {
  records_.add(tenant);
  ledger.record_bytes += RecordCounts::kBytesAtFirst;
}

void TenantFolders::restore_access_lists(const std::string& parent) {
  for (const UserId tenant : held_.tenants()) {
    const fs::path folder = state_ / parent / std::to_string(tenant);
    if (access(folder.c_str(), F_OK) != 0 || has_access_list(folder)) continue;
    const Status given = give_folder_to_tenant(folder, links_of(tenant), tenant);
    if (!given) spdlog::error("event=tenant_locked_out error={:?}", given.error().message);
  }
}

fs::path TenantFolders::links_of(UserId tenant) const {
  return state_ / kHeldFolder / std::to_string(tenant);
}

UserId TenantFolders::share_of(UserId tenant) {
  if (!subordinate_ids_) {
    subordinate_ids_.emplace();
    for (const UserId each : held_.tenants()) {
      ledgers_[subordinate_ids_->share_of(each)].tenants.insert(each);
    }
  }
  subordinate_ids_->refresh(clock_now());
  const UserId share = subordinate_ids_->share_of(tenant);
  // Its folder may be older than HeldFiles.
  if (share == tenant) ledgers_[share].tenants.insert(tenant);
  return share;
}

Status TenantFolders::admit(UserId tenant, Ledger& own, const std::string& folder, uint64_t size,
                            uint64_t missing) {
  const auto has_room = [&] {
    const uint64_t unused = unused_bytes();
    return missing <= unused && is_within_share(tenant, own.bytes() + (size - missing), unused,
                                                missing + kBytesBesideFile);
  };
  own.take_walk({});
  if (!own.is_counted || own.arriving.size() >= kUsualMostArriving) count(own, folder);
  if (!own.is_walked) {
    own.walker.add([] { return true; });  // Another attempt, if the system had no thread to give.
    return Error{ErrorCode::kUnavailable,
                 fmt::format("it has yet to count the files in {}", (state_ / folder).string())};
  }
  if (!has_inodes_for_transfer(state_, tenant, own.record_bytes)) count(own, "");
  if (!has_inodes_for_transfer(state_, tenant, own.record_bytes)) {
    return Error{ErrorCode::kStorage,
                 fmt::format("user {} would hold more of the disk than it leaves free, in inodes; "
                             "free some in the file system of {}, or wait two days for the "
                             "records of its transfers to go",
                             tenant, state_.string())};
  }
  if (has_room()) return {};
  // Others' figures matter too: their files may have arrived long ago, and have been removed since.
  for (auto& [share, ledger] : ledgers_) count(ledger, &ledger == &own ? folder : "");
  if (has_room()) return {};
  if (own.record_bytes > own.held_bytes && own.record_bytes > size) return too_many_records(tenant);
  if (own.held_bytes + own.other_bytes == 0) {
    return Error{ErrorCode::kStorage,
                 fmt::format("with this file alone, user {} would hold more of the disk than it "
                             "leaves free; {} has only {} bytes for tenants",
                             tenant, state_.string(), unused_bytes())};
  }
  return Error{ErrorCode::kStorage,
               fmt::format("user {} would hold more of the disk than it leaves free; remove some "
                           "of its files from {}, or from where it has moved them",
                           tenant, (state_ / folder).string())};
}

uint64_t TenantFolders::unused_bytes() const {
  std::error_code error;
  const fs::space_info space = fs::space(state_, error);
  if (error) return 0;
  uint64_t taken = reserve_of(space);
  for (const auto& [user, ledger] : ledgers_) taken += ledger.promised_bytes;
  return space.available - std::min<uint64_t>(space.available, taken);
}

void TenantFolders::count(Ledger& ledger, const std::string& folder_to_walk) {
  const Clock::time_point start = Clock::now();
  if (start < ledger.next_count) return;
  count_promises(ledger);
  // Each further id has folders of its own, which stay when its files have gone.
  ledger.held_bytes = (std::max<size_t>(ledger.tenants.size(), 1) - 1) * kBytesBesideFile;
  ledger.record_bytes = 0;
  for (const UserId tenant : ledger.tenants) {
    ledger.held_bytes += held_.count(tenant);
    ledger.record_bytes += records_.bytes_of(tenant);
  }
  if (!folder_to_walk.empty()) walk_folders(ledger, (state_ / folder_to_walk).parent_path());
  ledger.next_count = std::max(ledger.next_count, start - kMostFolderRestSaved) +
                      kRestAfterCounting * (Clock::now() - start);
}

void TenantFolders::count_promises(Ledger& ledger) const {
  ledger.promised_bytes = 0;
  std::erase_if(ledger.arriving, [&](const auto& entry) {
    struct stat facts {};
    if (lstat((state_ / entry.first).c_str(), &facts) != 0) return true;
    ledger.promised_bytes += bytes_missing(facts, entry.second) + kBytesBesideFile;
    return false;
  });
}

// A walk that takes long serves a later file.
void TenantFolders::walk_folders(Ledger& ledger, const fs::path& parent) {
  ledger.is_counted = true;
  ledger.take_walk({});
  if (ledger.walk.valid()) return;
  const auto bytes = std::make_shared<std::promise<uint64_t>>();
  ledger.walk = bytes->get_future();
  std::unordered_set<uint64_t> held;
  for (const UserId tenant : ledger.tenants) held_.list_unlinked(tenant, held);
  ledger.walker.add([bytes, parent, tenants = ledger.tenants, held = std::move(held)] {
    uint64_t sum = 0;
    for (const UserId tenant : tenants) {
      sum += bytes_not_held_in(parent / std::to_string(tenant), held);
    }
    bytes->set_value(sum);
    return true;
  });
  ledger.take_walk(kLongestWaitForWalk);
}

void TenantFolders::Ledger::take_walk(Clock::duration patience) {
  if (walk.valid() && walk.wait_for(patience) == std::future_status::ready) {
    other_bytes = walk.get();
    is_walked = true;
  }
}

}  // namespace weft
