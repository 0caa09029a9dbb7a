#include "lab/scenario/link_load.h"

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

namespace weft {
namespace {

constexpr int kMostSpines = 64;
constexpr int64_t kMostBins = 240;

// In a shorter bin, one packet more or less would dominate the plot.
constexpr int kFewestPacketsInBin = 64;

LeafId pictured_leaf(const Scenario& scenario) {
  for (const Fault& fault : scenario.faults) {
    for (const Link link : fault.links) {
      if (!link.touches_host()) return (link.from.is_leaf() ? link.from : link.to).index();
    }
  }
  if (scenario.jobs.empty()) return 0;
  return scenario.settings.shape.leaf_of(scenario.jobs.front().hosts.front(), kFirstPlane);
}

Duration end_of(const Record& record) {
  Duration end{1};
  for (const JobRecord& job : record.jobs) {
    for (const StepRecord& step : job.steps) end = std::max(end, step.end);
  }
  return end;
}

std::vector<double> bytes_in_bins(const std::vector<LoadSpan>& spans, Duration bin, int64_t bins) {
  std::vector<double> bytes(bins);
  for (const LoadSpan& span : spans) {
    if (span.end <= span.start) continue;  // A real run's clock stood still.
    for (int64_t index = std::max<int64_t>(span.start / bin, 0);
         index < bins && index * bin < span.end; ++index) {
      const Duration overlap =
          std::min(span.end, (index + 1) * bin) - std::max(span.start, index * bin);
      bytes[index] += static_cast<double>(span.bytes) * ratio(overlap, span.end - span.start);
    }
  }
  return bytes;
}

}  // namespace

std::vector<Link> pictured_links(const Scenario& scenario) {
  const LeafId leaf = pictured_leaf(scenario);
  std::vector<Link> links;
  const Shape& shape = scenario.settings.shape;
  for (int at = 0; at < std::min(shape.spines, kMostSpines); ++at) {
    const SpineId spine = shape.spine_at(shape.plane_of(NodeId::leaf(leaf)), at);
    links.push_back(Link::up(leaf, spine));
    links.push_back(Link::down(spine, leaf));
  }
  return links;
}

ScenarioResult describe_link_load(const Scenario& scenario, const Record& record) {
  const Duration end = end_of(record);
  const int64_t bins = std::clamp<int64_t>(
      end / (kFewestPacketsInBin * scenario.settings.packet_time()), 1, kMostBins);
  const Duration bin = end / bins;
  const double capacity = scenario.settings.link_rate.bytes_in(bin);

  ScenarioResult links = ScenarioResult::object();
  for (const Link link : pictured_links(scenario)) {
    const auto kept = record.link_loads.find(link);
    std::vector<double> loads(bins);
    if (kept != record.link_loads.end()) loads = bytes_in_bins(kept->second, bin, bins);
    for (double& load : loads) load = std::round(100 * load / capacity) / 100;
    links[link.name()] = loads;
  }
  return {{"bin_s", to_seconds(bin)}, {"links", std::move(links)}};
}

}  // namespace weft
