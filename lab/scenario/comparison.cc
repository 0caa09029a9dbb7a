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

std::string row_for(Seeds seeds, size_t job) {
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
  return fmt::format(kRow, seeds.front()["policy"].get<std::string>(), slowdown_text(median),
                     slowdown_text(slowdowns.back()), longest_overload(seeds),
                     percent_resent(seeds), wrong, fmt::join(by_seed, " "));
}

}  // namespace

std::string summarize_comparison(std::span<const ScenarioResult> results) {
  const Json& first = results.front();
  const auto seeds = static_cast<size_t>(std::ranges::count_if(
      results, [&](const Json& result) { return result["policy"] == first["policy"]; }));
  std::string lines = fmt::format("{}; seeds {} to {}\n", summarize_fabric(first),
                                  first["seed"].dump(), results[seeds - 1]["seed"].dump());
  for (size_t job = 0; job < first["jobs"].size(); ++job) {
    lines += fmt::format("\n{}\n", name_job(first["jobs"][job]));
    lines +=
        fmt::format(kRow, "policy", "median", "worst", "overload", "resent", "wrong", "each seed");
    for (size_t start = 0; start < results.size(); start += seeds) {
      lines += row_for(results.subspan(start, seeds), job);
    }
  }
  return lines +
         "\nThe figures are p99 slowdowns. Overload and resent packets are the whole fabric's, on "
         "the worst seed.\n";
}

}  // namespace weft
