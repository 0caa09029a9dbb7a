#pragma once

#include <dirent.h>
#include <fcntl.h>

#include <array>
#include <charconv>
#include <cstring>

#include "io/descriptor.h"

namespace weft::clients {

// Calls `visit` with the number of each descriptor in this thread's table, and returns whether that
// could be listed to its end. A side process must not allocate, as readdir() would.
template <typename Visit>
bool visit_descriptors(const Visit& visit) {
  const Descriptor table(open("/proc/thread-self/fd", O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  std::array<dirent64, 16> entries{};
  char* const bytes = reinterpret_cast<char*>(entries.data());
  ssize_t length = 0;
  // The last entry is spare, so that a whole one lies behind each record's start.
  while ((length = getdents64(table.get(), bytes, sizeof(entries) - sizeof(dirent64))) > 0) {
    for (ssize_t at = 0; at < length;) {
      const auto* const entry = reinterpret_cast<const dirent64*>(bytes + at);
      at += entry->d_reclen;
      int number = table.get();
      std::from_chars(entry->d_name, entry->d_name + std::strlen(entry->d_name), number);
      if (number != table.get()) visit(number);
    }
  }
  return length == 0;
}

}  // namespace weft::clients
