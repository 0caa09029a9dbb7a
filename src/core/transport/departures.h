#pragma once

#include <compare>
#include <optional>
#include <set>

#include "core/base/ring.h"
#include "core/transport/request.h"

namespace weft {

struct GroupRank {
  GroupId group = 0;
  int rank = 0;

  auto operator<=>(const GroupRank&) const = default;
};

// Ranks that have left their groups, or died, and so will start nothing more. When it is full the
// oldest is forgotten, which leaves whoever waits for that rank to time out.
class Departures {
 public:
  static constexpr size_t kMost = 8192;

  void record(const GroupRank& departed) {
    if (!ranks_.insert(departed).second) return;
    by_age_.push(departed);
    if (by_age_.size() > kMost) ranks_.erase(by_age_.pop());
  }

  bool contains(const GroupRank& rank) const { return ranks_.contains(rank); }

  // One of them that has a part in this operation.
  std::optional<int> find_needed_by(const OperationId& id) const {
    if (id.sequence >= kFirstSendSequence) {
      for (const int rank : {sending_rank(id.sequence), receiving_rank(id.sequence)}) {
        if (contains({id.group, rank})) return rank;
      }
      return std::nullopt;
    }
    const auto first = ranks_.lower_bound({id.group, 0});
    if (first == ranks_.end() || first->group != id.group) return std::nullopt;
    return first->rank;
  }

 private:
  std::set<GroupRank> ranks_;
  Ring<GroupRank> by_age_;
};

}  // namespace weft
