#pragma once

#include <functional>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "core/base/result.h"
#include "core/control/call_round.h"
#include "core/topology/shape.h"

// What `weft explain` shows: docs/explain.md has the form of the answer.

namespace weft {

struct ExplainRequest {
  // More would make an answer longer than a command reads.
  static constexpr size_t kMostTimelineHosts = 2048;

  std::string job;   // If empty, all jobs, those without a name too.
  std::string call;  // In place of the slowest. See CallKey::name().
  size_t slowest = 5;
  size_t timeline_hosts = 0;  // At most so many are in a timeline of the first call.

  Status check() const;
};

// Puts a question to these hosts, or to all if there are none, and waits for their answers.
using AskHosts = std::function<Result<CallReports>(const pb::CallQuery&, std::vector<NodeId>)>;

Result<nlohmann::json> explain_calls(const ExplainRequest& request, const Shape& shape,
                                     const AskHosts& ask);

}  // namespace weft
