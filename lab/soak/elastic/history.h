#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "client/membership.h"
#include "core/membership/encoding.h"
#include "lab/soak/checker.h"

namespace weft::soak {

// A rank, in whichever group: its incarnation, without the bit that rolls do not keep.
using RankName = uint64_t;

// From 1 to 2, so that sums are inexact, yet show every rank that is missing.
float input_of(RankName rank, uint64_t step, size_t index);

// All that a step tells a rank.
struct StepResult {
  std::vector<RankName> contributors;  // None if its root was lost.
  std::vector<RankName> ranks_after;   // Only from the library's steps.
  std::vector<float> sum;
  RankName root = 0;  // If it has a broadcast.
  RankName copy = 0;  // What that has brought.

  bool operator==(const StepResult&) const = default;
};

// Sees what the ranks of elastic jobs are told and what their hosts decide, and holds that to the
// promises.
class History {
 public:
  const std::optional<Violation>& violation() const { return violation_; }
  void report(std::string promise, std::string what);

  // It has died or left, or has had an outage for which it may be left out.
  void excuse(RankName rank) { unsound_.insert(rank); }

  // It will never accept its invitation. So a host that has no older rank takes part in no vote.
  void note_absentee(RankName rank) { absentees_.insert(rank); }

  // Ranks that have yet to meet do not know one another, but the checker must.
  void note_founder(const clients::GroupKey& group, size_t size, int rank, RankName name);
  std::vector<RankName> names_in(const clients::Membership& group) const;

  void note_decision(const membership::Piece& decided, HostId sender);
  void note_group(const clients::Membership& group);
  void note_step(const clients::GroupKey& job, uint64_t step, RankName rank,
                 const StepResult& result);

  // Whether this rank's host is unsound, or the sound ones are no majority.
  bool may_fail(const clients::Membership& group);

  bool is_sound(const clients::Membership& group) const;  // All its ranks are.

  // Nobody can tell such a rank from one that is late, so the group must wait for it.
  bool has_absentee(const clients::Membership& group) const;

 private:
  struct KnownGroup {
    std::vector<RankName> ranks;
    std::vector<RankName> first_of_each_host;
    Roster roster;
  };

  std::optional<Violation> violation_;
  std::set<RankName> unsound_;
  std::set<RankName> absentees_;
  std::map<GroupId, uint64_t> decisions_;
  std::map<clients::GroupKey, std::vector<RankName>> founders_;
  std::map<clients::GroupKey, KnownGroup> groups_;
  std::map<clients::GroupKey, clients::GroupKey> parents_;
  std::map<std::pair<clients::GroupKey, uint64_t>, StepResult> steps_;
};

}  // namespace weft::soak
