#include <fmt/format.h>

#include <algorithm>

#include "lab/scenario/starvation.h"
#include "lab/soak/draws.h"
#include "lab/soak/plan.h"

namespace weft::soak {
namespace {

constexpr uint64_t kSlicedStream = 0x511ce;

// Some hosts hand over all that they may, with or without a reason.
SlicingRules draw_slicing_rules(const Plan& plan, Random& random) {
  SlicingRules rules;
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

}  // namespace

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
