#include "lab/sim/simulation.h"

#include <fmt/core.h>
#include <sys/resource.h>

#include <chrono>

#include "config/units.h"
#include "lab/scenario/link_load.h"

namespace weft::sim {
namespace {

using RealClock = std::chrono::steady_clock;

constexpr size_t kMostFlawsKept = 16;

// What `weft init` allows them on a machine with cores to spare.
constexpr Duration kStallOfSoftwareSwitches = 100ms;

bool is_absent(const Scenario& scenario, NodeId node) {
  return std::ranges::any_of(scenario.faults, [node](const Fault& fault) {
    return fault.kind == FaultKind::kAbsent && fault.node == node;
  });
}

void note_resources(Record& record, RealClock::time_point started) {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  record.wall_seconds = std::chrono::duration<double>(RealClock::now() - started).count();
  for (const timeval& time : {usage.ru_utime, usage.ru_stime}) {
    record.cpu_seconds += static_cast<double>(time.tv_sec) + 1e-6 * time.tv_usec;
  }
  record.peak_rss_bytes = static_cast<uint64_t>(usage.ru_maxrss) * 1024;
}

}  // namespace

Settings settings_in_simulation(const Scenario& scenario) {
  Settings settings = scenario.settings;
  // A round trip crosses eight links and two hosts.
  const SimulatedDelays& delays = scenario.delays;
  settings.hop_delay =
      (delays.assumed_link_delay > 0s ? delays.assumed_link_delay : delays.link_delay) +
      delays.host_delay / 4;
  settings.auto_measures = true;
  // As for hosts on DPDK, which those of an IP network never are.
  settings.cheap_packets =
      !scenario.hashing && delays.driver.receive_cost + delays.driver.send_cost < 1us;
  if (delays.switch_cost > 0s) {
    settings.stall_allowance = std::max(settings.stall_allowance, kStallOfSoftwareSwitches);
  }
  settings.control_delay = std::max(delays.control_delay, delays.link_delay);
  return settings;
}

Settings settings_of_hosts(const Scenario& scenario) {
  const Settings settings = settings_in_simulation(scenario);
  return scenario.hashing ? known_settings(*scenario.hashing, settings) : settings;
}

Simulation::Simulation(Scenario scenario, Options options)
    : scenario_(std::move(scenario)),
      options_(std::move(options)),
      context_{options_.settings.value_or(settings_in_simulation(scenario_)),
               scenario_.delays,
               scenario_.seed,
               options_.payloads,
               options_.watcher,
               options_.disks,
               options_.wall_clock_error,
               options_.topology.value_or(Topology::fully_cabled(scenario_.settings.shape))},
      fabric_(context_, options_.threads) {
  if (scenario_.hashing) {
    context_.hashed.emplace(*scenario_.hashing, context_.settings, context_.topology,
                            mix(scenario_.seed, kHashStream));
  }
}

Result<Record> Simulation::run() {
  const RealClock::time_point started = RealClock::now();
  if (const Status up = bring_up(); !up) return up.error();
  start_scenario();
  run_jobs(started);
  Record record = make_record();
  note_resources(record, started);
  return record;
}

Status Simulation::bring_up() {
  std::vector<HostId> started;
  for (SimulatedNode* node : fabric_.nodes()) {
    if (is_absent(scenario_, node->id())) continue;
    node->at(Instant{}, [node] { node->start(); });
    if (node->id().is_host()) started.push_back(node->id().index());
  }
  const SimulatedDelays& delays = context_.delays;
  const Duration longest_round_trip = context_.settings.base_round_trip() +
                                      8 * delays.link_delay_spread + 2 * delays.host_jitter +
                                      4 * delays.switch_jitter;
  // By design the controller waits out two stalls for a host that is absent, and hosts that start
  // together wait out one for anybody who knows more than they do.
  const Duration patience = std::max<Duration>(100ms, 3 * context_.settings.longest_stall()) +
                            100 * (delays.control_delay + longest_round_trip);
  while (fabric_.next_event() < Instant(patience)) {
    fabric_.run_window();
    if (is_up(started)) return {};
  }
  return Error{ErrorCode::kUnavailable,
               fmt::format("the fabric had not come up after {} of simulated time",
                           rounded_seconds(to_seconds(patience)))};
}

bool Simulation::is_up(const std::vector<HostId>& started) {
  return std::ranges::all_of(started, [&](HostId id) {
    const Host& host = *fabric_.host(id).machine();
    return host.is_ready() && host.members() >= std::ssize(started);
  });
}

void Simulation::start_scenario() {
  origin_ = fabric_.now();
  for (SimulatedNode* node : fabric_.nodes()) node->remember_disk();
  for (const auto [from, to] : pictured_links(scenario_)) {
    fabric_.node(from).links().keep_history(context_.settings.shape.port_towards(from, to));
  }
  fabric_.inject(scenario_.faults, origin_);
  if (options_.watcher != nullptr) options_.watcher->fabric_up(origin_);
  for (int index = 0; index < std::ssize(scenario_.jobs); ++index) {
    jobs_.emplace_back(scenario_, index, fabric_, origin_);
  }
}

void Simulation::run_jobs(RealClock::time_point started) {
  const Instant limit = options_.time_limit == kForever ? kNever : origin_ + options_.time_limit;
  RealClock::time_point next_report = RealClock::now() + 1s;
  RealClock::time_point steps_reported_at = started;
  int steps_seen = 0;
  for (uint64_t windows = 0; !std::ranges::all_of(jobs_, &JobRunner::is_over); ++windows) {
    if (const int steps = steps_ended();
        std::exchange(steps_seen, steps) != steps && options_.report_steps &&
        RealClock::now() >= steps_reported_at + options_.between_reports_of_steps) {
      Record record = make_record();
      note_resources(record, started);
      options_.report_steps(record);
      steps_reported_at = RealClock::now();
    }
    if (fabric_.next_event() >= limit) {
      const Error error{ErrorCode::kAborted, "the step had not ended when the simulation did"};
      for (JobRunner& job : jobs_) job.abandon(error);
      return;
    }
    run_window();
    if (options_.report_progress && windows % 16 == 0 && RealClock::now() >= next_report) {
      next_report = RealClock::now() + 1s;
      report_progress();
    }
  }
}

void Simulation::run_window() {
  for (Ending ending : fabric_.run_window()) {
    if (jobs_[ending.task->job].is_over()) continue;  // It was abandoned.
    if (ending.task->durable && ending.status) ending.flaw = find_flaw_in_file(*ending.task);
    if (ending.flaw && flaws_.size() < kMostFlawsKept) {
      flaws_.push_back(fmt::format("{}, step {}, {}", scenario_.jobs[ending.task->job].name,
                                   jobs_[ending.task->job].steps().step(), *ending.flaw));
    }
    jobs_[ending.task->job].note(ending);
  }
}

std::optional<std::string> Simulation::find_flaw_in_file(const Task& task) {
  SimulatedHost& receiver = fabric_.host(task.roster->host_of(1));
  const Contents* saved = receiver.disk().find_durable(received_name(task));
  // The file may rightly be missing if the disk was replaced while the confirmation was in flight.
  if (saved != nullptr ? *saved == file_contents(task) : receiver.disks_replaced() > 0) return {};
  return fmt::format("{} is not whole on the disk of {}", file_name(task), receiver.id().name());
}

void Simulation::run_until(Duration time) {
  while (fabric_.next_event() < origin_ + time) run_window();
}

int Simulation::steps_ended() const {
  int steps = 0;
  for (const JobRunner& job : jobs_) steps += job.steps().step();
  return steps;
}

void Simulation::report_progress() {
  Record counters;
  for (const SimulatedNode* node : fabric_.nodes()) node->add_counters(counters);
  Progress progress{.simulated = fabric_.now() - origin_,
                    .steps_ended = steps_ended(),
                    .data_packets = counters.data_packets};
  for (const Job& job : scenario_.jobs) progress.steps += job.steps;
  options_.report_progress(progress);
}

Record Simulation::make_record() {
  Record record{.mode = "sim"};
  for (const JobRunner& job : jobs_) record.jobs.push_back(job.steps().record());
  record.faults.resize(scenario_.faults.size());
  LinkMeasures measures;
  for (SimulatedNode* node : fabric_.nodes()) {
    node->add_counters(record);
    measures.merge(node->links().measures(fabric_.now()));
    for (const auto& [state, time] : node->verdicts()) {
      record.verdicts.push_back({state, time - origin_});
    }
  }
  measures.add_to(record, context_.settings, origin_);
  for (const Link link : pictured_links(scenario_)) {
    const Port port = context_.settings.shape.port_towards(link.from, link.to);
    record.link_loads[link] = fabric_.node(link.from).links().history(port)->spans(origin_);
  }
  return record;
}

}  // namespace weft::sim
