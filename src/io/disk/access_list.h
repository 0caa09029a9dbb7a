#pragma once

#include <filesystem>
#include <string>

#include "core/base/result.h"

namespace weft {

// Lists are written as for setfacl, such as "u::rw-,u:1000:r--,g::---,m::r--,o::---".
Status set_access_list(const std::filesystem::path& path, const std::string& list);

// The list that whatever is made inside a folder begins with.
Status set_default_access_list(const std::filesystem::path& folder, const std::string& list);

// Whether it has entries beyond those of its mode.
bool has_access_list(const std::filesystem::path& path);

}  // namespace weft
