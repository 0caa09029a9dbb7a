#include "core/collective/roster.h"

#include <fmt/format.h>

#include <algorithm>

#include "core/base/random.h"

namespace weft {

Result<Roster> Roster::make(std::span<const HostId> host_of_rank, const Shape& shape,
                            Duration round_trip) {
  if (host_of_rank.empty() || host_of_rank.size() > kMostRanks) {
    return Error{ErrorCode::kInvalid, fmt::format("a group needs from 1 to {} ranks, not {}",
                                                  kMostRanks, host_of_rank.size())};
  }

  Roster roster;
  roster.round_trip_ = round_trip;
  for (const HostId host : host_of_rank) {
    const int rank = roster.ranks();
    if (host >= shape.hosts()) {
      return Error{ErrorCode::kInvalid,
                   fmt::format("rank {} is on host{}, but this fabric has only host0 to host{}",
                               rank, host, shape.hosts() - 1)};
    }
    const auto [entry, is_new] = roster.member_at_host_.emplace(host, roster.members());
    if (is_new) {
      roster.hosts_.push_back(host);
      roster.ranks_of_member_.emplace_back();
    }
    std::vector<int>& neighbours = roster.ranks_of_member_[entry->second];
    if (neighbours.size() == kMostRanksPerHost) {
      return Error{ErrorCode::kInvalid,
                   fmt::format("host{} has more than {} ranks of one group; use more hosts", host,
                               kMostRanksPerHost)};
    }
    neighbours.push_back(rank);
    roster.member_of_rank_.push_back(entry->second);
    roster.hash_ = mix(roster.hash_, host);
  }

  int last_leaf = -1;
  for (const auto& [host, member] : roster.member_at_host_) {
    if (shape.rack_of(host) != last_leaf) roster.by_leaf_.emplace_back();
    last_leaf = shape.rack_of(host);
    roster.by_leaf_.back().push_back(member);
    roster.hash_of_leaves_ = mix(roster.hash_of_leaves_, roster.by_leaf_.size());
  }
  return roster;
}

int Roster::member_at(HostId host) const {
  const auto found = member_at_host_.find(host);
  return found == member_at_host_.end() ? kNoMember : found->second;
}

int Roster::local_index_of(int rank) const {
  const std::span<const int> neighbours = ranks_of(member_of(rank));
  return static_cast<int>(std::ranges::lower_bound(neighbours, rank) - neighbours.begin());
}

}  // namespace weft
