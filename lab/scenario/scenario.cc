#include "lab/scenario/scenario.h"

#include <bit>
#include <limits>
#include <numeric>
#include <set>

#include "config/fabric_table.h"
#include "config/table_reader.h"
#include "config/units.h"
#include "core/settings/driver_state.h"
#include "core/topology/names.h"
#include "lab/scenario/starvation.h"

namespace weft {
namespace {

constexpr std::string_view kJobKinds[] = {"allreduce", "reducescatter", "allgather", "alltoall",
                                          "alltoallv", "permutation",   "incast",    "transfers"};
constexpr std::string_view kPlacements[] = {"packed", "striped", "random"};
constexpr std::string_view kTypeNames[] = {"float32", "bfloat16"};
constexpr Element kTypes[] = {Element::kFloat32, Element::kBfloat16};
constexpr std::string_view kDiskFates[] = {"kept", "empty", "old"};

constexpr int kMostRanksPerHost = 64;
constexpr int kMostSteps = 1'000'000;
constexpr int kMostTransfers = 1'000'000;

void read_fabric(TableReader& table, Scenario& scenario) {
  Settings& settings = scenario.settings;
  read_fabric_settings(table, settings);
  table.choice("switches", scenario.switches, kSwitchKindNames);

  SimulatedDelays& delays = scenario.delays;
  table.parsed("link_delay", delays.link_delay, parse_duration);
  if (delays.link_delay < 1ns) table.fail("link_delay", "write at least \"1ns\"");
  Duration longest = delays.link_delay;
  table.parsed("link_delay_max", longest, parse_duration);
  if (longest < delays.link_delay) {
    table.fail("link_delay_max",
               fmt::format("no cable is quicker than link_delay; write {} or more",
                           format_duration(delays.link_delay)));
  }
  delays.link_delay_spread = longest - delays.link_delay;
  table.parsed("assumed_link_delay", delays.assumed_link_delay, parse_duration);
  table.parsed("host_delay", delays.host_delay, parse_duration);
  table.parsed("host_jitter", delays.host_jitter, parse_duration);
  table.parsed("switch_jitter", delays.switch_jitter, parse_duration);
  table.parsed("down_notice", delays.down_notice, parse_duration);
  table.parsed("control_delay", delays.control_delay, parse_duration);
  settings.hop_delay = delays.link_delay;

  SimulatedDriver& driver = delays.driver;
  table.integer("burst_length", driver.burst_length, 1, kLongestBurst);
  table.integer("run_length", driver.run_length, 1, driver.burst_length);
  table.parsed("receive_cost", driver.receive_cost, parse_duration);
  table.integer("receive_ring", driver.receive_ring, 64, 1 << 16);
  table.parsed("send_cost", driver.send_cost, parse_duration);
  table.parsed("switch_cost", delays.switch_cost, parse_duration);
}

void read_hashing(TableReader& table, Scenario& scenario) {
  const Shape& shape = scenario.settings.shape;
  Hashing& hashing = scenario.hashing.emplace();
  table.boolean("priority_class", hashing.has_priority_class);
  table.boolean("racks_known", hashing.are_racks_known);
  if (!hashing.are_racks_known && shape.hosts() > NodeId::kMostSwitchesPerTier) {
    table.fail("racks_known", fmt::format("that suits at most {} hosts; write true",
                                          NodeId::kMostSwitchesPerTier));
  }
  table.integer("source_ports", hashing.source_ports, 1, Shape::kMostSourcePorts);
  table.parsed("assumed_link_rate", hashing.assumed_link_rate, parse_rate);
  if (shape.planes > 1) table.fail("planes", "a network that hashes has one plane; write 1");
}

void read_groups(TableReader& table, Job& job) {
  int groups = 1;
  table.integer("groups", groups, 1, std::max<int64_t>(1, std::ssize(job.hosts) / 2));
  if (job.hosts.size() % groups != 0) {
    return table.fail("groups",
                      fmt::format("the groups must be equal; write a divisor of the job's {} hosts",
                                  job.hosts.size()));
  }
  job.groups = groups;
}

void read_tensor(TableReader& table, Job& job) {
  size_t type = 0;
  table.choice("type", type, kTypeNames);
  job.type = kTypes[type];
  table.integer("ranks_per_host", job.ranks_per_host, 1, kMostRanksPerHost);
  if (job.size % size_of(job.type) != 0) {
    table.fail("size", fmt::format("a tensor holds {}; write a multiple of {}B", name_of(job.type),
                                   size_of(job.type)));
  }
  const int64_t least = int64_t{job.ranks_per_group()} * size_of(job.type);
  if (job.is_sharded() && job.size < least) {
    table.fail("size", fmt::format("that is the whole tensor, of which each of {} ranks has a "
                                   "part; write at least {}B",
                                   job.ranks_per_group(), least));
  }
}

void read_all_reduce(TableReader& table, Job& job) {
  size_t algorithm = 0;
  table.choice("algorithm", algorithm, kAlgorithmNames);
  job.algorithm = static_cast<Algorithm>(algorithm);
  table.integer("regroup_at", job.regroup_at, 1, kMostSteps);
  table.boolean("survive", job.survive);
  if (job.survive && job.algorithm != Algorithm::kAuto) {
    table.fail("survive", "a group that shrinks must choose its algorithm; write \"auto\"");
  }
  if (job.survive && job.regroup_at > 0) {
    table.fail("survive", "its groups form anew only when they lose a host; remove regroup_at");
  }
  if (job.algorithm == Algorithm::kHalvingDoubling &&
      !std::has_single_bit<unsigned>(job.hosts_per_group())) {
    table.fail("algorithm", fmt::format("halving-doubling needs a power of two of hosts, not {}; "
                                        "change the hosts, or write \"ring\" or \"auto\"",
                                        job.hosts_per_group()));
  }
}

void read_transfers(TableReader& table, Job& job) {
  table.require("count", "100");
  table.integer("count", job.count, 1, kMostTransfers);
  table.parsed("min_size", job.min_size, parse_size);
  if (job.size > 0 && (job.min_size < 1 || job.min_size > job.size)) {
    table.fail("min_size", fmt::format("write a size from 1B to {}", format_size(job.size)));
  }
  table.boolean("durable", job.durable);
}

Job read_job(TableReader& table, const Scenario& scenario) {
  const Shape& shape = scenario.settings.shape;
  Job job;
  job.name = table.text("name").value_or(fmt::format("job{}", scenario.jobs.size()));
  for (const Job& other : scenario.jobs) {
    if (other.name == job.name) table.fail("name", "another job has this name; choose a new one");
  }
  table.require("kind", "\"allreduce\"");
  table.choice("kind", job.kind, kJobKinds);
  table.set_title(fmt::format("a [[job]] of kind {}", name_of(job.kind)));

  job.hosts.resize(shape.hosts());
  std::iota(job.hosts.begin(), job.hosts.end(), 0);
  table.parsed("hosts", job.hosts, [&](auto& text) { return parse_hosts(text, shape); });
  if (job.hosts.size() < 2) table.fail("hosts", "a job needs two hosts or more; add some");
  table.choice("placement", job.placement, kPlacements);

  table.require("size", "\"64MiB\"");
  table.parsed("size", job.size, parse_size);
  if (job.size == 0) table.fail("size", "there is nothing to send; write a larger size");
  job.min_size = job.size;
  table.integer("steps", job.steps, 1, kMostSteps);
  table.parsed("start", job.start, parse_duration);
  table.parsed("gap", job.gap, parse_duration);
  table.parsed("skew", job.skew, parse_duration);
  table.parsed("late", job.late, [&](auto& text) { return parse_hosts(text, shape); });
  const auto takes_part = [&](HostId host) { return std::ranges::count(job.hosts, host) > 0; };
  if (!job.late.empty() && (job.skew == 0s || !std::ranges::all_of(job.late, takes_part))) {
    table.fail("late", "name hosts of this job, and say with `skew` how late they are");
  }
  table.parsed("timeout", job.timeout, parse_duration);
  if (job.timeout == 0s) table.fail("timeout", "every step would fail; write a longer time");

  if (job.kind != JobKind::kTransfers) read_groups(table, job);
  if (job.has_tensor()) read_tensor(table, job);
  if (job.kind == JobKind::kTransfers || job.kind == JobKind::kUnevenAllToAll) {
    table.number("zipf", job.zipf, 0, 100);
  }
  if (job.kind == JobKind::kAllReduce) read_all_reduce(table, job);
  if (job.kind == JobKind::kTransfers) read_transfers(table, job);
  return job;
}

void read_burst(TableReader& table, Fault& fault) {
  Duration burst = kForever;
  table.parsed("burst", burst, parse_duration);
  if (burst == kForever) return;
  if (burst == 0s) table.fail("burst", "write a time longer than zero, or leave it out");
  if (fault.by_size) table.fail("burst", "a burst drops packets of every size; remove by_size");
  fault.burst = burst;
}

void read_link_fault(TableReader& table, const Shape& shape, Fault& fault) {
  table.require("link", "\"leaf0>spine0\"");
  table.parsed("link", fault.links, [&](auto& text) { return parse_link(text, shape); });
  if (fault.kind == FaultKind::kFlap) {
    table.require("period", "\"10ms\"");
    table.parsed("period", fault.period, parse_duration);
    if (fault.period == 0s) table.fail("period", "write a time longer than zero");
  }
  if (fault.kind >= FaultKind::kLoss) {
    table.require("share", "0.02");
    table.number("share", fault.share, 0, 1);
  }
  if (fault.kind == FaultKind::kDegrade && fault.share < 1e-6) {
    table.fail("share",
               "the link would carry nothing; write a larger share, or use the kind \"down\"");
  }
  if (fault.kind == FaultKind::kBackground && fault.share < 1e-6) {
    table.fail("share", "there would be no traffic; write a larger share, or remove the fault");
  }
  if (fault.kind == FaultKind::kBlackhole) {
    table.parsed("over", fault.over, parse_size);
    table.boolean("data_only", fault.data_only);
  }
  if (fault.kind == FaultKind::kLoss || fault.kind == FaultKind::kCorrupt) {
    table.boolean("by_size", fault.by_size);
  }
  if (fault.kind == FaultKind::kLoss) read_burst(table, fault);
}

void read_node_fault(TableReader& table, const Shape& shape, Fault& fault) {
  table.require("node", "\"host0\"");
  table.parsed("node", fault.node, [&](auto& text) { return parse_node(text, shape); });
  if (fault.kind == FaultKind::kKill) {
    table.choice("disk", fault.disk, kDiskFates);
    table.boolean("application", fault.application);
  }
  if (fault.kind == FaultKind::kAbsent) {
    if (!fault.node.is_host()) {
      table.fail("node", "only a host can be absent; use the kind \"kill\"");
    }
    if (fault.at != 0s) table.fail("at", "an absent host has never joined; leave it out");
  }
}

void read_starvation(TableReader& table, const Shape& shape, Fault& fault) {
  table.require("nodes", "\"rack0\"");
  table.parsed("nodes", fault.starved, [&](auto& text) {
    fault.starved_as_written = text;
    return parse_starved(text, shape);
  });
  table.require("share", "0.2");
  table.number("share", fault.share, 0.001, 0.999);
  table.require("freeze", "\"200ms\"");
  table.parsed("freeze", fault.freeze, parse_duration);
  if (fault.freeze < 1us || fault.freeze > 1h) {
    table.fail("freeze", "write a time from \"1us\" to \"3600s\"");
  }
}

Fault read_fault(TableReader& table, const Shape& shape) {
  Fault fault;
  table.require("kind", "\"down\"");
  table.choice("kind", fault.kind, fault_kind_names());
  table.set_title(fmt::format("a fault of kind {}", name_of(fault.kind)));
  table.parsed("at", fault.at, parse_duration);
  table.parsed("until", fault.until, parse_duration);
  if (fault.until <= fault.at) {
    table.fail("until", fmt::format("the fault would end before it began; write a time after {}",
                                    format_duration(fault.at)));
  }
  if (fault.is_on_link()) read_link_fault(table, shape, fault);
  if (fault.is_on_node()) read_node_fault(table, shape, fault);
  if (fault.kind == FaultKind::kStarve) read_starvation(table, shape, fault);
  if (fault.kind == FaultKind::kReorder || fault.kind == FaultKind::kStale) {
    table.require("delay", "\"50ms\"");
    table.parsed("delay", fault.delay, parse_duration);
  }
  return fault;
}

}  // namespace

std::string_view name_of(JobKind kind) {
  return kJobKinds[static_cast<size_t>(kind)];
}

std::vector<NodeId> Scenario::absent_hosts() const {
  std::set<NodeId> absent;
  for (const Fault& fault : faults) {
    if (fault.kind == FaultKind::kAbsent) absent.insert(fault.node);
  }
  return {absent.begin(), absent.end()};
}

Result<Scenario> parse_scenario(std::string_view text, std::string_view file_name) {
  const Result<toml::table> document = TableReader::parse(text, file_name);
  if (!document) return document.error();
  Scenario scenario{.text = std::string(text)};
  TableReader top(*document, file_name, "a scenario");
  top.integer("seed", scenario.seed, 0, std::numeric_limits<int64_t>::max());
  const toml::table* fabric = top.table("fabric");
  const toml::table* hashing = top.table("hashing");
  const toml::table* tuning = top.table("tuning");
  const std::vector<const toml::table*> jobs = top.tables("job");
  const std::vector<const toml::table*> faults = top.tables("fault");
  Status status = top.finish();
  if (!status) return status.error();
  if (fabric == nullptr) top.fail("fabric", "add a [fabric] table with its shape and link_rate");
  if (jobs.empty()) top.fail("job", "there is nothing to do; add a [[job]]");
  status = top.finish();

  const auto read = [&](const toml::table* keys, const char* title, auto read_keys) {
    if (!status || keys == nullptr) return;
    TableReader table(*keys, file_name, title);
    read_keys(table);
    status = table.finish();
  };
  read(fabric, "[fabric]", [&](TableReader& table) { read_fabric(table, scenario); });
  read(hashing, "[hashing]", [&](TableReader& table) { read_hashing(table, scenario); });
  read(tuning, "[tuning]", [&](TableReader& table) {
    read_tuning(table, *tuning, scenario.settings.tuning, scenario.tuning);
  });
  for (const toml::table* job : jobs) {
    read(job, "a [[job]]",
         [&](TableReader& table) { scenario.jobs.push_back(read_job(table, scenario)); });
  }
  for (const toml::table* fault : faults) {
    read(fault, "a [[fault]]", [&](TableReader& table) {
      scenario.faults.push_back(read_fault(table, scenario.settings.shape));
      const NodeId node = scenario.faults.back().node;
      if (node.is_controller() && node.index() > 0) {
        table.fail("node", "a scenario's fabric has no standbys; write \"controller\"");
      }
    });
  }
  if (!status) return status.error();
  return scenario;
}

namespace {

// What `weft fault` calls a key of a [[fault]].
std::string option_for(std::string_view key) {
  if (key == "kind") return "the kind";
  if (key == "link" || key == "node") return fmt::format("a {}", key);
  if (key == "nodes") return "the nodes";
  if (key == "at") return "--after";
  if (key == "until") return "--for";
  if (key == "by_size") return "--by-size";
  return fmt::format("--{}", key);
}

}  // namespace

Result<Fault> parse_fault(std::string_view text, const Shape& shape) {
  const Result<toml::table> document = TableReader::parse(text, "");
  if (!document) return document.error();
  TableReader table(*document, "", "a fault");
  table.speak_of_options(option_for);
  Fault fault = read_fault(table, shape);
  if (const Status status = table.finish(); !status) return status.error();
  return fault;
}

Status override_scenario(Scenario& scenario, const std::optional<std::string>& policy,
                         std::optional<uint64_t> seed) {
  scenario.seed = seed.value_or(scenario.seed);
  if (!policy) return {};
  const std::span<const std::string_view> names = policy_names();
  if (std::find(names.begin(), names.end(), *policy) == names.end()) {
    return Error{ErrorCode::kInvalid, fmt::format("there is no policy \"{}\"; choose one of {}",
                                                  *policy, fmt::join(names, ", "))};
  }
  scenario.settings.policy = *policy;
  return {};
}

}  // namespace weft
