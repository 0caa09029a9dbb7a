#include "io/disk/tenant_access.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include <set>

#include "io/descriptor.h"
#include "io/disk/access_list.h"
#include "io/disk/whole_io.h"

namespace weft {
namespace {

namespace fs = std::filesystem;
using Inodes = std::set<std::pair<dev_t, ino_t>>;

constexpr int kDeepestFolder = 128;  // No name goes deeper, and each level takes descriptors.

// The list is inherited by folders made inside, and names the daemon's user so that it can enter
// those that the tenant makes.
Status set_folders_lists(const fs::path& folder, UserId tenant) {
  const std::string list =
      fmt::format("u::rwx,u:{}:rwx,u:{}:rwx,g::---,m::rwx,o::---", geteuid(), tenant);
  const Status status = set_default_access_list(folder, list);
  return status ? set_access_list(folder, list) : status;
}

Result<Inodes> restore_files(const fs::path& links, UserId tenant) {
  Inodes delivered;
  std::error_code error;
  for (fs::directory_iterator link(links, error); !error && link != fs::end(link);
       link.increment(error)) {
    struct stat facts {};
    if (lstat(link->path().c_str(), &facts) != 0) continue;  // It has just been freed.
    if (!S_ISREG(facts.st_mode)) continue;  // Its file gets its list when it is resumed.
    if (const Status set = let_tenant_read(*link, tenant); !set) return set.error();
    delivered.emplace(facts.st_dev, facts.st_ino);
  }
  return delivered;
}

// A tenant can move in any folder that it may write, with others' private folders inside. So a
// subfolder is opened to it only if all that this holds is the tenant's already. Returns whether
// that is so of `folder`, which errors call `shown`.
Result<bool> restore_subfolders(const fs::path& folder, const fs::path& shown, UserId tenant,
                                const Inodes& delivered, int depth) {
  bool is_all_tenants = true;
  std::error_code error;
  for (fs::directory_iterator entry(folder, error); !error && entry != fs::end(entry);
       entry.increment(error)) {
    // By its descriptor, so that no link can take its place meanwhile.
    const Descriptor place(open(entry->path().c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
    const fs::path name = shown / entry->path().filename();
    struct stat facts {};
    if (!place.is_open() || fstat(place.get(), &facts) != 0) return disk_error("examine", name);
    if (facts.st_uid == tenant || delivered.contains({facts.st_dev, facts.st_ino})) continue;
    if (!S_ISDIR(facts.st_mode) || facts.st_uid != geteuid() || depth == kDeepestFolder) {
      is_all_tenants = false;
      continue;
    }
    const fs::path inner = fmt::format("/proc/self/fd/{}", place.get());
    Result<bool> is_tenants = restore_subfolders(inner, name, tenant, delivered, depth + 1);
    if (!is_tenants) return is_tenants;
    if (!*is_tenants) {
      return Error{
          ErrorCode::kStorage,
          fmt::format("{} has lost its access control list, and holds what may not be user {}'s. "
                      "The operator must set that user's lists again, with setfacl",
                      name.string(), tenant)};
    }
    if (const Status set = set_folders_lists(inner, tenant); !set) return set.error();
  }
  if (error) {
    return system_error("cannot list " + shown.string(), ErrorCode::kStorage, error.value());
  }
  return is_all_tenants;
}

bool is_gone_or_out_of_reach(int error) {
  return error == ENOENT || error == ENOTDIR || error == EACCES || error == ENAMETOOLONG ||
         error == ELOOP;
}

bool walk(const fs::path& folder, const VisitEntry& visit, int depth) {
  bool is_whole = true;
  std::error_code error;
  for (fs::directory_iterator entry(folder, error); !error && entry != fs::end(entry);
       entry.increment(error)) {
    struct stat facts {};
    if (lstat(entry->path().c_str(), &facts) != 0) {
      is_whole &= is_gone_or_out_of_reach(errno);
      continue;
    }
    visit(entry->path(), facts);
    if (S_ISDIR(facts.st_mode) && depth < kDeepestFolder) {
      is_whole &= walk(*entry, visit, depth + 1);
    }
  }
  return is_whole && (!error || is_gone_or_out_of_reach(error.value()));
}

}  // namespace

bool walk_tenants_folder(const fs::path& folder, const VisitEntry& visit) {
  return walk(folder, visit, 0);
}

Status let_tenant_read(const fs::path& file, UserId tenant) {
  return set_access_list(file, fmt::format("u::rw-,u:{}:r--,g::---,m::r--,o::---", tenant));
}

// The folder's own list comes last, so a repair that fails or is cut short begins again.
Status give_folder_to_tenant(const fs::path& folder, const fs::path& links, UserId tenant) {
  if (mkdir(folder.c_str(), 0700) == 0) return set_folders_lists(folder, tenant);
  if (errno != EEXIST) return disk_error("make", folder);
  if (!has_access_list(folder)) {
    const Result<Inodes> delivered = restore_files(links, tenant);
    if (!delivered) return delivered.error();
    const Result<bool> restored = restore_subfolders(folder, folder, tenant, *delivered, 0);
    if (!restored) return restored.error();
  }
  return set_folders_lists(folder, tenant);
}

}  // namespace weft
