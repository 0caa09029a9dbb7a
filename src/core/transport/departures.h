#pragma once

#include <compare>
#include <limits>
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

// Ranks that have left their groups, or died, and so will start nothing more. It has the latest,
// and those that it has been told to keep. Whoever waits for a rank that it has forgotten times
// out.
class Departures {
 public:
  static constexpr size_t kMost = 8192;

  void record(const GroupRank& departed) {
    if (!latest_.insert(departed).second) return;
    by_age_.push(departed);
    if (by_age_.size() > kMost) latest_.erase(by_age_.pop());
  }

  // The caller bounds these.
  void keep(const GroupRank& departed) { kept_.insert(departed); }
  void stop_keeping(GroupId group) {
    kept_.erase(kept_.lower_bound({group, 0}),
                kept_.upper_bound({group, std::numeric_limits<int>::max()}));
  }

  bool contains(const GroupRank& rank) const {
    return latest_.contains(rank) || kept_.contains(rank);
  }

  // One of them that has a part in this operation.
  std::optional<int> find_needed_by(const OperationId& id) const {
    if (id.sequence >= kFirstSendSequence) {
      for (const int rank : {sending_rank(id.sequence), receiving_rank(id.sequence)}) {
        if (contains({id.group, rank})) return rank;
      }
      return std::nullopt;
    }
    for (const std::set<GroupRank>* ranks : {&latest_, &kept_}) {
      const auto first = ranks->lower_bound({id.group, 0});
      if (first != ranks->end() && first->group == id.group) return first->rank;
    }
    return std::nullopt;
  }

 private:
  std::set<GroupRank> latest_;
  Ring<GroupRank> by_age_;
  std::set<GroupRank> kept_;
};

}  // namespace weft
