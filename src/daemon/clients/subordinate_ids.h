#pragma once

#include <future>
#include <string>
#include <vector>

#include "core/base/time.h"
#include "core/base/users.h"
#include "io/disk/thread_pool.h"

namespace weft::clients {

// The ranges of user ids that /etc/subuid gives to users for their rootless containers.
class SubordinateIds {
 public:
  SubordinateIds() : ranges_(read()) {}  // It blocks.

  // The owner's name or number, as the file has it. Empty for an id that is in no range. This does
  // not wait for the disk: it has the file read again, for the next call.
  std::string owner_of(UserId id, Instant now);

 private:
  struct Range {
    std::string owner;
    uint64_t first = 0;
    uint64_t count = 0;
  };

  static std::vector<Range> read();

  std::vector<Range> ranges_;
  std::future<std::vector<Range>> reading_;
  Instant next_reading_{};
  ThreadPool reader_{1};
};

}  // namespace weft::clients
