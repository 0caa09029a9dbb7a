#include "daemon/clients/subordinate_ids.h"

#include <fstream>
#include <sstream>

namespace weft::clients {

std::string SubordinateIds::owner_of(UserId id, Instant now) {
  if (reading_.valid() && reading_.wait_for(0s) == std::future_status::ready) {
    ranges_ = reading_.get();
  }
  if (!reading_.valid() && now >= next_reading_) {
    next_reading_ = now + 1s;
    const auto ranges = std::make_shared<std::promise<std::vector<Range>>>();
    reading_ = ranges->get_future();
    reader_.add([ranges] {
      ranges->set_value(read());
      return true;
    });
  }
  for (const Range& range : ranges_) {
    if (id >= range.first && id - range.first < range.count) return range.owner;
  }
  return "";
}

std::vector<SubordinateIds::Range> SubordinateIds::read() {
  std::vector<Range> ranges;
  std::ifstream file("/etc/subuid");
  for (std::string line; std::getline(file, line);) {
    std::istringstream fields(line);
    Range range;
    char colon = 0;
    if (std::getline(fields, range.owner, ':') && !range.owner.starts_with('#') &&
        fields >> range.first >> colon >> range.count) {
      ranges.push_back(std::move(range));
    }
  }
  return ranges;
}

}  // namespace weft::clients
