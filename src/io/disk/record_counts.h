#pragma once

#include <cstdint>
#include <filesystem>
#include <map>

#include "core/base/users.h"

namespace weft {

// How much of the disk the records of each tenant's transfers take, which stay when its files have
// gone. A transfer has three small files for a day or two, and then an entry in the archive.
//
// A count is the length of a file without blocks, one for each tenant and day, so that it can be
// kept on a full disk. None is synced: a power cut forgets only the last few transfers.
class RecordCounts {
 public:
  explicit RecordCounts(std::filesystem::path folder) : folder_(std::move(folder)) {}

  void add(UserId tenant);
  uint64_t bytes_of(UserId tenant);

  static constexpr uint64_t kBytesAtFirst = 3 * 4096;

 private:
  using ByDay = std::map<int64_t, uint64_t>;
  ByDay& counts_of(UserId tenant);

  std::filesystem::path folder_;
  std::map<UserId, ByDay> counts_;
};

}  // namespace weft
