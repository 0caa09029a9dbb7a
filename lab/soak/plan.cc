#include "lab/soak/plan.h"

#include <fmt/format.h>

#include <algorithm>

#include "config/units.h"
#include "core/collective/opening.h"
#include "core/settings/timing.h"
#include "lab/sim/simulation.h"
#include "lab/soak/draws.h"

namespace weft::soak {
namespace {

std::string kind_of(const Fault& fault) {
  std::string kind(name_of(fault.kind));
  if (fault.data_only) return kind + " of the data class";
  if (fault.over > 0) return kind + " of large packets";
  if (fault.by_size) return kind + " by size";
  if (fault.burst > 0s) return kind + " in bursts";
  if (fault.kind != FaultKind::kKill && fault.kind != FaultKind::kPause) return kind;
  kind += fault.node.is_host() ? " host" : fault.node.is_switch() ? " switch" : " controller";
  if (fault.disk != DiskFate::kKept) {
    return kind + (fault.disk == DiskFate::kOld ? ", old disk" : ", empty disk");
  }
  return fault.application ? kind + ", power cut" : kind;
}

const char* kind_of(const ExtraFault& extra_fault) {
  constexpr const char* kNames[] = {"full disk", "changed source", "backup for an old disk",
                                    "lost control messages", "replayed packets"};
  return kNames[extra_fault.kind];
}

std::string describe_behaviour(const Session& session, const Plan& plan) {
  const sim::Task& first = *session.tasks.front();
  std::string text;
  if (session.depth > 1) text += fmt::format("    {} operations at once\n", session.depth);
  if (session.leaves_early) text += "    ranks leave as soon as they are done\n";
  if (first.timeout < plan.timeout) {
    text += fmt::format("    timeout {:.1f}\n", ratio(first.timeout, plan.round_trip));
  }
  for (const Rejoin& rejoin : session.rejoins) {
    text += fmt::format("    host{} crashes at {:.1f} and is back at {:.1f} with {} input\n",
                        rejoin.host, ratio(rejoin.crashes_at, plan.round_trip),
                        ratio(rejoin.returns_at, plan.round_trip),
                        session.has_new_input ? "new" : "the same");
  }
  for (const auto& [host, settings] : session.tasks.back()->other_settings) {
    text += fmt::format("    host{} plans by other settings, with a latency of {} B\n", host,
                        settings.latency_bytes());
  }
  for (const auto& [host, calls] : session.other_calls) {
    for (const Collective& call : calls) {
      text += fmt::format("    host{} calls {}\n", host, describe(call, *first.roster));
    }
  }
  return text;
}

std::string describe(const Session& session, const Plan& plan) {
  std::string text =
      fmt::format("  at {:.1f}, on hosts {}:\n", ratio(session.start, plan.round_trip),
                  fmt::join(session.hosts(), " "));
  for (const auto& task : session.tasks) {
    text += fmt::format("    {:x}/{}: {}{}\n", task->id.group, task->id.sequence,
                        task->durable ? "a file, " : "", describe(task->collective, *task->roster));
  }
  return text + describe_behaviour(session, plan);
}

}  // namespace

const Collective& Session::call_of(HostId host, size_t position) const {
  const auto calls = other_calls.find(host);
  return calls == other_calls.end() ? tasks[position]->collective : calls->second[position];
}

const Session& Plan::session_of(GroupId group) const {
  const auto group_of = [](const Session& session) { return session.tasks.front()->id.group; };
  const auto found = std::ranges::find(fault_phase, group, group_of);
  return found != fault_phase.end() ? *found : *std::ranges::find(recovery_phase, group, group_of);
}

Plan draw_plan(uint64_t seed, int lanes) {
  return with_troubles(draw_well_behaved_plan(seed, lanes));
}

Plan with_troubles(Plan plan) {
  draw_group_behaviour(plan);
  draw_shared_names(plan);
  draw_rough_world(plan);
  // Wall clocks that agree, that NTP keeps, or that nobody has set.
  Random random(mix(plan.scenario.seed, sim::kDateStream));
  plan.wall_clock_error = one_of<Duration>(random, {0s, 0s, 1ms, 24h});
  draw_recablings(plan);
  add_roll_calls(plan);
  return plan;
}

void add_roll_calls(Plan& plan) {
  for (Session& session : plan.fault_phase) {
    if (!session.rejoins.empty()) add_roll_call(session);
  }
}

void add_roll_call(Session& session) {
  const auto is_collective = [](const auto& task) { return queue_of(task->id.sequence) == 0; };
  const auto first = std::ranges::find_if(session.tasks, is_collective);
  const auto position = first - session.tasks.begin();
  auto roll_call = std::make_shared<sim::Task>(**first);
  roll_call->collective = roll_call_of(*roll_call->roster);
  roll_call->opinions.clear();
  for (std::shared_ptr<const sim::Task>& each : session.tasks) {
    if (!is_collective(each)) continue;
    auto later = std::make_shared<sim::Task>(*each);
    ++later->id.sequence;
    each = std::move(later);
  }
  for (auto& [host, calls] : session.other_calls) {
    calls.insert(calls.begin() + position, roll_call->collective);
  }
  session.tasks.insert(first, std::move(roll_call));
}

void set_lanes(Plan& plan, int lanes) {
  plan.scenario.settings.lanes = lanes;
  plan.scenario.settings.tuning.least_slice = 1;
}

Plan draw_well_behaved_plan(uint64_t seed, int lanes) {
  Plan plan;
  plan.scenario.seed = seed;
  set_lanes(plan, lanes);
  Random random(seed);
  draw_fabric(plan, random);
  draw_work(plan, random);
  draw_faults(plan, random);
  return plan;
}

void draw_fabric(Plan& plan, Random& random, std::initializer_list<int> payloads) {
  Settings& settings = plan.scenario.settings;
  const int most = random.chance(0.05) ? 7 : 4;
  while (settings.shape.hosts() < 2 || settings.shape.hosts() > 4 * most) {
    settings.shape = {between(random, 1, most), between(random, 1, most), between(random, 1, 4)};
  }
  if (random.chance(0.3)) settings.paths_in_use = between(random, 1, settings.shape.spines);
  settings.link_rate =
      Rate::from_bits_per_second(one_of(random, {4e6, 250e6, 1e9, 25e9, 100e9, 400e9}));
  settings.payload_bytes = one_of(random, payloads);
  settings.buffer_bytes = int64_t{settings.payload_bytes} * one_of(random, {16, 64, 256, 256});

  // In packets, so that every rate has both fabrics whose cables hold many and ones that hold none.
  SimulatedDelays& delays = plan.scenario.delays;
  delays.link_delay = scaled(settings.packet_time(), one_of(random, {0.25, 1.0, 1.0, 3.0, 12.0}));
  delays.host_delay = up_to(random, delays.link_delay);
  plan.round_trip = Timing(sim::settings_in_simulation(plan.scenario)).round_trip;
  delays.down_notice = spread_up_to(random, 10 * plan.round_trip);
  delays.control_delay = delays.link_delay + spread_up_to(random, 10 * plan.round_trip);
  plan.disks = {spread_up_to(random, 8 * plan.round_trip), settings.link_rate * 4};
  // Without this cap, a few calls to a healthy disk would outlast a timeout on the fastest fabrics.
  plan.disks.access = std::min(plan.disks.access, plan.round_trip);

  plan.fault_phase_ends = between(random, 20, 120) * plan.round_trip;
  plan.has_outage = random.chance(0.12);
  // Processes that share cores run with a stall allowance. It is drawn from a separate random
  // stream, so that older seeds keep their plans.
  Random apart(mix(plan.scenario.seed, 3));
  if (apart.chance(0.15)) settings.stall_allowance = between(apart, 5, 40) * plan.round_trip;
  // Some disks are slower than the link, so that reading and writing hold streams back.
  if (apart.chance(0.3)) {
    plan.disks.access = spread_up_to(apart, 2 * plan.round_trip);
    plan.disks.transfer = settings.link_rate * one_of(apart, {0.5, 1.0, 4.0});
  }
  plan.timeout = (plan.has_outage ? between(random, 60, 200) : 2000) * plan.round_trip;
}

std::vector<std::string> kinds_of_faults(const Plan& plan) {
  std::vector<std::string> kinds;
  for (const Fault& fault : plan.scenario.faults) kinds.push_back(kind_of(fault));
  if (plan.scenario.delays.link_delay_spread > 0s) kinds.emplace_back("unequal cables");
  if (plan.scenario.delays.host_jitter > 0s) kinds.emplace_back("jittery hosts");
  if (plan.scenario.delays.driver.is_slow(plan.scenario.settings)) {
    kinds.emplace_back("slow receivers");
  }
  for (const ExtraFault& extra_fault : plan.extra_faults) {
    if (extra_fault.kind != ExtraFault::kBackup) kinds.emplace_back(kind_of(extra_fault));
  }
  kinds.insert(kinds.end(), plan.recablings.size(), "change of cabling");
  for (const SharedName& name : plan.shared_names) {
    for (const FileScript& script : name.fault_phase) {
      for (const FileStep& step : script) kinds.push_back(kind_of(step));
    }
  }
  for (const Session& session : plan.fault_phase) {
    const Duration timeout = session.tasks.front()->timeout;
    if (session.depth > 1) kinds.emplace_back("group with operations queued");
    if (session.leaves_early) kinds.emplace_back("group that leaves early");
    if (!session.rejoins.empty()) kinds.emplace_back("group with ranks that come back");
    if (!session.other_calls.empty()) kinds.emplace_back("group that disagrees");
    if (!session.tasks.back()->other_settings.empty()) {
      kinds.emplace_back("group with mixed settings");
    }
    if (timeout < plan.timeout && !session.is_file()) kinds.emplace_back("group on a slow link");
  }
  return kinds;
}

std::string describe(const Plan& plan) {
  const Settings& settings = plan.scenario.settings;
  const auto trips = [&plan](Duration time) {
    return time == kForever ? "the end" : fmt::format("{:.1f}", ratio(time, plan.round_trip));
  };
  std::string text = fmt::format(
      "{} leaves, {} spines, {} hosts a leaf, {} paths in use, {}, payload {} B, buffer {} B\n"
      "Times are in round trips of {}: timeout {}, sync {}, disk access {}, control delay {}, "
      "stalls {}, calm from {}\n",
      plan.shape().leaves, plan.shape().spines, plan.shape().hosts_per_leaf, settings.paths(),
      format_rate(settings.link_rate), settings.payload_bytes, settings.buffer_bytes,
      rounded_seconds(to_seconds(plan.round_trip)), trips(plan.timeout), trips(plan.disks.sync),
      trips(plan.disks.access), trips(plan.scenario.delays.control_delay),
      trips(settings.stall_allowance), trips(plan.faults_end));
  text += fmt::format("Cables up to {} longer, and jitter of up to {}\n",
                      trips(plan.scenario.delays.link_delay_spread),
                      trips(plan.scenario.delays.host_jitter));
  if (const SimulatedDriver& driver = plan.scenario.delays.driver; driver.burst_length > 1) {
    text += fmt::format(
        "Bursts of {} in runs of {}; a ring of {} is read at {:.1f} packet times each\n",
        driver.burst_length, driver.run_length, driver.receive_ring,
        ratio(driver.receive_cost, settings.packet_time()));
  }
  if (const SimulatedDelays& delays = plan.scenario.delays; delays.driver.send_cost > 0s) {
    text += fmt::format("A full packet costs a host {:.1f} packet times, and a switch {:.2f}\n",
                        ratio(delays.driver.send_cost, settings.packet_time()),
                        ratio(delays.switch_cost, settings.packet_time()));
  }
  if (plan.shape().planes > 1) {
    text += fmt::format("{} such planes, and {} lanes\n", plan.shape().planes, settings.lanes);
  }
  if (const std::optional<Hashing>& hashing = plan.scenario.hashing) {
    text += fmt::format("Switches hash {} ports, {} a priority class; racks are {}known\n",
                        hashing->source_ports, hashing->has_priority_class ? "with" : "without",
                        hashing->are_racks_known ? "" : "un");
  }
  text += fmt::format("Wall clocks wrong by up to {}\n", trips(plan.wall_clock_error));
  if (plan.survivor) {
    text += fmt::format("Policy {}; spine{} survives{}\n", settings.policy, plan.survivor->spine,
                        plan.survivor->is_drained ? ", and is drained" : "");
  }
  text += "Fault phase:\n";
  for (const Session& session : plan.fault_phase) text += describe(session, plan);
  text += "Recovery phase:\n";
  for (const Session& session : plan.recovery_phase) text += describe(session, plan);
  for (const SharedName& name : plan.shared_names) text += describe(name, plan.round_trip);
  text += "Faults:\n";
  for (const Fault& fault : plan.scenario.faults) {
    text +=
        fmt::format("  {} {} from {} to {}, share {:g}, period, delay, burst or freeze {}\n",
                    kind_of(fault), fault.where(), trips(fault.at), trips(fault.until), fault.share,
                    trips(fault.period + fault.delay + fault.burst + fault.freeze));
  }
  for (const ExtraFault& extra_fault : plan.extra_faults) {
    text += fmt::format("  {} at {} from {} to {}\n", kind_of(extra_fault), extra_fault.node.name(),
                        trips(extra_fault.at), trips(extra_fault.until));
  }
  for (const auto& [at, topology] : plan.recablings) {
    text += fmt::format("  a cabling at {} that lacks:", trips(at));
    for (const Link cable : Topology::fully_cabled(plan.shape()).cables()) {
      if (!topology.has_cable(cable.from, cable.to)) text += " " + cable.name();
    }
    text += "\n";
  }
  return text;
}

}  // namespace weft::soak
