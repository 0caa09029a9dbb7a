#pragma once

#include <cstdint>
#include <string>

namespace weft {

namespace pb {
class PlanPage;
}  // namespace pb

// A serialized plan, or as much of one as has arrived. Pages add up over any number of attempts and
// senders, and the digest says when none is missing.
struct PlanBytes {
  uint64_t digest = 0;
  std::string bytes;

  void add(const pb::PlanPage& page);
};

}  // namespace weft
