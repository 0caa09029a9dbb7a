#include "core/transport/contenders.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace weft {
namespace {

// Long enough to bridge the pauses between the rounds of a collective.
constexpr int kRoundTripsPerPeriod = 4;

constexpr int kGapsInMean = 32;
constexpr double kBusyLoad = 0.85;

// Heavier streams are left twice the room that they use. Were it only what they use, they could
// never win back what the lighter ones had once taken.
constexpr float kRoomToGrow = 2;

// Messages together are due this part beside a wide operation. That has so many incoming streams,
// two from each sender, that equal windows would give one message less. See
// journal/sharing-between-jobs.md.
constexpr float kDueOfMessages = 0.1F;
constexpr size_t kFewestWideStreams = 32;

// What a wide operation uses says little at first, since messages crowd it out at its senders too.
constexpr int kPeriodsOfStart = 3;

// Whole numbers, so that what is added and removed leaves nothing behind.
constexpr int kWholeBulk = 256;
int in_parts(float bulk) {
  return std::max(static_cast<int>(std::lround(bulk * kWholeBulk)), 1);
}

}  // namespace

Claim Claim::of(const Request& request) {
  const Schedule& schedule = request.schedule;
  if (request.hosts.size() <= 2 || request.id.sequence >= kFirstSendSequence) {
    return {request.weight, kMessage};
  }
  const bool is_wide = schedule.has_turns && schedule.incoming.size() >= kFewestWideStreams;
  return {request.weight, is_wide ? kWide : kPlain};
}

void Contenders::count_stream(Level& level, Sending& host, Claim::Kind kind, int change) {
  level.hosts_with_more_than_messages -= host.streams > host.messages ? 1 : 0;
  level.streams += change;
  host.streams += change;
  if (kind == Claim::kWide) level.wide_streams += change;
  if (kind == Claim::kMessage) {
    level.messages += change;
    host.messages += change;
  }
  level.hosts_with_more_than_messages += host.streams > host.messages ? 1 : 0;
}

void Contenders::add(Claim claim, HostId sender, float bulk) {
  Level& level = levels_[claim.weight];
  Sending& host = level.streams_by_host[sender];
  count_stream(level, host, claim.kind, 1);
  if (host.streams == 1) ++all_hosts_;
  const int more = std::max(in_parts(bulk) - host.bulk, 0);
  host.bulk += more;
  all_bulk_ += more;
}

void Contenders::remove(Claim claim, HostId sender) {
  Level& level = levels_[claim.weight];
  Sending& host = level.streams_by_host[sender];
  count_stream(level, host, claim.kind, -1);
  if (host.streams > 0) return;
  all_bulk_ -= host.bulk;
  level.streams_by_host.erase(sender);
  --all_hosts_;
}

double Contenders::equals_of(float bulk) const {
  return std::min<double>(all_hosts_, static_cast<double>(all_bulk_) / in_parts(bulk));
}

Duration Contenders::period() const {
  return kRoundTripsPerPeriod * timing_.feedback;
}

void Contenders::count(Traffic& traffic, int packets, Instant now) const {
  if (const Duration age = now - traffic.period_began; age >= period()) {
    traffic.packets_before = age < 2 * period() ? traffic.packets : 0;
    traffic.packets = 0;
    traffic.period_began = now;
  }
  traffic.packets += packets;
}

void Contenders::count_packets(Port port, Claim claim, int packets, Instant now) {
  Level& level = levels_[claim.weight];
  if (is_idle(level.all, now) || !has_wide(level, now)) level.wide_since = now;
  count(level.all, packets, now);
  if (claim.kind == Claim::kWide) count(level.wide, packets, now);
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

bool Contenders::is_idle(const Traffic& traffic, Instant now) const {
  return traffic.packets == 0 || now - traffic.period_began >= 2 * period();
}

// The fraction of the link that these streams have lately used.
float Contenders::load(const Traffic& traffic, Instant now) const {
  if (is_idle(traffic, now)) return 0;
  const Duration busy = std::max(traffic.packets, traffic.packets_before) * timing_.packet;
  return static_cast<float>(to_seconds(busy) / to_seconds(std::ssize(ports_) * period()));
}

bool Contenders::has_wide(const Level& level, Instant now) const {
  return level.wide_streams > 0 || !is_idle(level.wide, now);
}

bool Contenders::paces_messages(const Level& level, Instant now) const {
  return level.messages > 1 && has_wide(level, now);
}

float Contenders::part_for_messages(const Level& level, Instant now) const {
  const bool is_starting =
      is_idle(level.all, now) || now < level.wide_since + kPeriodsOfStart * period();
  return std::max(kDueOfMessages, is_starting ? 0 : 1 - kRoomToGrow * load(level.wide, now));
}

int Contenders::hosts(Weight weight, HostId sender, Instant now) const {
  // Not std::views::reverse, which clang 14 cannot compile with this library.
  for (auto entry = levels_.rbegin(); entry != levels_.rend(); ++entry) {  // NOLINT(*-loop-convert)
    const auto& [heaviest, level] = *entry;
    if (heaviest < weight) break;
    if (level.streams == 0) continue;
    if (level.hosts_with_more_than_messages > 0 && paces_messages(level, now)) {
      return level.hosts_with_more_than_messages;
    }
    const bool is_newcomer = heaviest == weight && !level.streams_by_host.contains(sender);
    return static_cast<int>(level.streams_by_host.size()) + (is_newcomer ? 1 : 0);
  }
  return 1;
}

float Contenders::share(Claim claim, Instant now) const {
  const Weight weight = claim.weight;
  float heavier_load = 0;
  Weight heavier_weights = 0;
  for (auto next = levels_.upper_bound(weight); next != levels_.end(); ++next) {
    const float used = load(next->second.all, now);
    heavier_load += used;
    if (used > 0 || next->second.streams > 0) heavier_weights += next->first;
  }
  const float due = static_cast<float>(weight) / static_cast<float>(weight + heavier_weights);
  const auto own = levels_.find(weight);
  const float of_weight = std::max(due, 1 - kRoomToGrow * heavier_load);
  if (own == levels_.end()) return of_weight;
  const Level& level = own->second;
  if (claim.kind == Claim::kMessage && paces_messages(level, now)) {
    return of_weight * part_for_messages(level, now) / static_cast<float>(level.messages);
  }
  return heavier_weights == 0 ? 1 : of_weight / static_cast<float>(std::max(level.streams, 1));
}

}  // namespace weft
