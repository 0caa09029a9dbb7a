// plan(): what all collectives' plans share, around the one in operations/.

#include <algorithm>
#include <array>
#include <utility>

#include "core/base/invalid.h"
#include "core/collective/counts.h"
#include "core/collective/operations/operations.h"
#include "core/collective/relief_choice.h"
#include "core/collective/sliced/sliced_all_reduce.h"

namespace weft {
namespace {

// In the order of CollectiveKind.
constexpr std::array kPlanners = {
    plan_all_reduce, plan_reduce_scatter, plan_all_gather,     plan_broadcast,     plan_all_to_all,
    plan_barrier,    plan_send,           plan_permutation,    plan_gather,        plan_roll_call,
    plan_reduce,     plan_by_pair_counts, plan_by_pair_counts, plan_by_pair_counts};

// A relief comes from a peer, or from memory that an application can write.
bool can_follow(const Relief& relief, const Roster& roster) {
  return relief.is_well_formed(roster.members()) &&
         std::ranges::count(relief.rates(roster.members()), kFullRate) > 0;
}

// Of Collective::count, or of the average part if they differ.
uint64_t mean_bytes(const Collective& collective) {
  const std::vector<uint64_t>& counts = collective.counts;
  const uint64_t count =
      counts.empty() ? collective.count : divide_up(sum_of(counts), counts.size());
  return count * size_of(collective.element);
}

// Each lane gets an equal part of every block, so that all are busy in every round. A small
// operation stays on one lane, since waking the others would cost more than they save. One that
// is too small for all of many lanes takes some.
Stripes stripes_for(const Collective& collective, const Roster& roster, const Settings& settings) {
  const CollectiveKind kind = collective.kind;
  if (kind == CollectiveKind::kBarrier || kind == CollectiveKind::kRollCall) return {};
  const uint64_t bytes = mean_bytes(collective);
  const bool has_part_for_each =
      kind == CollectiveKind::kAllGather || kind == CollectiveKind::kReduceScatter;
  const uint64_t whole = has_part_for_each ? bytes * roster.ranks() : bytes;
  const uint64_t least = static_cast<uint64_t>(settings.tuning.least_slice) * settings.slot_bytes();
  if (has_pair_counts(kind)) return {settings.lanes, least};
  constexpr int kFewestOfManyLanes = 4;
  const auto lanes = static_cast<int>(std::min<uint64_t>(settings.lanes, whole / least));
  if (lanes < std::min(settings.lanes, kFewestOfManyLanes)) return {};
  const bool is_shared_out = kind == CollectiveKind::kAllReduce || kind == CollectiveKind::kReduce;
  const uint64_t block = is_shared_out ? bytes / roster.members() : bytes;
  return {lanes, std::max(least, round_up(block / lanes, settings.slot_bytes()))};
}

// A larger tensor keeps its links busy, and then takes the same time whatever the round trip.
bool goes_by_measured_round_trip(const Collective& collective, const Roster& roster) {
  constexpr uint64_t kMostBytes = 1 << 20;
  return roster.round_trip() > 0s && collective.kind == CollectiveKind::kAllReduce &&
         collective.algorithm == Algorithm::kAuto &&
         collective.count * size_of(collective.element) <= kMostBytes;
}

// Whether some host's part does not show that all the others agree, with it and with one another.
// Even two hosts can each take the other for the root of a broadcast.
bool may_finish_alone(const Collective& collective, const Roster& roster) {
  using enum CollectiveKind;
  const CollectiveKind kind = collective.kind;
  if (kind == kBroadcast) return roster.members() > 1;
  return roster.members() > 2 && (kind == kPermutation || kind == kGather || has_pair_counts(kind));
}

// Whether hosts that disagree about the call could all wait in silence, each believing that it has
// nothing to send. A barrier's streams then make them compare.
bool may_disagree_silently(const Collective& collective) {
  using enum CollectiveKind;
  const CollectiveKind kind = collective.kind;
  return kind == kReduce || kind == kUnevenGather || kind == kUnevenScatter ||
         std::ranges::count(collective.counts, 0) > 0;
}

Costs costs_for(const Collective& collective, const Roster& roster, const Settings& settings,
                const Relief& relief) {
  Costs costs = Costs::of(settings);
  // A relief is chosen by the settings, and its grid must be the one that it was chosen for.
  if (relief.empty() && goes_by_measured_round_trip(collective, roster)) {
    costs.latency_bytes = costs.quiet.latency =
        settings.planes_to_reckon_with() *
        static_cast<uint64_t>(settings.link_rate.bytes_in(roster.round_trip() / 2));
  }
  return costs;
}

// The one place where planning reads the settings. They leave it as Costs, or have been noted.
struct Groundwork {
  Groundwork(const Collective& collective, const Roster& roster, const Settings& settings,
             const Relief& relief)
      : chooser(costs_for(collective, roster, settings, relief)),
        slot_bytes(noted(settings.slot_bytes())),
        stripes(noted(stripes_for(collective, roster, settings))),
        goes_by_rates(noted(may_share_by_rates(collective, roster, settings))),
        is_usually_sliced(!relief.empty() && noted(is_sliced(collective, roster, settings))),
        has_other_plans(may_relieve(collective, roster, settings)) {
    chooser.note(roster.hash_of_leaves());
  }

