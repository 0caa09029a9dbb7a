#include "lab/soak/elastic/history.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "client_protocol/group_key.h"
#include "core/membership/succession.h"

namespace weft::soak {
namespace {

// Written again from the promise, since the product's own rule is under test.
template <typename Predicate>
bool is_majority(const std::vector<RankName>& hosts, Predicate counts) {
  const auto twice = 2 * std::ranges::count_if(hosts, counts);
  return twice > std::ssize(hosts) || (twice == std::ssize(hosts) && counts(hosts.front()));
}

}  // namespace

float input_of(RankName rank, uint64_t step, size_t index) {
  return static_cast<float>(1 + Random(mix(rank + step, index)).unit());
}

void History::report(std::string promise, std::string what) {
  if (!violation_) violation_ = {std::move(promise), std::move(what)};
}

void History::note_founder(const clients::GroupKey& group, size_t size, int rank, RankName name) {
  founders_[group].resize(size);
  founders_[group][rank] = name;
}

std::vector<RankName> History::names_in(const clients::Membership& group) const {
  std::vector<RankName> names = group.roll();
  for (RankName& name : names) name |= 1;
  if (!names.empty()) return names;
  if (founders_.contains(group.key)) return founders_.at(group.key);
  const KnownGroup& parent = groups_.at(parents_.at(group.key));
  const membership::Successor decided =
      membership::VoteRecord(group.record.voter.votes, group.roster)
          .parents()
          .value_or(membership::SavedVote())
          .vote.accepted.successor;
  for (int rank = 0; rank < parent.roster.ranks(); ++rank) {
    if (keeps_rank(decided, parent.roster, rank)) names.push_back(parent.ranks[rank]);
  }
  for (const membership::Newcomer& each : decided.newcomers) names.push_back(each.incarnation | 1);
  return names;
}

void History::note_decision(const membership::Piece& decided, HostId sender) {
  if (decisions_.emplace(decided.heading.group, decided.digest).first->second != decided.digest) {
    report("one successor", fmt::format("host{} tells of a second decision", sender));
  }
}

void History::note_group(const clients::Membership& group) {
  KnownGroup seen{.ranks = names_in(group), .roster = group.roster};
  if (seen.ranks.empty()) return;
  for (int member = 0; member < group.roster.members(); ++member) {
    seen.first_of_each_host.push_back(seen.ranks[group.roster.ranks_of(member).front()]);
  }
  if (groups_.emplace(group.key, seen).first->second.ranks != seen.ranks) {
    report("one successor", fmt::format("hosts {} are a second", fmt::join(group.hosts, ", ")));
  }
  parents_[clients::key_of_successor(group.key)] = group.key;
  const auto parent = parents_.find(group.key);
  const auto stays = [&](RankName rank) { return std::ranges::count(seen.ranks, rank) > 0; };
  if (parent != parents_.end() &&
      !is_majority(groups_.at(parent->second).first_of_each_host, stays)) {
    report("only a majority", fmt::format("hosts {} have gone on", fmt::join(group.hosts, ", ")));
  }
}

void History::note_step(const clients::GroupKey& job, uint64_t step, RankName rank,
                        const StepResult& result) {
  const auto [known, is_first] = steps_.try_emplace({job, step}, result);
  if (known->second != result) {
    report("one outcome", fmt::format("two ranks have different results of step {}", step));
  }
  const auto& [contributors, ranks_after, sum, root, copy] = result;
  if (contributors.empty()) {
    if (std::ranges::count(ranks_after, root) == 0) return;
    return report("one outcome", fmt::format("step {} has lost a root that is still there", step));
  }
  if (copy != root) report("right answers", fmt::format("step {} has had another root", step));
  if (std::ranges::count(contributors, rank) == 0) {
    report("one outcome", fmt::format("a rank's own tensor is not in its step {}", step));
  }
  for (size_t index = 0; is_first && index < sum.size(); ++index) {
    double exact = 0;
    for (const RankName each : contributors) exact += input_of(each, step, index);
    if (std::abs(sum[index] - exact) < 1e-5 * exact) continue;
    return report("right answers", fmt::format("element {} of step {} is {}, and not {}", index,
                                               step, sum[index], exact));
  }
}

bool History::has_absentee(const clients::Membership& group) const {
  return std::ranges::any_of(names_in(group),
                             [this](RankName rank) { return absentees_.contains(rank); });
}

bool History::is_sound(const clients::Membership& group) const {
  return std::ranges::none_of(names_in(group),
                              [&](RankName rank) { return unsound_.contains(rank); });
}

bool History::may_fail(const clients::Membership& group) {
  note_group(group);
  if (!groups_.contains(group.key)) return false;
  const auto& [ranks, hosts, roster] = groups_.at(group.key);
  std::set<RankName> lost = absentees_;  // Hosts go by the names of their first ranks.
  for (int rank = 0; rank < std::ssize(ranks); ++rank) {
    if (unsound_.contains(ranks[rank])) lost.insert(hosts[group.roster.member_of(rank)]);
  }
  return lost.contains(hosts[group.roster.member_of(group.rank)]) ||
         !is_majority(hosts, [&](RankName host) { return !lost.contains(host); });
}

}  // namespace weft::soak
