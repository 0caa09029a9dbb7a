#include "lab/sim/uneven_counts.h"
#include "lab/soak/draws.h"
#include "lab/soak/plan.h"

namespace weft::soak {
namespace {

constexpr uint64_t kUnevenStream = 47;

// Calls that were alike stay alike.
void make_uneven(Collective& call, const Roster& roster, uint64_t seed) {
  using enum CollectiveKind;
  Random random(mix(seed, call.count));
  if (call.kind == kAllReduce && call.algorithm != Algorithm::kAuto) {
    call.kind = kReduce;
    call.root =
        static_cast<int>((random.next() + static_cast<int>(call.algorithm)) % roster.ranks());
    return;
  }
  if (call.kind == kAllToAll || call.kind == kPermutation) {
    if (call.kind == kPermutation) call.count /= roster.ranks();
    call.kind = kUnevenAllToAll;
  } else if (call.kind == kGather) {
    call.kind = kUnevenGather;
  } else if (call.kind == kBroadcast) {
    call.kind = kUnevenScatter;
    call.count /= roster.ranks();
  } else if (call.kind != kAllGather && call.kind != kReduceScatter) {
    return;
  }
  sim::draw_counts(call, roster, random);
}

// Where only the counts differ, `host` is left with a single wrong one. That is hardest to notice.
void narrow_disagreement(Collective& call, const sim::Task& usual, HostId host, Random& random) {
  const Roster& roster = *usual.roster;
  if (call.pair_counts == usual.collective.pair_counts ||
      describe(call, roster) != describe(usual.collective, roster)) {
    return;
  }
  call = usual.collective;
  std::vector<uint64_t>& received =
      call.pair_counts[roster.ranks_of(roster.member_at(host)).back()].received;
  if (!received.empty()) ++received[random.below(received.size())];
}

void make_uneven(Session& session, Random& random) {
  if (session.is_file()) return;
  const uint64_t seed = random.next();
  const int tag = one_of(random, {0, -1, INT32_MAX});
  for (std::shared_ptr<const sim::Task>& each : session.tasks) {
    auto task = std::make_shared<sim::Task>(*each);
    make_uneven(task->collective, *task->roster, seed);
    if (queue_of(task->id.sequence) != 0) {
      task->collective.tag = tag ^ static_cast<int>(random.below(2));
      task->id.sequence = with_tag(without_tag(task->id.sequence), task->collective.tag);
    }
    each = std::move(task);
  }
  for (auto& [host, calls] : session.other_calls) {
    for (size_t position = 0; position < calls.size(); ++position) {
      const sim::Task& usual = *session.tasks[position];
      make_uneven(calls[position], *usual.roster, seed);
      narrow_disagreement(calls[position], usual, host, random);
    }
  }
}

}  // namespace

Plan draw_uneven_plan(uint64_t seed) {
  Random random(mix(seed, kUnevenStream));
  const int lanes = one_of(random, {1, 1, 2, 3});
  Plan plan = random.chance(0.2) ? draw_inexact_plan(seed) : draw_plan(seed, lanes);
  for (Session& session : plan.fault_phase) make_uneven(session, random);
  for (Session& session : plan.recovery_phase) make_uneven(session, random);
  return plan;
}

}  // namespace weft::soak