  template <typename Choice>
  Choice noted(Choice choice) {
    chooser.note(choice);
    return choice;
  }

  Chooser chooser;
  int slot_bytes;
  Stripes stripes;
  bool goes_by_rates;
  bool is_usually_sliced;  // Known only with a relief.
  bool has_other_plans;
};

void plan_with_relief(const Planning& planning, const Relief& relief,
                      const Groundwork& groundwork) {
  if (planning.bytes == 0 || planning.collective.kind == CollectiveKind::kBarrier) {
    return plan_relieved_barrier(planning, relief);
  }
  // Otherwise the first epoch's streams count as the second's, and take over none of its progress.
  // A first epoch with no slower hosts would be taken for the sliced plan's.
  const bool follows_slices = groundwork.is_usually_sliced && relief.epochs.front().slower.empty();
  const bool begins_as_usual_plan =
      groundwork.goes_by_rates && !follows_slices && usually_takes_two_levels(planning) &&
      !goes_by_measured_round_trip(planning.collective, planning.roster);
  planning.builder.advance_to_epoch(begins_as_usual_plan ? 0 : 1);
  plan_two_levels(planning, relief);
}

double part_between_racks(const Schedule& schedule, HostId self, const Shape& shape) {
  double leaving = 0;
  double all = 0;
  for (const Stream& stream : schedule.outgoing) {
    const auto bytes = static_cast<double>(stream.length(1));
    if (shape.rack_of(stream.peer) != shape.rack_of(self)) leaving += bytes;
    all += bytes;
  }
  return all > 0 ? leaving / all : 1;
}

Result<Schedule> plan_on(Groundwork groundwork, const Collective& collective, const Roster& roster,
                         HostId self, const Relief& relief, Finish finish) {
  Builder builder(self, groundwork.slot_bytes, groundwork.stripes);
  const Planning planning{.collective = collective,
                          .roster = roster,
                          .self = self,
                          .builder = builder,
                          .bytes = mean_bytes(collective),
                          .chooser = groundwork.chooser};
  if (!relief.empty()) {
    if (!groundwork.has_other_plans || !can_follow(relief, roster)) {
      return invalid("\"{}\" has no such plan; run one build of Weft on every host",
                     describe(collective, roster));
    }
    plan_with_relief(planning, relief, groundwork);
  } else if (planning.bytes == 0 && collective.kind != CollectiveKind::kSend &&
             !has_pair_counts(collective.kind)) {
    // Even with no bytes to move the hosts exchange a token, so that one that asked for a different
    // operation is noticed.
    plan_barrier(planning);
  } else {
    kPlanners.at(static_cast<size_t>(collective.kind))(planning);
    if (finish != Finish::kAlone && may_finish_alone(collective, roster)) {
      plan_agreement(planning, finish);
    } else if (may_disagree_silently(collective)) {
      plan_barrier(planning);
    }
  }
  if (groundwork.goes_by_rates || !relief.empty()) plan_stream_to_sponsor(planning, relief);
  Result<Schedule> schedule = std::move(builder).finish();
  if (schedule) schedule->choices = groundwork.chooser.digest();
  return schedule;
}

}  // namespace

Load load_of(const Collective& collective, const Roster& roster, const Settings& settings) {
  return {collective.count * size_of(collective.element), widening_for_rows(collective),
          stripes_for(collective, roster, settings).lanes};
}

Result<Schedule> plan(const Collective& collective, const Roster& roster, HostId self,
                      const Settings& settings, const Relief& relief, Finish finish) {
  if (Status status = validate(collective, roster); !status) return status.error();
  if (roster.member_at(self) == Roster::kNoMember) {
    return invalid("host{} has no rank in this group; connect to the daemon of the rank's own host",
                   self);
  }
  if (Status status = check_pairs_within(self, collective, roster); !status) return status.error();

  Result<Schedule> schedule =
      plan_on({collective, roster, settings, relief}, collective, roster, self, relief, finish);
  if (schedule && schedule->has_turns) {
    schedule->part_between_racks = part_between_racks(*schedule, self, settings.shape);
  }
  return schedule;
}

Result<CallPlan> plan_call(const Collective& collective, const Roster& roster, HostId self,
                           const Settings& settings, const Relief& relief, Finish finish) {
  if (relief.empty() && validate(collective, roster) &&
      roster.member_at(self) != Roster::kNoMember) {
    if (auto sliced = plan_sliced(collective, roster, self, settings)) return std::move(*sliced);
  }
  Result<Schedule> schedule = plan(collective, roster, self, settings, relief, finish);
  if (!schedule) return schedule.error();
  return CallPlan{std::move(*schedule), nullptr};
}

}  // namespace weft
