#include "core/base/rounding.h"
#include "lab/soak/draws.h"
#include "lab/soak/plan.h"

namespace weft::soak {
namespace {

constexpr uint64_t kInexactStream = 30;

// Calls that were alike stay alike, and each keeps its size in bytes.
void retype(Collective& call, uint64_t seed) {
  using enum Element;
  if (!sim::reduces(call)) return;
  Random random(mix(seed, call.count));
  const uint64_t bytes = call.count * size_of(call.element);
  call.element =
      one_of(random, {kBfloat16, kBfloat16, kFloat16, kFloat32, kFloat64, kInt32, kInt64, kByte});
  call.reduction = one_of(random, {Reduction::kSum, Reduction::kAverage});
  if (is_float(call.element) && random.chance(0.25)) call.reduction = Reduction::kPremultipliedSum;
  call.count = round_up(bytes, size_of(call.element)) / size_of(call.element);
}

// Most hosts, with several reductions in flight, some long enough for scratch to be used again.
Session draw_reducing_group(const Plan& plan, Random& random) {
  const int hosts = between(random, plan.shape().hosts() / 2 + 1, plan.shape().hosts());
  Session session = draw_group(plan, random, hosts, between(random, 1, 4), 0);
  session.start = up_to(random, plan.fault_phase_ends / 4);
  session.depth = between(random, 1, 4);
  for (std::shared_ptr<const sim::Task>& each : session.tasks) {
    auto task = std::make_shared<sim::Task>(*each);
    const int packets = hosts * one_of(random, {1, 4, 4, 30, 30, 200});
    do {
      task->collective = draw_collective(plan, random, *task->roster, packets);
    } while (!sim::reduces(task->collective));
    each = std::move(task);
  }
  return session;
}

Plan draw_reducing_plan(uint64_t seed, int lanes, Random& random) {
  Plan plan;
  plan.scenario.seed = seed;
  set_lanes(plan, lanes);
  draw_fabric(plan, random);
  draw_work_around(plan, random, draw_reducing_group);
  add_roll_calls(plan);
  return plan;
}

}  // namespace

void make_inexact(Session& session, uint64_t seed) {
  if (session.is_file()) return;
  session.has_new_input = false;  // The reference knows one input for each rank.
  for (std::shared_ptr<const sim::Task>& each : session.tasks) {
    auto task = std::make_shared<sim::Task>(*each);
    task->has_inexact_data = true;
    retype(task->collective, seed);
    each = std::move(task);
  }
  for (auto& [host, calls] : session.other_calls) {
    for (Collective& call : calls) retype(call, seed);
  }
}

Plan draw_inexact_plan(uint64_t seed) {
  Random random(mix(seed, kInexactStream));
  const int lanes = one_of(random, {1, 1, 2, 3});
  Plan plan = seed % 4 == 0   ? draw_disputed_plan(seed, lanes)
              : seed % 4 == 1 ? draw_plan_with_small_costs(seed)
                              : draw_reducing_plan(seed, lanes, random);
  for (Session& session : plan.fault_phase) make_inexact(session, random.next());
  for (Session& session : plan.recovery_phase) make_inexact(session, random.next());
  return plan;
}

}  // namespace weft::soak
