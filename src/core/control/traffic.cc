#include "core/control/traffic.h"

#include <algorithm>

#include "core/control/messages.pb.h"

namespace weft {
namespace {

// An answer is one datagram. A host of a fabric with 64 leaves and 32 spines sends data over 2,048.
constexpr size_t kMostLinksReported = 3072;

}  // namespace

std::optional<size_t> LinkNumbers::of(Link link) const {
  const size_t towards_leaf = link.to.is_leaf() ? 1 : 0;
  const auto [leaf, other] = towards_leaf != 0 ? link.reversed() : link;
  if (!leaf.is_leaf() || !shape_.contains(leaf)) return std::nullopt;
  const int plane = shape_.plane_of(leaf);
  const int position = other.index() - shape_.spine_at(plane, 0);
  if (other.is_spine() && position >= 0 && position < shape_.spines) {
    return 2 * (size_t{leaf.index()} * shape_.spines + position) + towards_leaf;
  }
  if (!other.is_host() || !shape_.contains(other)) return std::nullopt;
  return between_switches() + 2 * (size_t{other.index()} * shape_.planes + plane) + towards_leaf;
}

void TrafficMeter::count_on_each_link(const Burst& burst) {
  int bytes_left = burst.link_bytes();
  burst.for_each_run([&](const Burst::Run& run, int packets) {
    const int bytes = std::min(packets * burst.first().link_bytes(), bytes_left);
    bytes_left -= bytes;
    const auto& nodes = run.segments.nodes;
    for (size_t next = 1; next < nodes.size() && nodes[next].is_switch(); ++next) {
      const std::optional<size_t> number = numbers_.of({nodes[next - 1], nodes[next]});
      if (number && *number < bytes_.size()) {
        bytes_[*number].fetch_add(bytes, std::memory_order_relaxed);
      }
    }
  });
}

void TrafficMeter::report(pb::Telemetry& telemetry) const {
  std::vector<LinkTraffic> counts;
  for (uint32_t link = 0; link < bytes_.size(); ++link) {
    const uint64_t bytes = bytes_[link].load(std::memory_order_relaxed);
    if (bytes > 0) counts.push_back({link, bytes});
  }
  if (counts.size() > kMostLinksReported) {
    std::ranges::stable_sort(counts, std::greater(), &LinkTraffic::bytes);
    counts.resize(kMostLinksReported);
    std::ranges::sort(counts, {}, &LinkTraffic::link);
  }
  for (const auto& [link, bytes] : counts) {
    telemetry.add_traffic_links(link);
    telemetry.add_traffic_bytes(bytes);
  }
}

std::vector<LinkTraffic> traffic_between(const pb::Telemetry& earlier, const pb::Telemetry& later,
                                         const LinkNumbers& numbers) {
  const auto size_of = [](const pb::Telemetry& report) {
    return std::min(report.traffic_links_size(), report.traffic_bytes_size());
  };
  // A link that a full report has left out may have been busy before it.
  const bool is_complete = static_cast<size_t>(size_of(earlier)) < kMostLinksReported;
  std::vector<LinkTraffic> traffic;
  int old = 0;
  for (int index = 0; index < size_of(later); ++index) {
    const uint32_t link = later.traffic_links(index);
    while (old < size_of(earlier) && earlier.traffic_links(old) < link) ++old;
    const bool was_reported = old < size_of(earlier) && earlier.traffic_links(old) == link;
    const uint64_t before = was_reported ? earlier.traffic_bytes(old) : 0;
    if (link < numbers.between_switches() && (was_reported || is_complete) &&
        later.traffic_bytes(index) > before) {
      traffic.push_back({link, later.traffic_bytes(index) - before});
    }
  }
  return traffic;
}

}  // namespace weft
