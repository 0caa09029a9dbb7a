#include "lab/scenario/result.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <nlohmann/json.hpp>

#include "config/units.h"
#include "core/account/report.h"
#include "lab/scenario/blame.h"
#include "lab/scenario/ideal.h"

namespace weft {
namespace {

using Json = ScenarioResult;

constexpr double kInfinite = std::numeric_limits<double>::infinity();

// JSON has no infinity.
Json or_null(std::optional<double> value) {
  return value && std::isfinite(*value) ? Json(*value) : Json();
}

Json or_null(std::optional<Duration> time) {
  return time ? Json(to_seconds(*time)) : Json();
}

double by_nearest_rank(std::vector<double> values, size_t percent) {
  std::sort(values.begin(), values.end());
  return values[(values.size() * percent + 99) / 100 - 1];
}

Json describe_fabric(const Scenario& scenario) {
  const Settings& settings = scenario.settings;
  return {{"leaves", settings.shape.leaves},
          {"spines", settings.shape.spines},
          {"hosts_per_leaf", settings.shape.hosts_per_leaf},
          {"planes", settings.shape.planes},
          {"link_rate", format_rate(settings.link_rate)},
          {"paths", settings.paths()},
          {"payload", std::to_string(settings.payload_bytes) + "B"},
          {"buffer", format_size(settings.buffer_bytes)},
          {"switches", name_of(scenario.switches)},
          {"link_delay", format_duration(scenario.delays.link_delay)},
          {"link_delay_max", format_duration(scenario.delays.link_delay_max())},
          {"host_delay", format_duration(scenario.delays.host_delay)},
          {"host_jitter", format_duration(scenario.delays.host_jitter)},
          {"switch_jitter", format_duration(scenario.delays.switch_jitter)},
          {"down_notice", format_duration(scenario.delays.down_notice)},
          {"control_delay", format_duration(scenario.delays.control_delay)}};
}

// For each of the job's hosts in rank order, what it sent to each of its group.
Json describe_parts(const Workload& workload, int step) {
  Json parts = Json::array();
  for (int group = 0; group < workload.job().groups; ++group) {
    for (int rank = 0; rank < workload.job().hosts_per_group(); ++rank) {
      parts.push_back(workload.parts_sent(step, group, rank));
    }
  }
  return parts;
}

Json describe_transfers(const std::vector<Transfer>& transfers, const StepRecord& step) {
  Json all = Json::array();
  for (size_t index = 0; index < transfers.size(); ++index) {
    const auto& [from, to, bytes] = transfers[index];
    Json seconds;
    if (step.status.ok() && index < step.transfer_ends.size()) {
      // With skew, a transfer can be over before the step's time starts to run.
      seconds = std::max(0.0, to_seconds(step.transfer_ends[index] - step.start));
    }
    all.push_back({from, to, bytes, seconds});
  }
  return all;
}

Json describe_step(const StepRecord& step, double ideal_seconds) {
  Json described = {{"start_s", to_seconds(step.start)},
                    {"seconds", std::max(0.0, to_seconds(step.end - step.start))},
                    {"ideal_s", or_null(ideal_seconds)},
                    {"outcome", "ok"}};
  if (!step.status.ok()) {
    const Error& error = step.status.error();
    described["outcome"] = error.code == ErrorCode::kRefused ? "refused" : "failed";
    described["error"] = error.message;
  }
  return described;
}

// No host knows what the others, or the faults, leave of the fabric.
CallTable with_ideal(CallTable call, double ideal_seconds) {
  constexpr double kAlike = 1.005;
  if (std::isfinite(ideal_seconds) && ideal_seconds > kAlike * to_seconds(call.limit)) {
    set_limit(call, from_seconds(ideal_seconds),
              "the step's ideal: its bytes over what remains of the fabric's narrowest cut");
  }
  return call;
}

Json describe_job(const Workload& workload, const JobRecord& record, const Ideal& ideal) {
  const Job& job = workload.job();
  const bool is_drawn = job.kind == JobKind::kTransfers;
  const bool has_parts = job.kind == JobKind::kUnevenAllToAll;
  Json steps = Json::array();
  std::vector<double> slowdowns(job.steps, kInfinite);
  Ideal::Loads loads;
  std::set<HostId> left;
  std::vector<CallTable> calls;
  std::vector<int> step_of_call;
  for (int index = 0; index < job.steps; ++index) {
    if (index >= std::ssize(record.steps)) {
      steps.push_back({{"start_s", {}}, {"seconds", {}}, {"ideal_s", {}}, {"outcome", "skipped"}});
      continue;
    }
    const StepRecord& step = record.steps[index];
    left.insert(step.left.begin(), step.left.end());
    if (index == 0 || is_drawn || has_parts || !step.left.empty()) {
      loads = ideal.loads(workload, index, left);
    }
    const double ideal_seconds = ideal.seconds(loads, step.start);
    steps.push_back(describe_step(step, ideal_seconds));
    for (const CallTable& call : step.calls) {
      calls.push_back(with_ideal(call, ideal_seconds));
      step_of_call.push_back(index + 1);
    }
    if (!step.calls.empty()) {
      const auto own = std::span(calls).last(step.calls.size());
      steps.back()["causes"] = call_to_json(own[slowest_of(own)])["causes"];
    }
    if (step.calls.size() > 1 && job.groups > 1) {
      Json& seconds = steps.back()["group_seconds"];
      for (const CallTable& call : step.calls) seconds.push_back(to_seconds(call.took));
    }
    if (is_drawn) steps.back()["transfers"] = describe_transfers(workload.transfers(index), step);
    if (has_parts) steps.back()["parts"] = describe_parts(workload, index);
    if (job.survive) steps.back()["left"] = step.left;
    if (step.status.ok()) slowdowns[index] = steps.back()["seconds"].get<double>() / ideal_seconds;
  }
  Json described = {{"name", job.name},
                    {"kind", name_of(job.kind)},
                    {"size", format_size(job.size)},
                    {"ranks", workload.ranks()},
                    {"wrong", record.wrong},
                    {"steps", std::move(steps)},
                    {"p50_slowdown", or_null(by_nearest_rank(slowdowns, 50))},
                    {"p75_slowdown", or_null(by_nearest_rank(slowdowns, 75))},
                    {"p99_slowdown", or_null(by_nearest_rank(slowdowns, 99))}};
  if (!calls.empty()) {
    described["account"] = job_to_json(calls);
    described["account"]["slowest"]["step"] = step_of_call[slowest_of(calls)];
  }
  if (job.kind == JobKind::kAllReduce) described["algorithm"] = name_of(job.algorithm);
  if (job.has_tensor()) described["type"] = name_of(job.type);
  return described;
}

Json describe_fault(const Fault& fault, const FaultRecord& record,
                    std::optional<Duration> detected) {
  Json described = {{"kind", name_of(fault.kind)}};
  if (fault.is_on_link()) described["link"] = fault.where();
  if (fault.is_on_node()) described["node"] = fault.where();
  if (fault.kind == FaultKind::kStarve) described["nodes"] = fault.where();
  described["at_s"] = to_seconds(fault.at);
  described["packets_hit"] = record.packets_hit;
  described["data_packets_hit"] = record.data_packets_hit;
  described["detected_s"] = or_null(detected);
  described["last_packet_s"] = or_null(record.last_packet);
  return described;
}

void add_machines(Json& result, const std::vector<MachineRecord>& machines) {
  if (machines.empty()) return;
  double node_cpu_seconds = 0;
  Duration clock_error{};
  Json described = Json::array();
  for (const MachineRecord& machine : machines) {
    described.push_back({{"address", machine.address},
                         {"lost", machine.was_lost},
                         {"cores", machine.cores},
                         {"node_cpu_s", machine.node_cpu_seconds},
                         {"rank_cpu_s", machine.rank_cpu_seconds},
                         {"stolen_cpu_s", machine.stolen_cpu_seconds},
                         {"largest_daemon_bytes", machine.largest_daemon_bytes},
                         {"socket_overflows", machine.socket_overflows},
                         {"clock_offset_s", to_seconds(machine.clock_offset)},
                         {"clock_error_s", to_seconds(machine.clock_error)}});
    node_cpu_seconds += machine.node_cpu_seconds;
    clock_error = std::max(clock_error, machine.clock_error);
  }
  result["node_cpu_s"] = node_cpu_seconds;
  result["clock_error_s"] = to_seconds(clock_error);
  result["machines"] = std::move(described);
}

}  // namespace

ScenarioResult make_result(const Scenario& scenario, const Record& record) {
  WEFT_CHECK(record.jobs.size() == scenario.jobs.size());
  WEFT_CHECK(record.faults.size() == scenario.faults.size());
  Json result = {{"mode", record.mode},   {"policy", scenario.settings.policy},
                 {"seed", scenario.seed}, {"fabric", describe_fabric(scenario)},
                 {"jobs", Json::array()}, {"faults", Json::array()}};
  const Ideal ideal(scenario);
  for (int job = 0; job < std::ssize(scenario.jobs); ++job) {
    result["jobs"].push_back(describe_job(Workload(scenario, job), record.jobs[job], ideal));
  }
  for (size_t index = 0; index < scenario.faults.size(); ++index) {
    const Fault& fault = scenario.faults[index];
    result["faults"].push_back(describe_fault(fault, record.faults[index],
                                              detection_time(scenario, fault, record.verdicts)));
  }
  result["blamed"] = blamed(scenario.settings.shape, record.verdicts);
  result["named"] = named(record.verdicts);
  result["overload_ms"] = or_null(record.overload_ms);
  result["peak_load_2ms"] = or_null(record.peak_load_2ms);
  result["data_packets"] = record.data_packets;
  result["retransmitted_packets"] = record.retransmitted_packets;
  result["dropped_packets"] = record.dropped_packets;
  result["resent_acked_bytes"] = record.resent_acked_bytes;
  if (record.mode == "sim") {
    for (int kind = 0; kind < kPacketKinds; ++kind) {
      result["packets_sent"][name_of(static_cast<PacketKind>(kind))] = record.packets_sent[kind];
    }
    result["replans"] = record.replans;
  }
  result["wall_s"] = record.wall_seconds;
  result["cpu_s"] = record.cpu_seconds;
  result["peak_rss_bytes"] = record.peak_rss_bytes;
  add_machines(result, record.machines);
  for (const auto& [name, value] : scenario.tuning) result["tuning"][name] = value;
  for (const auto& [name, value] : record.extras) result[name] = or_null(value);
  return result;
}

int exit_status_of(const Record& record) {
  int status = 0;
  for (const JobRecord& job : record.jobs) {
    if (job.wrong > 0) return 3;
    for (const StepRecord& step : job.steps) {
      if (!step.status.ok()) status = 1;
    }
  }
  return status;
}

}  // namespace weft
