#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <functional>

#include "core/base/result.h"
#include "core/base/users.h"

// The access control lists by which a tenant reaches what it has been sent.
namespace weft {

Status let_tenant_read(const std::filesystem::path& file, UserId tenant);

// Makes the tenant's folder, in which it may remove and rename. If that has lost its list, as by a
// restore with plain `tar`, the files and subfolders get theirs again too. `links` is the folder of
// the tenant's HeldFiles. Fails if a subfolder cannot be shown to be the tenant's.
Status give_folder_to_tenant(const std::filesystem::path& folder,
                             const std::filesystem::path& links, UserId tenant);

// The tenant decides how long this takes. It passes over what has gone meanwhile, or is out of the
// daemon's reach, and returns false if anything else could not be read.
using VisitEntry = std::function<void(const std::filesystem::path&, const struct stat&)>;
bool walk_tenants_folder(const std::filesystem::path& folder, const VisitEntry& visit);

}  // namespace weft
