#include "lab/scenario/comparison.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

namespace weft {
namespace {

using Json = ScenarioResult;
using Seeds = std::span<const Json>;

constexpr const char* kRow = "  {:<8} {:>8} {:>9} {:>9} {:>8} {:>8}   {}\n";

std::string slowdown_text(double slowdown) {
  return std::isinf(slowdown) ? "failed" : fmt::format("{:.3f}", slowdown);
}

std::string percent_resent(Seeds seeds) {
  double worst = 0;
  for (const Json& result : seeds) {
    const double packets = std::max(result["data_packets"].get<double>(), 1.0);
    worst = std::max(worst, result["retransmitted_packets"].get<double>() / packets);
  }
  return fmt::format("{:.2f}%", 100 * worst);
}

std::string longest_overload(Seeds seeds) {
  if (seeds.front()["overload_ms"].is_null()) return "-";
  double worst = 0;
  for (const Json& result : seeds) worst = std::max(worst, result["overload_ms"].get<double>());
  return fmt::format("{:.1f} ms", worst);
}

Json row_for(Seeds seeds, size_t job) {
  std::vector<double> slowdowns;
  std::vector<std::string> by_seed;
  uint64_t wrong = 0;
  for (const Json& result : seeds) {
    const Json& slowdown = result["jobs"][job]["p99_slowdown"];
    slowdowns.push_back(slowdown.is_null() ? INFINITY : slowdown.get<double>());
    by_seed.push_back(slowdown_text(slowdowns.back()));
    wrong += result["jobs"][job]["wrong"].get<uint64_t>();
  }
  std::ranges::sort(slowdowns);
  const double median = (slowdowns[(seeds.size() - 1) / 2] + slowdowns[seeds.size() / 2]) / 2;
  return {{"policy", seeds.front()["policy"]},
          {"median", slowdown_text(median)},
          {"worst", slowdown_text(slowdowns.back())},
          {"overload", longest_overload(seeds)},
          {"resent", percent_resent(seeds)},
          {"wrong", std::to_string(wrong)},
          {"by_seed", fmt::format("{}", fmt::join(by_seed, " "))}};
}

size_t count_seeds(std::span<const Json> results) {
  return std::ranges::count_if(
      results, [&](const Json& result) { return result["policy"] == results.front()["policy"]; });
}

}  // namespace

std::string comparison_heading(std::span<const ScenarioResult> results) {
  return fmt::format("{}; seeds {} to {}\n", summarize_fabric(results.front()),
                     results.front()["seed"].dump(),
                     results[count_seeds(results) - 1]["seed"].dump());
}

ScenarioResult tabulate_comparison(std::span<const ScenarioResult> results) {
  const Json& jobs = results.front()["jobs"];
  const size_t seeds = count_seeds(results);
  Json table = Json::array();
  for (size_t job = 0; job < jobs.size(); ++job) {
    Json rows = Json::array();
    for (size_t start = 0; start < results.size(); start += seeds) {
      rows.push_back(row_for(results.subspan(start, seeds), job));
    }
    table.push_back({{"job", name_job(jobs[job])}, {"rows", std::move(rows)}});
  }
  return table;
}

std::string summarize_comparison(std::span<const ScenarioResult> results) {
  std::string lines = comparison_heading(results);
  for (const Json& job : tabulate_comparison(results)) {
    lines += fmt::format("\n{}\n", job["job"].get<std::string>());
    lines +=
        fmt::format(kRow, "policy", "median", "worst", "overload", "resent", "wrong", "each seed");
    for (const Json& row : job["rows"]) {
      const auto cell = [&](const char* column) { return row[column].get<std::string>(); };
      lines += fmt::format(kRow, cell("policy"), cell("median"), cell("worst"), cell("overload"),
                           cell("resent"), cell("wrong"), cell("by_seed"));
    }
  }
  return lines +
         "\nThe figures are p99 slowdowns. Overload and resent packets are the whole fabric's, on "
         "the worst seed.\n";
}

}  // namespace weft
