#pragma once

#include <future>
#include <map>

#include "core/base/time.h"
#include "core/base/users.h"
#include "io/disk/thread_pool.h"

namespace weft {

// The ranges of user ids that /etc/subuid gives to users for their rootless containers. All the ids
// of one owner have one share of whatever tenants divide.
class SubordinateIds {
 public:
  SubordinateIds() : ranges_(read()) {}  // It blocks.

  // The first id that the owner of this one was given, or `id` itself if it is in no range.
  UserId share_of(UserId id) const;

  // This does not wait for the disk: it has the file read again, for a later call.
  void refresh(Instant now);

 private:
  struct Range {
    uint64_t end = 0;
    UserId share = kOperator;
  };
  using Ranges = std::map<uint64_t, Range>;  // By their first ids.

  static Ranges read();

  Ranges ranges_;
  std::future<Ranges> reading_;
  Instant next_reading_{};
  ThreadPool reader_{1};
};

}  // namespace weft
