#pragma once

#include <optional>
#include <span>
#include <vector>

#include "core/membership/call.h"

// How a decision turns a group into its successor. Those who stay keep their order and their
// incarnations, and the newcomers follow them.
namespace weft::membership {

// How many ranks may join in one vote.
size_t most_newcomers(const Roster& roster);
int new_hosts_among(std::span<const Newcomer> newcomers, const Roster& roster);
Status check_newcomers(std::span<const Newcomer> newcomers, const Roster& roster,
                       const Shape& shape);

// Whether a vote of this group could have chosen it.
bool can_follow(const Successor& successor, const Roster& roster);

bool keeps_rank(const Successor& successor, const Roster& parent, int rank);

// By the successor's ranks.
std::vector<HostId> hosts_in(const Successor& successor, const Roster& parent);

// Empty if that rank of the parent is lost.
std::optional<int> rank_in(const Successor& successor, const Roster& parent, int rank);

// Gives a rank that stays the successor's roll and the parent's decision, before it is attached to
// the successor. It can then vote there even if that group fails before its roll call has ended.
// `heir` is all zeros. Fails if `rank` holds no decision that leads to `successor`.
Status inherit(const Roster& parent, const LocalRank& rank, const Roster& successor,
               const LocalRank& heir);

}  // namespace weft::membership
