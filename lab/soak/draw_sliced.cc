#include <fmt/format.h>

#include <algorithm>

#include "lab/scenario/starvation.h"
#include "lab/soak/draws.h"
#include "lab/soak/plan.h"

namespace weft::soak {
namespace {

constexpr uint64_t kSlicedStream = 0x511ce;
constexpr uint64_t kConversionStream = 0x511cf;

// Some hosts hand over all that they may, with or without a reason.
SlicingRules draw_slicing_rules(const Plan& plan, Random& random) {
  SlicingRules rules{.fewest_slices = 1};
  const uint64_t slot = plan.scenario.settings.slot_bytes();
  if (random.chance(0.5)) rules.most_bytes_ahead = slot * one_of(random, {1, 16, 64, 256});
  if (random.chance(0.5)) rules.least_lead = one_of(random, {-100.0, -4.0, 0.0});
  return rules;
}

// Most tensors have many slices. Hosts enter each call late by up to a good part of the phase.
Session draw_sliced_group(const Plan& plan, Random& random) {
  const int hosts = between(random, plan.shape().hosts() / 2 + 1, plan.shape().hosts());
  Session session = draw_group(plan, random, hosts, between(random, 1, 3), 0);
  session.start = up_to(random, plan.fault_phase_ends / 8);
  session.pause = spread_up_to(random, plan.fault_phase_ends / 2);
  for (std::shared_ptr<const sim::Task>& each : session.tasks) {
    auto task = std::make_shared<sim::Task>(*each);
    const uint64_t slots = one_of(random, {2, 30, 150, 150, 400, 400});
    const uint64_t most = slots * plan.scenario.settings.slot_bytes() / sizeof(float);
    task->collective = {.algorithm = Algorithm::kAutoFixed, .count = most / 2 + random.below(most)};
    task->slicing = draw_slicing_rules(plan, random);
    each = std::move(task);
  }
  return session;
}

// Of one host, or of its whole rack.
void add_turn(Plan& plan, Random& random, HostId host, Duration from, Duration until) {
  using enum FaultKind;
  const Shape& shape = plan.shape();
  const bool is_rack = random.chance(0.3);
  const HostId first = is_rack ? shape.host_at(shape.rack_of(host), 0) : host;
  const HostId last = is_rack ? first + shape.hosts_per_leaf - 1 : host;
  Fault fault{.kind = one_of(random, {kPause, kStarve, kDegrade}), .at = from, .until = until};
  if (fault.kind == kStarve) {
    fault.starved_as_written = fmt::format("{}-{}", first, last);
    fault.starved = *parse_starved(fault.starved_as_written, shape);
    fault.share = one_of(random, {0.2, 0.4, 0.8});
    fault.freeze = spread_up_to(random, 8 * plan.round_trip);
    return plan.scenario.faults.push_back(fault);
  }
  if (fault.kind == kDegrade) fault.share = one_of(random, {0.25, 0.5});
  for (HostId each = first; each <= last; ++each) {
    const Link up{NodeId::host(each), shape.neighbour(NodeId::host(each), 0)};
    if (fault.kind == kPause) fault.node = up.from;
    if (fault.kind == kDegrade) fault.links = {up, up.reversed()};
    plan.scenario.faults.push_back(fault);
  }
}

void draw_turns(Plan& plan, Random& random, const Session& session) {
  for (Duration from = session.start; from < plan.fault_phase_ends * 7 / 8;) {
    const Duration length = plan.round_trip + spread_up_to(random, plan.fault_phase_ends / 2);
    const Duration until = std::min(from + length, plan.fault_phase_ends);
    add_turn(plan, random, session.hosts()[random.below(session.hosts().size())], from, until);
    from = until + up_to(random, plan.fault_phase_ends / 8);
  }
}

// The other modes' tensors are small, and their hosts seldom far apart.
SlicingRules draw_eager_rules(const Plan& plan, Random& random) {
  SlicingRules rules = draw_slicing_rules(plan, random);
  rules.fewest_slices = one_of(random, {1, 6, 12, 24});
  if (random.chance(0.6)) rules.least_lead = one_of(random, {-100.0, -4.0});
  return rules;
}

// Whether it is left with any all-reduce. Those that are by `auto` may give way to a relief.
bool slice_all_reduces(const Plan& plan, Random& random, Session& session) {
  using enum CollectiveKind;
  const bool is_disputed =
      std::ranges::any_of(session.tasks, [](const auto& task) { return !task->opinions.empty(); });
  const Algorithm algorithm = is_disputed || mix(plan.scenario.seed, kConversionStream) % 3 > 0
                                  ? Algorithm::kAuto
                                  : Algorithm::kAutoFixed;
  bool has_any = false;
  for (std::shared_ptr<const sim::Task>& each : session.tasks) {
    auto task = std::make_shared<sim::Task>(*each);
    Collective& call = task->collective;
    const bool may_replace = session.other_calls.empty() && session.tasks.size() < 8 &&
                             call.kind != kSend && call.kind != kRollCall;
    if (may_replace && call.kind != kAllReduce && random.chance(0.5)) {
      call = {.count = 1 + random.below(60 * plan.scenario.settings.slot_bytes() / sizeof(float))};
    }
    task->slicing = draw_eager_rules(plan, random);  // Also for hosts that make another call.
    if (call.kind == kAllReduce) {
      call.algorithm = algorithm;
      has_any = true;
    }
    each = std::move(task);
  }
  for (auto& [host, calls] : session.other_calls) {
    for (size_t position = 0; position < calls.size(); ++position) {
      if (calls[position].kind == kAllReduce) calls[position].algorithm = algorithm;
    }
  }
  return has_any;
}

// Soon after the group has begun, when work is likely to be changing hands.
void add_restarts(Plan& plan, Random& random, const Session& session) {
  for (int count = between(random, 0, 3); count > 0; --count) {
    const HostId host = session.hosts()[random.below(session.hosts().size())];
    Fault fault{.kind = FaultKind::kKill, .node = NodeId::host(host)};
    fault.at = session.start + up_to(random, session.pause + 20 * plan.round_trip);
    fault.until = fault.at + spread_up_to(random, 8 * plan.round_trip);
    if (fault.until < std::min(plan.fault_phase_ends, plan.faults_end)) {
      plan.scenario.faults.push_back(fault);
    }
  }
}

bool reduces_only_by_all_reduce(const Session& session) {
  return std::ranges::all_of(session.tasks, [](const auto& task) {
    return !task->has_inexact_data &&
           (task->collective.kind == CollectiveKind::kAllReduce || !sim::reduces(task->collective));
  });
}

}  // namespace

Plan with_slices(Plan plan) {
  Random random(mix(plan.scenario.seed, kConversionStream));
  plan.asks_for_fixed_bits = true;
  plan.scenario.settings.slicing = draw_eager_rules(plan, random);
  for (Session& session : plan.fault_phase) {
    if (session.is_file() || !slice_all_reduces(plan, random, session)) continue;
    if (!plan.is_only_overloaded) add_restarts(plan, random, session);
    if (reduces_only_by_all_reduce(session) && random.chance(0.5)) {
      make_inexact(session, random.next());
    }
  }
  return plan;
}

Plan draw_sliced_plan(uint64_t seed) {
  Random random(mix(seed, kSlicedStream));
  Plan plan;
  plan.scenario.seed = seed;
  plan.asks_for_fixed_bits = true;
  draw_fabric(plan, random, {256, 512, 1003, 1400, 4096});
  draw_work_around(plan, random, draw_sliced_group);
  for (Session& session : plan.fault_phase) {
    if (!session.tasks.front()->slicing) continue;
    draw_turns(plan, random, session);
    // Whole numbers show an input that is missing or repeated, and the others a changed order.
    if (random.chance(0.6)) make_inexact(session, random.next());
  }
  add_roll_calls(plan);
  return plan;
}

}  // namespace weft::soak
