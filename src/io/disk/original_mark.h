#pragma once

#include <filesystem>
#include <string>

#include "core/base/result.h"

// A file beside a receiver's records that holds its own inode and time of birth, which no copy of
// it has. So it says that those records were written here, or have been checked. These calls block.
namespace weft {

inline constexpr char kOriginalMark[] = "transfers/not-a-copy";

// The inode and time of birth of an open file or folder.
std::string identity_of(int file);

bool is_marked_as_original(const std::filesystem::path& state);

// A mark that is there stays, even one that came with a copy.
Status mark_as_original(const std::filesystem::path& state);

}  // namespace weft
