#include "io/disk/tenant_folders.h"

#include <fmt/core.h>
#include <sys/acl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "io/disk/whole_io.h"

namespace weft {
namespace {

namespace fs = std::filesystem;

// A file also has journals, a note, and perhaps folders of its own.
constexpr uint64_t kBytesBesideFile = 16 << 10;

// A tenant decides how much is in its folder, and others wait for the disk while that is counted.
constexpr int kRestAfterCounting = 20;  // Times as long as the count took.
constexpr std::chrono::seconds kLongestCount(2);
constexpr int kDeepestCounted = 128;  // No name goes deeper, and each level takes a descriptor.

// The ledger is counted again at this length, to forget the files that have arrived.
constexpr size_t kUsualMostArriving = 4096;

Status set_access(const fs::path& path, acl_type_t type, const std::string& list) {
  acl_t parsed = acl_from_text(list.c_str());
  const bool is_set = parsed != nullptr && acl_set_file(path.c_str(), type, parsed) == 0;
  Status status = is_set ? Status() : disk_error("set an access control list on", path);
  acl_free(parsed);
  return status;
}

// The tenant may remove and rename what is there. The list is inherited by folders made inside it,
// and names the daemon's user so that it can enter those that the tenant makes.
Status make_folder(const fs::path& path, UserId tenant) {
  if (mkdir(path.c_str(), 0700) != 0 && errno != EEXIST) return disk_error("make", path);
  const std::string list =
      fmt::format("u::rwx,u:{}:rwx,u:{}:rwx,g::---,m::rwx,o::---", geteuid(), tenant);
  const Status status = set_access(path, ACL_TYPE_DEFAULT, list);
  return status ? set_access(path, ACL_TYPE_ACCESS, list) : status;
}

}  // namespace

Status TenantFolders::assign(const std::string& file, UserId tenant, const std::string& folder,
                             uint64_t size) {
  Ledger& ledger = ledgers_[tenant];
  if (const auto earlier = ledger.arriving.extract(file)) ledger.arriving_bytes -= earlier.mapped();
  const uint64_t cost = size + kBytesBesideFile;
  const bool is_due = ledger.next_count == Clock::time_point() ||
                      ledger.arriving.size() >= kUsualMostArriving || !has_room(tenant, cost);
  if (is_due && Clock::now() >= ledger.next_count) count(ledger, folder);
  if (!has_room(tenant, cost)) {
    return Error{ErrorCode::kStorage,
                 fmt::format("user {} would hold more of the disk than it leaves free; remove some "
                             "of its files from {}",
                             tenant, (state_ / folder).string())};
  }
  ledger.arriving[file] = cost;
  ledger.arriving_bytes += cost;

  if (Status made = make_folder(state_ / folder, tenant); !made) return made;
  return set_access(state_ / file, ACL_TYPE_ACCESS,
                    fmt::format("u::rw-,u:{}:r--,g::---,m::r--,o::---", tenant));
}

// Bytes that have arrived since the last count are taken off the free space twice, which errs on
// the safe side until the next.
bool TenantFolders::has_room(UserId tenant, uint64_t size) const {
  std::error_code error;
  uint64_t unused = fs::space(state_, error).available;
  for (const auto& [user, ledger] : ledgers_) unused -= std::min(unused, ledger.arriving_bytes);
  const Ledger& own = ledgers_.at(tenant);
  return !error && is_within_share(tenant, own.stored_bytes + own.arriving_bytes, unused, size);
}

void TenantFolders::count(Ledger& ledger, const std::string& folder) const {
  const Clock::time_point start = Clock::now();
  std::erase_if(ledger.arriving, [&](const auto& entry) {
    const bool has_left = access((state_ / entry.first).c_str(), F_OK) != 0;
    if (has_left) ledger.arriving_bytes -= entry.second;
    return has_left;
  });

  std::error_code error;
  uint64_t bytes = 0;
  fs::recursive_directory_iterator entry(state_ / folder,
                                         fs::directory_options::skip_permission_denied, error);
  for (; !error && entry != fs::end(entry) && Clock::now() < start + kLongestCount;
       entry.increment(error)) {
    if (entry.depth() >= kDeepestCounted) entry.disable_recursion_pending();
    struct stat facts {};
    if (lstat(entry->path().c_str(), &facts) == 0) bytes += facts.st_blocks * 512;
    bytes += kBytesBesideFile;
  }
  ledger.stored_bytes = bytes;
  ledger.next_count = Clock::now() + kRestAfterCounting * (Clock::now() - start);
}

}  // namespace weft
