#pragma once

#include <string>
#include <vector>

#include "core/base/disk.h"

namespace weft {

// Reads a file of fixed-size entries, torn ones too. A missing file has none. For a job on the
// disk.
template <typename Entry>
Result<std::vector<Entry>> read_all_entries(Directory& directory, const std::string& path) {
  const Result<std::optional<FileFacts>> facts = directory.look_up(path);
  if (!facts) return facts.error();
  if (!*facts) return std::vector<Entry>();
  const Result<std::unique_ptr<File>> file = directory.open_to_read(path);
  if (!file) return file.error();
  std::vector<Entry> entries((*facts)->size / sizeof(Entry));
  const Status read = (*file)->read(0, std::as_writable_bytes(std::span(entries)));
  if (!read) return read.error();
  return entries;
}

// The same, without those whose `checksum` is not their `expected_checksum()`.
template <typename Entry>
Result<std::vector<Entry>> read_entries(Directory& directory, const std::string& path) {
  Result<std::vector<Entry>> entries = read_all_entries<Entry>(directory, path);
  if (!entries) return entries;
  std::erase_if(*entries,
                [](const Entry& entry) { return entry.checksum != entry.expected_checksum(); });
  return entries;
}

}  // namespace weft
