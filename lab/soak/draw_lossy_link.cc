#include "lab/soak/draws.h"
#include "lab/soak/plan.h"

namespace weft::soak {
namespace {

constexpr uint64_t kStream = 0x1055;

// For each spine, so that the lossy link would lose about 40.
constexpr int kPackets = 2000;

Session draw_long_message(const Plan& plan, Random& random, HostId from, HostId to) {
  const uint64_t packets = static_cast<uint64_t>(kPackets) * plan.shape().spines;
  const std::vector<HostId> hosts{from, to};
  const Collective send{.kind = CollectiveKind::kSend,
                        .element = Element::kByte,
                        .count = packets * plan.scenario.settings.slot_bytes(),
                        .root = 0,
                        .peer = 1};
  return {.tasks = {std::make_shared<sim::Task>(sim::Task{
              .id = {random.next(), 0},
              .collective = send,
              .roster = std::make_shared<const Roster>(*Roster::make(hosts, plan.shape())),
              .data_seed = random.next(),
              .timeout = plan.recovery_phase.front().tasks.front()->timeout})}};
}

}  // namespace

Plan draw_plan_with_a_lossy_link(uint64_t seed) {
  Plan plan = draw_plan(seed);
  const Shape& shape = plan.shape();
  if (shape.leaves < 2) return plan;
  Random random(mix(seed, kStream));
  const int from = between(random, 0, shape.leaves - 1);
  const int to = (from + between(random, 1, shape.leaves - 1)) % shape.leaves;
  const int spine = between(random, 0, shape.spines - 1);
  if (spine == plan.spared_spine) plan.spared_spine.reset();
  plan.scenario.faults.push_back(
      {.kind = one_of(random, {FaultKind::kLoss, FaultKind::kCorrupt}),
       .links = {random.chance(0.5) ? Link::up(from, spine) : Link::down(spine, to)},
       .at = up_to(random, plan.fault_phase_ends),
       .until = kForever,
       .share = 0.02});
  plan.recovery_phase.push_back(
      draw_long_message(plan, random, shape.host_at(from, 0), shape.host_at(to, 0)));
  return plan;
}

}  // namespace weft::soak
