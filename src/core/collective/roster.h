#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "core/base/result.h"
#include "core/base/time.h"
#include "core/topology/shape.h"

namespace weft {

// Where the ranks of a group live. Made once for a group and shared by all its plans.
//
// A host that has ranks is a member. Members are numbered in the order of their lowest ranks, and a
// member's own ranks are numbered from 0 in rising order: that number is Place::rank.
class Roster {
 public:
  static constexpr int kMostRanks = 1 << 20;
  static constexpr int kMostRanksPerHost = 1024;
  static constexpr int kNoMember = -1;

  static Result<Roster> make(std::span<const HostId> host_of_rank, const Shape& shape,
                             Duration round_trip = 0s);

  int ranks() const { return static_cast<int>(member_of_rank_.size()); }
  int members() const { return static_cast<int>(hosts_.size()); }

  // By member. This is Request::hosts for a collective.
  const std::vector<HostId>& hosts() const { return hosts_; }

  int member_at(HostId host) const;  // Or kNoMember.
  int member_of(int rank) const { return member_of_rank_[rank]; }
  HostId host_of(int rank) const { return hosts_[member_of(rank)]; }
  std::span<const int> ranks_of(int member) const { return ranks_of_member_[member]; }
  int local_index_of(int rank) const;

  // The members on each leaf that has any, in the order of leaves and then of hosts.
  const std::vector<std::vector<int>>& by_leaf() const { return by_leaf_; }

  // As one host had measured it when the group formed, or 0 to go by the settings. Like
  // Settings::base_round_trip(), and the same for all ranks and for the group's whole life.
  Duration round_trip() const { return round_trip_; }

  // Differs if any rank lives elsewhere.
  uint64_t hash() const { return hash_; }

  // Differs if by_leaf() does, which rests on the shape in this host's settings.
  uint64_t hash_of_leaves() const { return hash_of_leaves_; }

 private:
  Roster() = default;

  std::vector<HostId> hosts_;
  std::vector<int> member_of_rank_;
  std::map<HostId, int> member_at_host_;
  std::vector<std::vector<int>> ranks_of_member_;
  std::vector<std::vector<int>> by_leaf_;
  uint64_t hash_ = 0;
  uint64_t hash_of_leaves_ = 0;
  Duration round_trip_{};
};

}  // namespace weft
