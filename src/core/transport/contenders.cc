#include "core/transport/contenders.h"

#include <algorithm>
#include <cmath>
#include <utility>
#include "core/transport/zz.h" //ZZ

namespace weft {
namespace {

// Long enough to bridge the pauses between the rounds of a collective.
constexpr int kRoundTripsPerPeriod = 4;

constexpr int kGapsInMean = 32;
constexpr double kBusyLoad = 0.85;

// Heavier streams are left twice the room that they use. Were it only what they use, they could
// never win back what the lighter ones had once taken.
constexpr float kRoomToGrow = 2;

// Whole numbers, so that what is added and removed leaves nothing behind.
constexpr int kWholeBulk = 256;
int in_parts(float bulk) {
  return std::max(static_cast<int>(std::lround(bulk * kWholeBulk)), 1);
}

}  // namespace

void Contenders::add(Weight weight, HostId sender, float bulk) {
  Level& level = levels_[weight];
  ++level.streams;
  Sending& host = level.streams_by_host[sender];
  if (++host.streams == 1) ++all_hosts_;
  const int more = std::max(in_parts(bulk) - host.bulk, 0);
  host.bulk += more;
  all_bulk_ += more;
}

void Contenders::remove(Weight weight, HostId sender) {
  Level& level = levels_[weight];
  --level.streams;
  Sending& host = level.streams_by_host[sender];
  if (--host.streams > 0) return;
  all_bulk_ -= host.bulk;
  level.streams_by_host.erase(sender);
  --all_hosts_;
}

void Contenders::join(uint64_t job, HostId sender, int streams) {
  auto& hosts = jobs_[job];
  if ((hosts[sender] += streams) == 0) hosts.erase(sender);
  if (hosts.empty()) jobs_.erase(job);
}
int Contenders::among_jobs(uint64_t job, HostId sender, int plain) const {
  if (!KNOB(RX,0) || jobs_.size() < 2) return plain;
  double all = 0, own = 0;
  for (const auto& [each, hosts] : jobs_) {
    const double weight = each == 0 ? KNOB(RW,1) : 1;
    all += weight;
    if (hosts.contains(sender)) own += weight / hosts.size();
  }
  return own == 0 ? plain : std::max<int>(std::lround(all / own), 2);
}

double Contenders::equals_of(float bulk) const {
  return std::min<double>(all_hosts_, static_cast<double>(all_bulk_) / in_parts(bulk));
}

Duration Contenders::period() const {
  return kRoundTripsPerPeriod * timing_.feedback;
}

void Contenders::count_packets(Port port, Weight weight, int packets, Instant now) {
  Level& level = levels_[weight];
  if (const Duration age = now - level.period_began; age >= period()) {
    level.packets_before = age < 2 * period() ? level.packets : 0;
    level.packets = 0;
    level.period_began = now;
  }
  level.packets += packets;
  auto& [last_at, mean_gap] = ports_[port];
  mean_gap += (std::min(now - last_at, timing_.feedback) - mean_gap) / kGapsInMean;
  for (int more = 1; more < packets; ++more) mean_gap -= mean_gap / kGapsInMean;
  last_at = now;
}

bool Contenders::is_busy(Port port, Instant now, double cable_share) const {
  const auto& [last_at, mean_gap] = ports_[port];
  return now - last_at < timing_.feedback &&
         scaled(mean_gap, kBusyLoad * cable_share) < timing_.packet;
}

// The fraction of the link that these streams have lately used.
float Contenders::load(const Level& level, Instant now) const {
  if (now - level.period_began >= 2 * period()) return 0;
  const Duration busy = std::max(level.packets, level.packets_before) * timing_.packet;
  return static_cast<float>(to_seconds(busy) / to_seconds(std::ssize(ports_) * period()));
}

int Contenders::hosts(Weight weight, HostId sender) const {
  // Not std::views::reverse, which clang 14 cannot compile with this library.
  for (auto entry = levels_.rbegin(); entry != levels_.rend(); ++entry) {  // NOLINT(*-loop-convert)
    const auto& [heaviest, level] = *entry;
    if (heaviest < weight) break;
    if (level.streams == 0) continue;
    const bool is_newcomer = heaviest == weight && !level.streams_by_host.contains(sender);
    return static_cast<int>(level.streams_by_host.size()) + (is_newcomer ? 1 : 0);
  }
  return 1;
}

float Contenders::share(Weight weight, Instant now) const {
  float heavier_load = 0;
  Weight heavier_weights = 0;
  for (auto next = levels_.upper_bound(weight); next != levels_.end(); ++next) {
    const float used = load(next->second, now);
    heavier_load += used;
    if (used > 0 || next->second.streams > 0) heavier_weights += next->first;
  }
  if (heavier_weights == 0) return 1;
  const float due = static_cast<float>(weight) / static_cast<float>(weight + heavier_weights);
  const auto own = levels_.find(weight);
  const int streams = own == levels_.end() ? 1 : std::max(own->second.streams, 1);
  return std::max(due, 1 - kRoomToGrow * heavier_load) / static_cast<float>(streams);
}

}  // namespace weft
