#include "io/subordinate_ids.h"

#include <algorithm>
#include <fstream>
#include <sstream>
#include <string>
#include <utility>

namespace weft {

UserId SubordinateIds::share_of(UserId id) const {
  auto range = ranges_.upper_bound(id);
  if (id == kOperator || range == ranges_.begin()) return id;
  return id < (--range)->second.end ? range->second.share : id;
}

void SubordinateIds::refresh(Instant now) {
  if (reading_.valid() && reading_.wait_for(0s) == std::future_status::ready) {
    ranges_ = reading_.get();
  }
  if (reading_.valid() || now < next_reading_) return;
  next_reading_ = now + 1s;
  const auto ranges = std::make_shared<std::promise<Ranges>>();
  reading_ = ranges->get_future();
  reader_.add([ranges] {
    ranges->set_value(read());
    return true;
  });
}

SubordinateIds::Ranges SubordinateIds::read() {
  Ranges ranges;
  std::map<std::string, UserId> shares;
  std::ifstream file("/etc/subuid");
  for (std::string line; std::getline(file, line);) {
    std::istringstream fields(line);
    std::string owner;
    UserId first = 0;
    UserId count = 0;
    char colon = 0;
    if (!std::getline(fields, owner, ':') || owner.starts_with('#') ||
        !(fields >> first >> colon >> count)) {
      continue;
    }
    // No tenant may have the operator's share, which has no bounds.
    const UserId share = shares.try_emplace(owner, std::max(first, kOperator + 1)).first->second;
    Range& range = ranges[first];
    if (uint64_t{first} + count > range.end) range = {uint64_t{first} + count, share};
  }
  // A range inside another would hide the rest of that one.
  uint64_t covered = 0;
  std::erase_if(ranges, [&](const auto& entry) {
    return std::exchange(covered, std::max(covered, entry.second.end)) >= entry.second.end;
  });
  return ranges;
}

}  // namespace weft
