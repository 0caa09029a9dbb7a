#include "core/account/call_account.h"

#include <algorithm>

namespace weft {

std::string_view name_of(Activity activity) {
  constexpr auto kNames = std::to_array<std::string_view>(
      {"sending", "other_calls", "other_jobs", "control", "host", "inputs", "window", "grant",
       "pacer", "peer", "nothing_left", "computing", "core", "paused", "stolen", "disk"});
  static_assert(kNames.size() == kActivities);
  return kNames[static_cast<size_t>(activity)];
}

std::string_view describe(Activity activity) {
  constexpr auto kWords = std::to_array<std::string_view>(
      {"sending", "on the job's other calls", "on other jobs", "on control packets",
       "behind the processor or cable", "waiting for inputs", "waiting for a window",
       "waiting for a grant", "waiting for the pacer", "waiting for a peer", "with nothing left",
       "computing", "waiting for a core", "paused", "withheld by the hypervisor", "on disk"});
  static_assert(kWords.size() == kActivities);
  return kWords[static_cast<size_t>(activity)];
}

std::string_view name_of(PacketKind kind) {
  constexpr auto kNames = std::to_array<std::string_view>(
      {"data", "open", "ack", "abort", "message", "probe", "loss_report", "notice", "warning",
       "progress_query", "progress_report", "scout", "reference", "path_check", "challenge",
       "response", "membership", "forwarded_control", "forwarded_data"});
  static_assert(kNames.size() == kPacketKinds);
  return kNames[static_cast<size_t>(kind)];
}

PacketCounts& PacketCounts::operator+=(const PacketCounts& other) {
  for (size_t kind = 0; kind < size(); ++kind) {
    const PacketCount own = (*this)[kind];
    (*this)[kind] = {own.packets + other[kind].packets, own.bytes + other[kind].bytes};
  }
  return *this;
}

PacketCounts& PacketCounts::operator-=(const PacketCounts& other) {
  for (size_t kind = 0; kind < size(); ++kind) {
    const PacketCount own = (*this)[kind];
    (*this)[kind] = {own.packets - other[kind].packets, own.bytes - other[kind].bytes};
  }
  return *this;
}

PacketCount PacketCounts::total() const {
  PacketCount all;
  for (const auto& [packets, bytes] : *this) all = {all.packets + packets, all.bytes + bytes};
  return all;
}

// The ports' activities tell only of sending. A host that receives more than it sends is also idle
// there while the rest arrives.
Duration CallAccount::wait_for_peers() const {
  using enum Activity;
  const Times times = times_until();
  const double receiving = std::max(to_seconds(limit) - times[kSending], 0.0);
  return from_seconds(
      std::max(times[kPeer] + times[kInputs] + times[kNothingLeft] - receiving, 0.0));
}

Times CallAccount::times_until(Duration end) const {
  Times times{};
  Duration start{};
  for (const Times& each : intervals) {
    const Duration length = std::min(interval, took - start);
    if (start >= end || length <= 0s) break;
    times.add(each, static_cast<float>(ratio(std::min(length, end - start), length)));
    start += interval;
  }
  return times;
}

}  // namespace weft
