#include "core/membership/succession.h"

#include <algorithm>
#include <set>
#include <utility>

#include "core/base/invalid.h"
#include "core/membership/terms.h"
#include "core/membership/vote_record.h"

namespace weft::membership {
namespace {

// Every rank sets memory aside for three lists of them.
constexpr int kMostNewcomers = 1024;

}  // namespace

size_t most_newcomers(const Roster& roster) {
  return std::min(roster.ranks(), kMostNewcomers);
}

int new_hosts_among(std::span<const Newcomer> newcomers, const Roster& roster) {
  std::set<HostId> hosts;
  for (const Newcomer& newcomer : newcomers) {
    if (roster.member_at(newcomer.host) == Roster::kNoMember) hosts.insert(newcomer.host);
  }
  return static_cast<int>(hosts.size());
}

Status check_newcomers(std::span<const Newcomer> newcomers, const Roster& roster,
                       const Shape& shape) {
  if (newcomers.empty()) return {};
  const int hosts = new_hosts_among(newcomers, roster);
  if (newcomers.size() > most_newcomers(roster) || hosts > roster.members()) {
    return invalid(
        "this group can take in {} ranks on {} new hosts at once, not {} on {}; let the rest join "
        "its successor",
        most_newcomers(roster), roster.members(), newcomers.size(), hosts);
  }
  std::set<Incarnation> seen;
  for (const Newcomer& newcomer : newcomers) {
    if (newcomer.incarnation == 0 || !seen.insert(newcomer.incarnation).second) {
      return invalid("a newcomer on host{} is blank, or is listed twice", newcomer.host);
    }
  }
  const Successor grown{.newcomers = {newcomers.begin(), newcomers.end()}};
  const Result<Roster> made = Roster::make(hosts_in(grown, roster), shape);
  return made ? Status() : made.error();
}

bool can_follow(const Successor& successor, const Roster& roster) {
  int last = -1;
  for (const auto& [member, ranks] : successor.trims) {
    if (member <= std::exchange(last, member) || member >= roster.members() ||
        !successor.keeps(member) || ranks == 0 || ranks >= roster.ranks_of(member).size()) {
      return false;
    }
  }
  return (successor.lost.empty() || successor.lost.back() < roster.members()) &&
         leaves_majority(successor.lost, roster.members()) &&
         (successor.newcomers.empty() || successor.trims.empty()) &&
         successor.newcomers.size() + successor.trims.size() <= most_newcomers(roster);
}

bool keeps_rank(const Successor& successor, const Roster& parent, int rank) {
  const int member = parent.member_of(rank);
  const auto trim = std::ranges::lower_bound(successor.trims, member, {}, &Trim::member);
  if (trim == successor.trims.end() || trim->member != member) return successor.keeps(member);
  return rank < parent.ranks_of(member)[trim->ranks_staying];
}

std::vector<HostId> hosts_in(const Successor& successor, const Roster& parent) {
  std::vector<HostId> hosts;
  for (int rank = 0; rank < parent.ranks(); ++rank) {
    if (keeps_rank(successor, parent, rank)) hosts.push_back(parent.host_of(rank));
  }
  for (const Newcomer& newcomer : successor.newcomers) hosts.push_back(newcomer.host);
  return hosts;
}

std::optional<int> rank_in(const Successor& successor, const Roster& parent, int rank) {
  if (!keeps_rank(successor, parent, rank)) return std::nullopt;
  int before = 0;
  for (int other = 0; other < rank; ++other) {
    before += int{keeps_rank(successor, parent, other)};
  }
  return before;
}

Status inherit(const Roster& parent, const LocalRank& rank, const Roster& successor,
               const LocalRank& heir) {
  const VoteRecord old_record(rank.votes, parent);
  const std::optional<SavedVote> saved = old_record.load();
  if (!saved || !saved->vote.decided) return invalid("the group has not chosen a successor");
  const Successor& decision = saved->vote.accepted.successor;
  std::vector<Incarnation> roll;
  for (int old = 0; old < parent.ranks(); ++old) {
    if (keeps_rank(decision, parent, old)) {
      roll.push_back(incarnation_known_to(rank.record, parent, old));
    }
  }
  for (const Newcomer& newcomer : decision.newcomers) roll.push_back(newcomer.incarnation);
  if (std::ssize(roll) != successor.ranks() || parent.members() > 2 * successor.members()) {
    return invalid("the group has chosen another successor");
  }
  VoteRecord record(heir.votes, successor);
  record.keep_parents(*saved);
  record.keep_generation(old_record.generation(saved->heading.group) + 1);
  copy_roll(successor, heir.record, roll);
  return {};
}

}  // namespace weft::membership
