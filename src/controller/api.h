#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "core/base/result.h"

// What the two ends of the operators' HTTP API agree on.

namespace weft {

// In place of the release or the keys of a node that does not answer.
inline constexpr const char* kUnknown = "unknown";

// The leaves, in their order, whose cables' loads a status is to have.
struct LeafRange {
  size_t first = 0;
  size_t count = 0;
};

// Descriptions and errors come from applications, and need not be valid UTF-8.
inline std::string to_text(const nlohmann::json& value, int indent = -1) {
  return value.dump(indent, ' ', false, nlohmann::json::error_handler_t::replace);
}

inline constexpr std::pair<ErrorCode, int> kHttpStatuses[] = {
    {ErrorCode::kInvalid, 400},  {ErrorCode::kRefused, 409},     {ErrorCode::kStorage, 500},
    {ErrorCode::kPeerLost, 502}, {ErrorCode::kUnavailable, 503}, {ErrorCode::kTimedOut, 504}};

}  // namespace weft
