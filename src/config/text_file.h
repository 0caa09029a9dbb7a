#pragma once

#include <filesystem>
#include <string>

#include "core/base/result.h"

namespace weft {

// Reads a UTF-8 file that a person may have saved. The text has no byte order mark, and its lines
// end in "\n".
Result<std::string> read_text_file(const std::filesystem::path& path);

// Writes and syncs a file that only its owner can read.
Status write_private_file(const std::filesystem::path& path, const std::string& text);

// The same in one step, since a node may read it at any moment. It gets the owner of `model`: root
// may write it for nodes that run as another user.
Status replace_private_file(const std::filesystem::path& path, const std::string& text,
                            const std::filesystem::path& model);

}  // namespace weft
