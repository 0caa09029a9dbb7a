#include "lab/testbed/run.h"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>

#include "config/units.h"
#include "lab/scenario/link_load.h"
#include "lab/testbed/agent/machine_agent.h"
#include "lab/testbed/call_collector.h"
#include "lab/testbed/nodes/planning.h"
#include "lab/testbed/scratch_directory.h"

namespace weft::testbed {
namespace {

constexpr Duration kPollPeriod = 20ms;

Status check_limits(const Scenario& scenario, bool is_shaped) {
  for (const Fault& fault : scenario.faults) {
    if (Status suits = check_fault_suits(fault, scenario.switches, is_shaped); !suits) return suits;
  }
  for (const Job& job : scenario.jobs) {
    if (job.algorithm <= Algorithm::kAutoFixed) continue;
    return Error{
        ErrorCode::kInvalid,
        fmt::format("only the simulator can force {}, which auto chooses where it is best; "
                    "use auto in job \"{}\"",
                    name_of(job.algorithm), job.name)};
  }
  if (scenario.faults.size() <= Launcher::kMostFaults) return {};
  return Error{ErrorCode::kInvalid,
               fmt::format("real processes take at most {} faults; remove some, or use `weft sim`",
                           Launcher::kMostFaults)};
}

std::string describe(const Settings& settings) {
  const Shape& shape = settings.shape;
  return fmt::format(
      "{}{} leaves, {} spines, {} hosts per leaf, {}, payload {}, buffer {}, {} paths, policy {}",
      shape.planes > 1 ? fmt::format("{} planes of ", shape.planes) : "", shape.leaves,
      shape.spines, shape.hosts_per_leaf, format_rate(settings.link_rate),
      format_size(settings.payload_bytes), format_size(settings.buffer_bytes), settings.paths(),
      settings.policy);
}

// A scenario's switches and rate describe an IP network only for the ideal, so just hosts count.
Status check_ip_fit(const Scenario& scenario, const Cluster& cluster) {
  const int hosts = scenario.settings.shape.hosts();
  if (hosts == cluster.settings().shape.hosts() &&
      hosts == std::ssize(cluster.topology().hosts())) {
    return {};
  }
  return Error{ErrorCode::kInvalid,
               fmt::format("the scenario needs {} hosts in racks of one size, but the fabric in {} "
                           "has {} in {} racks; change one to match the other",
                           hosts, cluster.directory().string(), cluster.topology().hosts().size(),
                           cluster.settings().shape.leaves)};
}

Status check_shape_fit(const Scenario& scenario, const Cluster& cluster) {
  if (cluster.plan().switches == SwitchKind::kIp) return check_ip_fit(scenario, cluster);
  if (cluster.plan().cabling.is_planned()) {
    return Error{ErrorCode::kInvalid,
                 "scenarios describe full grids, and this fabric has a cabling plan; measure it "
                 "with `weft bench`"};
  }
  if (describe(scenario.settings) != describe(cluster.settings())) {
    return Error{ErrorCode::kInvalid,
                 fmt::format("the scenario asks for {}, but the fabric in {} has {}; change one to "
                             "match the other",
                             describe(scenario.settings), cluster.directory().string(),
                             describe(cluster.settings()))};
  }
  return {};
}

Status check_fit(const Scenario& scenario, const Cluster& cluster) {
  if (Status fits = check_shape_fit(scenario, cluster); !fits) return fits;
  if (scenario.switches != cluster.plan().switches) {
    return Error{ErrorCode::kInvalid,
                 fmt::format("the scenario asks for {0} switches, but the fabric in {1} has {2} "
                             "ones; write switches = \"{2}\" under [fabric]",
                             name_of(scenario.switches), cluster.directory().string(),
                             name_of(cluster.plan().switches))};
  }
  if (!scenario.tuning.empty() && scenario.tuning != cluster.plan().tuning) {
    return Error{ErrorCode::kInvalid,
                 "a running fabric keeps its own tuning; move [tuning] to its cluster.toml"};
  }
  if (!scenario.absent_hosts().empty()) {
    return Error{ErrorCode::kInvalid,
                 "no host is absent from a fabric that is running; leave out --fabric, or use "
                 "kind = \"kill\""};
  }
  return check_limits(scenario, cluster.plan().network.shaped);
}

// How far ahead a step must be announced to reach every process in time. Waking each process of a
// machine takes some tens of microseconds.
Duration notice_needed(const Scenario& scenario, const Cluster& cluster,
                       const AgentClient& agents) {
  std::vector<int> processes;
  for (const Machine& machine : cluster.machines()) {
    processes.push_back(static_cast<int>(machine.nodes.size()));
  }
  for (const Job& job : scenario.jobs) {
    for (HostId host : job.hosts) {
      processes[cluster.machine_of(NodeId::host(host))] += job.ranks_per_host;
    }
  }
  return 5ms + 50us * (std::ranges::max(processes) + agents.size()) +
         8 * agents.largest_clock_error();
}

Status begin(const Scenario& scenario, AgentClient& agents) {
  AgentRequest request;
  Begin& parameters = *request.mutable_begin();
  parameters.set_scenario(scenario.text);
  parameters.set_seed(scenario.seed);
  parameters.set_run_id(fresh_seed());
  for (size_t job = 0; job < scenario.jobs.size(); ++job) {
    std::string& id = *parameters.add_group_ids();
    id.resize(16);
    fill_with_entropy(std::as_writable_bytes(std::span(id)));
  }
  const auto answers = agents.call_all(request);
  return answers ? Status() : answers.error();
}

// Gives up once no further node has come up for `timeout`.
Status wait_until_up(AgentClient& agents, Duration timeout) {
  AgentRequest request;
  request.mutable_get_pending_nodes();
  size_t fewest = SIZE_MAX;
  for (Instant give_up = kNever;;) {
    const auto answers = agents.call_all(request);
    if (!answers) return answers.error();
    std::vector<std::string> names;
    for (const AgentReply& answer : *answers) {
      for (int node : answer.pending_nodes().nodes()) {
        names.push_back(NodeId::from_bits(node).name());
      }
    }
    if (names.empty()) return {};
    if (names.size() < fewest) give_up = clock_now() + timeout;
    fewest = std::min(fewest, names.size());
    if (clock_now() > give_up) {
      return Error{
          ErrorCode::kUnavailable,
          fmt::format("{} nodes did not come up, among them {}; see that the controller "
                      "runs and that UDP passes between the machines",
                      names.size(),
                      fmt::join(std::span(names).first(std::min<size_t>(names.size(), 5)), ", "))};
    }
    for (const Instant again = clock_now() + kPollPeriod; clock_now() < again;) {
      if (Status status = agents.wait(again); !status) return status;
    }
  }
}

void add_measurements(Record& record, const Measurements& measurements, int machine,
                      const StepCoordinator& coordinator) {
  for (const auto& [id, measured] : measurements.faults()) {
    if (id < 0 || id >= std::ssize(record.faults)) continue;
    FaultRecord& fault = record.faults[id];
    fault.packets_hit += measured.packets_hit();
    fault.data_packets_hit += measured.data_packets_hit();
    if (!measured.has_last_packet()) continue;
    const std::optional last_packet = coordinator.reading_at(machine, measured.last_packet());
    fault.last_packet = std::max(fault.last_packet, last_packet);
  }
  for (const Measurements::Verdict& verdict : measurements.verdicts()) {
    // Switches that start apart find each other silent at first, which is no part of the scenario.
    if (coordinator.reading_at(machine, verdict.time()) < 0s) continue;
    const auto node = [](uint32_t bits) { return NodeId::from_bits(static_cast<int>(bits)); };
    record.verdicts.push_back({{.link = {node(verdict.from()), node(verdict.to())},
                                .version = verdict.version(),
                                .condition = static_cast<Condition>(verdict.condition()),
                                .prober = node(verdict.prober())},
                               coordinator.reading_at(machine, verdict.time())});
  }
  if (measurements.has_overload_ms()) {
    record.overload_ms = std::max(record.overload_ms.value_or(0), measurements.overload_ms());
    record.peak_load_2ms = std::max(record.peak_load_2ms.value_or(0), measurements.peak_load_2ms());
  }
  record.data_packets += measurements.data_packets();
  record.retransmitted_packets += measurements.retransmitted_packets();
  record.dropped_packets += measurements.dropped_packets();
  record.resent_acked_bytes += measurements.resent_acked_bytes();
  record.cpu_seconds += measurements.node_cpu_seconds() + measurements.rank_cpu_seconds();
  record.peak_rss_bytes += measurements.peak_rss_bytes();
}

void add_link_loads(Record& record, const std::vector<Link>& links,
                    const Measurements& measurements, int machine,
                    const StepCoordinator& coordinator) {
  for (const Measurements::Load& load : measurements.loads()) {
    if (load.link() < 0 || load.link() >= std::ssize(links)) continue;
    record.link_loads[links[load.link()]].push_back(
        {coordinator.reading_at(machine, load.start()),
         coordinator.reading_at(machine, load.start() + load.length()), load.bytes()});
  }
}

// The agents must have been sent Begin, and their nodes must have been started.
Result<Record> conduct(const Scenario& scenario, const Cluster& cluster, AgentClient& agents,
                       Duration timeout, Instant began, const Progress& progress) {
  if (Status up = wait_until_up(agents, timeout); !up) return up.error();
  progress(
      fmt::format("the fabric is up after {}", rounded_seconds(to_seconds(clock_now() - began))));
  if (Status measured = agents.measure_clocks(); !measured) return measured.error();
  AgentRequest request;
  request.mutable_start_ranks();
  if (const auto started = agents.call_all(request); !started) return started.error();

  agents.carry_on_without_hostless(progress);
  StepCoordinator coordinator(scenario, agents, notice_needed(scenario, cluster, agents), progress);
  Result<std::vector<JobRecord>> jobs = coordinator.run();
  if (!jobs) return jobs.error();

  if (Status measured = agents.measure_clocks(); !measured) return measured.error();
  request.mutable_finish();
  const auto answers = agents.call_all(request);
  if (!answers) return answers.error();
  Record record{.mode = "run", .jobs = std::move(*jobs)};
  record.faults.resize(scenario.faults.size());
  CallCollector calls;
  for (int machine = 0; machine < agents.size(); ++machine) {
    const Measurements& measurements = (*answers)[machine].measurements();
    add_measurements(record, measurements, machine, coordinator);
    add_link_loads(record, pictured_links(scenario), measurements, machine, coordinator);
    for (const Measurements::Account& account : measurements.accounts()) {
      calls.add(account.encoded(), coordinator.reading_at(machine, account.ended()));
    }
    record.machines.push_back({.address = cluster.launcher_address(machine).ip(),
                               .was_lost = !(*answers)[machine].has_measurements(),
                               .cores = measurements.cores(),
                               .node_cpu_seconds = measurements.node_cpu_seconds(),
                               .rank_cpu_seconds = measurements.rank_cpu_seconds(),
                               .stolen_cpu_seconds = measurements.stolen_cpu_seconds(),
                               .largest_daemon_bytes = measurements.largest_daemon_bytes(),
                               .socket_overflows = measurements.socket_overflows(),
                               .clock_offset = agents.clock(machine).offset(),
                               .clock_error = agents.clock(machine).largest_error()});
  }
  calls.add_tables(scenario, record);
  record.wall_seconds = to_seconds(clock_now() - began);
  return record;
}

SignalWatch fail_on_interrupt(EventLoop& loop, std::function<void(const Error&)> fail) {
  return SignalWatch(loop, {SIGINT, SIGTERM, SIGHUP}, [fail](int) {
    fail({ErrorCode::kAborted, "interrupted; there is no result"});
  });
}

}  // namespace

Result<Record> run_on_new_fabric(const Scenario& scenario, const Progress& progress,
                                 const std::filesystem::path& kept) {
  if (scenario.switches == SwitchKind::kExternal) {
    return Error{ErrorCode::kInvalid,
                 "external switches cannot be started here; name their fabric with --fabric"};
  }
  if (Status fits = check_limits(scenario, true); !fits) return fits.error();
  const Instant began = clock_now();
  raise_descriptor_limit();
  EventLoop loop;
  std::optional<AgentClient> agents;
  const SignalWatch interrupt =
      fail_on_interrupt(loop, [&](const Error& error) { agents->fail(error); });

  const auto directory = ScratchDirectory::make();
  if (!directory) return directory.error();
  ClusterPlan plan = plan_local_cluster(scenario.settings, scenario.switches);
  plan.tuning = scenario.tuning;
  const Result<Cluster> cluster =
      Cluster::create(kept.empty() ? (*directory)->path() / "fabric" : kept, plan);
  if (!cluster) return cluster.error();
  const auto launcher = Launcher::open(*cluster, 0);
  if (!launcher) return launcher.error();

  auto sockets = socket_pair();
  if (!sockets) return sockets.error();
  MachineAgent agent(loop, *cluster, 0, **launcher, FabricKey());
  agent.serve(std::move(sockets->first));
  agents.emplace(loop, *cluster, FabricKey());
  agents->adopt(std::move(sockets->second));
  Timer crash_check(loop, [&] {
    for (const NodeCrash& crash : (*launcher)->take_crashes()) agents->fail(crash.error);
    crash_check.set(clock_now() + 500ms);
  });
  crash_check.set(clock_now());

  if (Status begun = begin(scenario, *agents); !begun) return begun.error();
  progress(fmt::format("starting {} nodes", (*launcher)->nodes().size()));
  if (Status started = (*launcher)->start_all(scenario.absent_hosts()); !started) {
    return started.error();
  }
  return conduct(scenario, *cluster, *agents, 30s, began, progress);
}

Result<Record> run_on_fabric(const Scenario& scenario, const Cluster& cluster, Duration timeout,
                             const Progress& progress) {
  if (Status fits = check_fit(scenario, cluster); !fits) return fits.error();
  const Result<FabricKey> token = read_channel_key(cluster);
  if (!token) return token.error();
  raise_descriptor_limit();
  EventLoop loop;
  AgentClient agents(loop, cluster, *token);
  const SignalWatch interrupt =
      fail_on_interrupt(loop, [&](const Error& error) { agents.fail(error); });
  progress(fmt::format("connecting to {} machines", agents.size()));
  if (Status connected = agents.connect(timeout); !connected) return connected.error();
  const Instant began = clock_now();
  if (Status begun = begin(scenario, agents); !begun) return begun.error();
  return conduct(scenario, cluster, agents, timeout, began, progress);
}

}  // namespace weft::testbed
