#include "daemon/restored_archive.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <algorithm>
#include <map>

#include "core/files/archive.h"
#include "daemon/finish_task.h"
#include "io/disk/tenant_access.h"

namespace weft {
namespace {

namespace fs = std::filesystem;
using SuspectsByName = std::multimap<uint64_t, DatedReceipt>;  // By the hashes of their names.

// The folder's time is moved past each receipt that enters the archive, and tools read that time
// before anything inside. A copy that keeps no times has a later one, which accuses nothing.
CalendarTime whole_until(const fs::path& folder, CalendarTime begun_after) {
  struct stat facts {};
  if (::stat(folder.c_str(), &facts) != 0) return begun_after;
  return std::min(begun_after,
                  CalendarTime(facts.st_mtim.tv_sec * 1s + facts.st_mtim.tv_nsec * 1ns));
}

void clear_if_delivered(Disk& disk, const std::string& full_name, uint64_t size,
                        SuspectsByName& suspects) {
  auto [suspect, end] = suspects.equal_range(hash_of_name(full_name));
  // A tenant can make a sparse file of any size, which would take hours to hash.
  if (std::none_of(suspect, end, [size](const auto& each) { return each.second.size == size; })) {
    return;
  }
  const Result<std::unique_ptr<File>> file =
      finish(disk.run(clock_now(), [path = received_path(full_name)](Directory& directory) {
        return directory.open_to_read(path);
      }));
  const Result<Digest> digest = file ? finish((*file)->digest(clock_now())) : file.error();
  if (!digest) return;
  files::Manifest found;
  found.set_name(full_name);
  found.set_size(size);
  found.set_digest_low(digest->low);
  found.set_digest_high(digest->high);
  while (suspect != end) {
    const bool is_there = suspect->second.manifest_hash == hash_of(found);
    suspect = is_there ? suspects.erase(suspect) : std::next(suspect);
  }
}

}  // namespace

Status check_restored_archive(Disk& disk, const fs::path& state, CalendarTime begun_after) {
  const auto is_late =
      [operators = whole_until(state / kReceivedFolder, begun_after),
       tenants = whole_until(state / kTenantsFolder, begun_after)](const DatedReceipt& receipt) {
        return receipt.saved_at > (receipt.is_tenants ? tenants : operators);
      };
  const Result<std::vector<DatedReceipt>> late =
      finish(disk.run(clock_now(), [is_late](Directory& directory) {
        return find_dated_receipts(directory, is_late);
      }));
  if (!late) return late.error();
  if (late->empty()) return {};

  SuspectsByName suspects;
  for (const DatedReceipt& receipt : *late) suspects.emplace(receipt.name_hash, receipt);
  for (const auto& [top, prefix] : {std::pair(kReceivedFolder, ""), {kTenantsFolder, "/"}}) {
    const fs::path folder = state / top;
    const std::string start = prefix;  // Of a full name.
    walk_tenants_folder(folder, [&](const fs::path& path, const struct stat& facts) {
      if (!S_ISREG(facts.st_mode)) return;
      const std::string name = path.lexically_relative(folder);
      clear_if_delivered(disk, start + name, facts.st_size, suspects);
    });
  }
  if (suspects.empty()) return {};
  spdlog::warn("event=file_not_in_backup archived={}", suspects.size());
  for (const auto& suspect : suspects) {
    const auto doubt = [receipt = suspect.second](Directory& directory) {
      return doubt_in_archive(directory, receipt);
    };
    if (Status put = finish(disk.run(clock_now(), doubt)); !put) return put;
  }
  return finish(disk.sync(clock_now()));
}

}  // namespace weft
