#pragma once

#include <string>
#include <vector>

#include "core/transport/request.h"

namespace weft {

// A host reports no more than this many: those that have been idle longest.
inline constexpr int kMostOperationsReported = 6;

// An operation that some of a host's ranks have entered, and others not yet.
struct Gathering {
  OperationId id;
  std::string description;
  Duration since_progress{};
  std::vector<int> waiting_for;  // Ranks.
};

// The core knows hosts but not ranks. The daemon supplies this, so that reports to operators can
// name ranks as well.
class RankDirectory {
 public:
  virtual ~RankDirectory() = default;

  virtual std::vector<Gathering> gatherings(Instant now) const = 0;

  // Empty for an unknown group.
  virtual std::vector<int> ranks_on(GroupId group, HostId host) const = 0;
  virtual std::string job_of(GroupId group) const = 0;
};

}  // namespace weft
