#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <initializer_list>
#include <span>
#include <string>

#include "core/base/result.h"

namespace weft {

// "cannot `verb` `name`: ...", for the system call that has just failed.
Error disk_error(const char* verb, const std::string& name);

// All of the bytes, or an error that quotes `name`.
Status read_whole(int file, const std::string& name, uint64_t offset, std::span<std::byte> bytes);
Status write_whole(int file, const std::string& name, uint64_t offset,
                   std::span<const std::byte> bytes);

// Puts a new file with these parts under the name, unsynced, or else leaves the old one.
void replace_file(const std::filesystem::path& path,
                  std::initializer_list<std::span<const std::byte>> parts);

}  // namespace weft
