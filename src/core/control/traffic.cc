#include "core/control/traffic.h"

#include <algorithm>
#include <bit>

#include "core/base/random.h"
#include "core/control/messages.pb.h"

namespace weft {

// Systematic sampling. Each link that is kept has at least a quantum, so there are few enough.
void sample_traffic(TrafficCounts& counts, size_t most, uint64_t seed) {
  uint64_t total = 0;
  for (const auto& [link, bytes] : counts) total += bytes;
  const uint64_t quantum = total / most + 1;
  uint64_t pooled = Random(mix(seed, total)).below(quantum);
  for (auto& [link, bytes] : counts) {
    if (bytes >= quantum) continue;
    pooled += bytes;
    bytes = pooled >= quantum ? quantum : 0;
    pooled -= bytes;
  }
  std::erase_if(counts, [](const auto& count) { return count.second == 0; });
}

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

void TrafficMeter::report(pb::Telemetry& telemetry) {
  const pb::ReportScope& scope = telemetry.scope();
  if (bytes_.empty() || scope.most_traffic_links() == 0) return;
  if (scope.traffic_seen() != 0 && scope.traffic_seen() == before_last_.number) {
    for (const auto& [link, bytes] : reported_) bytes_[link] += bytes;
  } else {
    before_last_ = last_;
  }
  last_ = {last_.number + 1, telemetry.uptime_seconds()};

  TrafficCounts counts;
  for (uint32_t link = 0; link < bytes_.size(); ++link) {
    if (bytes_[link].load(std::memory_order_relaxed) == 0) continue;
    counts.emplace_back(link, bytes_[link].exchange(0, std::memory_order_relaxed));
  }
  if (counts.size() > scope.most_traffic_links()) {
    sample_traffic(counts, scope.most_traffic_links(),
                   std::bit_cast<uint64_t>(last_.uptime_seconds));
    telemetry.set_is_traffic_sampled(true);
  }
  reported_ = counts;
  for (const auto& [link, bytes] : counts) {
    telemetry.add_traffic_links(link);
    telemetry.add_traffic_bytes(bytes);
  }
  telemetry.set_traffic_number(last_.number);
  telemetry.set_traffic_since(before_last_.number);
  telemetry.set_traffic_seconds(last_.uptime_seconds - before_last_.uptime_seconds);
}

}  // namespace weft
