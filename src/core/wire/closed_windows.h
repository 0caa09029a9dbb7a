#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <utility>

#include "core/topology/node_id.h"

namespace weft {

// What is left of the replay windows that a receiver had no more room for, under one key: enough to
// refuse every packet that they had let in. It takes one entry for each start of a sender, however
// many sessions that goes through.
class ClosedWindows {
 public:
  void add(NodeId source, uint64_t session, uint32_t highest_counter);

  // No counter of this session up to the result may be let in.
  std::optional<uint32_t> highest_counter(NodeId source, uint64_t session) const;

  size_t entries() const { return by_last_session_.size(); }

 private:
  // Sessions that a sender has counted through. It has left all but the last for good.
  struct Series {
    uint64_t first_session = 0;
    uint32_t highest_counter = 0;  // Of the last.
  };

  std::map<std::pair<NodeId, uint64_t>, Series> by_last_session_;
};

}  // namespace weft
