#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "config/units.h"
#include "core/account/quantile.h"
#include "core/account/report.h"
#include "lab/scenario/result.h"

namespace weft {
namespace {

using Json = ScenarioResult;

constexpr size_t kMostRows = 12;

std::string text(const Json& value) {
  return value.is_string() ? value.get<std::string>() : value.dump();
}

std::string time_or_dash(const Json& seconds) {
  return seconds.is_null() ? "-" : rounded_seconds(seconds.get<double>());
}

std::string ratio_or_dash(const Json& ratio) {
  return ratio.is_null() ? "-" : fmt::format("{:.3f}", ratio.get<double>());
}

Json slowdown_of(const Json& step) {
  if (step["outcome"] != "ok" || step["ideal_s"].is_null()) return {};
  return step["seconds"].get<double>() / step["ideal_s"].get<double>();
}

// All of a few steps, or the worst of many, in their order.
std::vector<size_t> steps_to_show(const Json& steps) {
  std::vector<size_t> shown;
  for (size_t index = 0; index < steps.size(); ++index) {
    if (steps[index]["outcome"] != "skipped") shown.push_back(index);
  }
  const auto badness = [&](size_t index) {
    const Json slowdown = slowdown_of(steps[index]);
    return slowdown.is_null() ? 1e300 : slowdown.get<double>();
  };
  std::stable_sort(shown.begin(), shown.end(),
                   [&](size_t first, size_t second) { return badness(first) > badness(second); });
  shown.resize(std::min(shown.size(), kMostRows));
  std::sort(shown.begin(), shown.end());
  return shown;
}

std::string summarize_job(const Json& job) {
  const Json& steps = job["steps"];
  std::string lines = fmt::format("\n{}\n", name_job(job));
  constexpr const char* kRow = "  {:>6} {:>10} {:>10} {:>10} {:>9}  {}\n";
  lines += fmt::format(kRow, "step", "start", "time", "ideal", "slowdown", "outcome");
  const std::vector<size_t> shown = steps_to_show(steps);
  for (size_t index : shown) {
    const Json& step = steps[index];
    std::string reason = step.contains("error") ? ": " + text(step["error"]) : "";
    if (const auto left = step.value("left", std::vector<int>()); !left.empty()) {
      reason += fmt::format("; host{} left", fmt::join(left, ", host"));
    }
    if (const auto groups = step.value("group_seconds", std::vector<double>()); !groups.empty()) {
      reason += fmt::format("; half of the groups in {}, 90% in {}",
                            rounded_seconds(quantile_of(groups, 50)),
                            rounded_seconds(quantile_of(groups, 90)));
    }
    lines += fmt::format(kRow, index + 1, time_or_dash(step["start_s"]),
                         time_or_dash(step["seconds"]), time_or_dash(step["ideal_s"]),
                         ratio_or_dash(slowdown_of(step)), text(step["outcome"]) + reason);
  }
  if (shown.size() < steps.size()) {
    const auto skipped = std::count_if(
        steps.begin(), steps.end(), [](const Json& step) { return step["outcome"] == "skipped"; });
    lines += fmt::format("  (the worst {} of {} steps; {} skipped)\n", shown.size(), steps.size(),
                         skipped);
  }
  lines += fmt::format("  slowdown p50 {}, p99 {}; wrong results: {}\n",
                       ratio_or_dash(job["p50_slowdown"]), ratio_or_dash(job["p99_slowdown"]),
                       text(job["wrong"]));
  return job.contains("account") ? lines + format_job(job["account"]) : lines;
}

// The time from `earlier` to `later`, or zero if that is negative.
std::string delay(const Json& earlier, const Json& later) {
  if (earlier.is_null() || later.is_null()) return "-";
  return rounded_seconds(std::max(0.0, later.get<double>() - earlier.get<double>()));
}

std::string summarize_faults(const Json& faults) {
  if (faults.empty()) return "";
  constexpr const char* kRow = "  {:<10} {:<16} {:>9} {:>12} {:>15} {:>15}\n";
  std::string lines = "\n" + fmt::format(kRow, "fault", "on", "at", "packets hit", "detected after",
                                         "avoided after");
  for (const Json& fault : faults) {
    lines += fmt::format(kRow, text(fault["kind"]),
                         fault.value("link", fault.value("node", fault.value("nodes", ""))),
                         time_or_dash(fault["at_s"]), text(fault["packets_hit"]),
                         delay(fault["at_s"], fault["detected_s"]),
                         delay(fault["detected_s"], fault["last_packet_s"]));
  }
  return lines;
}

std::string summarize_blame(const Json& blamed) {
  std::vector<std::string> names = blamed;
  if (names.empty()) return "nothing";
  if (names.size() > kMostRows) {
    names.resize(kMostRows);
    names.push_back(fmt::format("and {} more", blamed.size() - kMostRows));
  }
  return fmt::format("{}", fmt::join(names, ", "));
}

// A run on such a machine times its neighbours as much as it times Weft.
std::string describe_starvation(const Json& result) {
  constexpr double kHarmlessCores = 0.05;
  Json worst;
  double most = kHarmlessCores;
  for (const Json& machine : result.value("machines", Json::array())) {
    const double cores = machine.value("stolen_cpu_s", 0.0) / result["wall_s"].get<double>();
    if (cores < most) continue;
    most = cores;
    worst = machine["address"];
  }
  if (worst.is_null()) return "";
  return fmt::format("starved: its hypervisor withheld {:.2f} cores from the machine at {}\n", most,
                     text(worst));
}

}  // namespace

std::string name_job(const ScenarioResult& job) {
  const std::string algorithm = job.contains("algorithm") ? text(job["algorithm"]) + " " : "";
  return fmt::format("{}: {}{} of {} on {} hosts", text(job["name"]), algorithm, text(job["kind"]),
                     text(job["size"]), job["ranks"].size());
}

std::string summarize_fabric(const ScenarioResult& result) {
  const Json& fabric = result["fabric"];
  return fmt::format("{}: {} leaves of {} hosts, {} spines, {} links",
                     result["mode"] == "sim" ? "Simulated time" : "Real processes",
                     text(fabric["leaves"]), text(fabric["hosts_per_leaf"]), text(fabric["spines"]),
                     text(fabric["link_rate"]));
}

std::string summarize(const ScenarioResult& result) {
  std::string lines = fmt::format("{}; policy {}, seed {}\n", summarize_fabric(result),
                                  text(result["policy"]), text(result["seed"]));
  for (const Json& job : result["jobs"]) lines += summarize_job(job);
  lines += summarize_faults(result["faults"]);
  lines += fmt::format("\nmarked failed: {}\n", summarize_blame(result["blamed"]));
  if (!result["named"].empty()) {
    lines += fmt::format("named as lossy or slow: {}\n", summarize_blame(result["named"]));
  }
  if (!result["overload_ms"].is_null()) {
    lines += fmt::format("overload: longest {}; peak load over 2 ms {}\n",
                         rounded_seconds(result["overload_ms"].get<double>() / 1e3),
                         ratio_or_dash(result["peak_load_2ms"]));
  }
  lines +=
      fmt::format("packets: {} of data, {} sent again, {} dropped; {} acknowledged bytes resent\n",
                  text(result["data_packets"]), text(result["retransmitted_packets"]),
                  text(result["dropped_packets"]), text(result["resent_acked_bytes"]));
  if (result.value("clock_error_s", 0.0) > 0) {
    lines += fmt::format("clocks: the offsets of {} machines are known to within {}\n",
                         result["machines"].size(), time_or_dash(result["clock_error_s"]));
  }
  for (const Json& machine : result.value("machines", Json::array())) {
    if (!machine.value("lost", false)) continue;
    lines += fmt::format("lost: the machine at {}, whose links' loads and drops are not counted\n",
                         text(machine["address"]));
  }
  lines += describe_starvation(result);
  return lines + fmt::format("cost: {} of wall time, {} of CPU, {} of memory\n",
                             time_or_dash(result["wall_s"]), time_or_dash(result["cpu_s"]),
                             rounded_bytes(result["peak_rss_bytes"].get<double>()));
}

}  // namespace weft
