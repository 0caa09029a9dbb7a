#include "core/steering/path_checker.h"

#include <algorithm>

namespace weft {
namespace {

// A single unanswered packet is usually answered when it is sent again.
constexpr int kSignsPerPathCheck = 4;
constexpr int kMostCheckDoublings = 3;

// A host that misses many peers at once is more likely starved than faced with as many faults. So
// the checks that it starts take this many packets in each Timing::probe_return, and it may save up
// for so many of those. On a network that keeps up, an answer gives a check's packets back.
constexpr int kPacketsPerReturn = 8;
constexpr int kReturnsSaved = 8;

// Hashed paths are many, and most share a route with another. So a check takes only a few, and
// twice as many after each that has no answer. Its id ends in the number of doublings.
constexpr size_t kFewestHashedPaths = 16;
constexpr int kChecksPerWideOne = 4;          // On an overloaded host.
constexpr size_t kHashedPathsOfLastStep = 4;  // They are known to deliver.

constexpr size_t kMostSteps = 1024;

// Trouble that outlasts so many checks may come from a path that passes them, but drops opens and
// acknowledgements, which are longer. Later checks are therefore padded beyond those.
constexpr int kChecksBeforePadding = 3;
constexpr int kControlPayloadBytes = 256;

}  // namespace

// How many paths a check takes, from the first.
size_t PathChecker::width_of(uint32_t check, HostId peer) const {
  const size_t all = map_.count_paths_to(map_.leaf_of(peer));
  const uint32_t doublings = check & kMostCheckDoublings;
  if (!settings_.shape.is_hashed() || doublings == kMostCheckDoublings) return all;
  return std::min(all, kFewestHashedPaths << doublings);
}

Duration PathChecker::cost_of(uint32_t check, HostId peer) const {
  return static_cast<int>(width_of(check, peer)) * timing_.probe_return / kPacketsPerReturn;
}

void PathChecker::report_trouble(HostId peer, Instant now) {
  Trouble& trouble = troubles_[peer];
  if (++trouble.signs < kSignsPerPathCheck || now < trouble.next_check_at) return;
  if (paid_until_ >= now + kReturnsSaved * timing_.probe_return) return;
  const Duration pause = kSignsPerPathCheck * timing_.probe_return;
  const bool goes_on = now < trouble.next_check_at + pause * (1 << kMostCheckDoublings);
  const int doublings = goes_on ? std::min(trouble.doublings + 1, kMostCheckDoublings) : 0;
  // On an overloaded network the answer is most likely late, and wide checks would make it later.
  // But that can last, so some are wide even then.
  const bool may_widen =
      !timing_.is_overloaded() || (trouble.unanswered + 1) % kChecksPerWideOne == 0;
  const int widenings = may_widen ? std::min(trouble.unanswered, kMostCheckDoublings) : 0;
  trouble = {0, doublings, now + pause * (1 << doublings), trouble.unanswered + 1};

  auto id = static_cast<uint32_t>(mix(peer, now.time_since_epoch().count()));
  if (settings_.shape.is_hashed()) id = (id & ~kMostCheckDoublings) | widenings;
  paid_until_ = std::max(paid_until_, now) + cost_of(id, peer);
  send({.id = id}, peer);
}

// Data will follow the result only if no path is sound, and then its size matters. That depends on
// the direction, so each host pads its own packets, whichever began the path check.
void PathChecker::send(PathCheck check, HostId peer, std::span<const PathId> only_by) {
  if (!map_.admit_message()) return;
  const std::vector<Path> paths = map_.list_paths_to(map_.leaf_of(peer));
  const bool is_for_data =
      check.step + 1 < PathCheck::kSteps &&
      std::ranges::all_of(paths, [this](const Path& path) { return links_.has_failed(path); });
  const bool is_persistent =
      check.step + 1 < PathCheck::kSteps && series_[peer].checks > kChecksBeforePadding;
  const int for_control =
      is_persistent ? std::min(kControlPayloadBytes, settings_.slot_bytes()) : 0;
  check.length = static_cast<uint16_t>(is_for_data ? settings_.slot_bytes() : for_control);
  const std::vector<PathId> heard = std::exchange(check.heard, {});
  std::span<const PathId> left = heard;
  do {
    const auto part = left.first(std::min(left.size(), PathCheck::kMostPaths));
    left = left.subspan(part.size());
    check.heard.assign(part.begin(), part.end());
    Packet packet = check.to_packet();
    packet.lane = static_cast<uint8_t>(lane_.value_or(0));
    for (const Path& path : std::span(paths).first(width_of(check.id, peer))) {
      if (only_by.empty() || std::ranges::count(only_by, path.id) > 0) {
        map_.send_part(packet, peer, path);
      }
    }
  } while (!left.empty());
}

const Path* PathChecker::only_way(const PathCheck& check, const PathGroup& group) {
  if (check.heard.empty() || std::exchange(last_result_, check.id) == check.id) return nullptr;
  const auto is_held_failed = [&](PathId id) { return group.contains(id) && group.is_failed(id); };
  if (!std::ranges::all_of(check.heard, is_held_failed)) return nullptr;
  return &group.path(check.heard[check.id % check.heard.size()]);
}

// A sender that hears nothing asks at least once in Timing::idle_check, and each time is a sign.
void PathChecker::count_check(HostId peer, Instant now) {
  Series& series = series_[peer];
  const bool goes_on = now - series.last_at < 2 * kSignsPerPathCheck * timing_.idle_check;
  series = {goes_on ? std::min(series.checks, kChecksBeforePadding) + 1 : 1, now};
}

// A copy that has crawled or been held back would get an answer of its own, which names no path
// but that one. The peer's control packets would then keep to the worst path of all.
bool PathChecker::is_late(const PathCheck& check, HostId peer, size_t paths, Instant now) {
  const auto [first, is_new] = first_copies_.try_emplace({peer, check.id, check.step}, now);
  const Duration sending = static_cast<int>(paths) * timing_.packet;
  // Enough hashed paths have been heard by the time that the answer leaves.
  if (!is_new && settings_.shape.is_hashed()) return now - first->second >= timing_.round_trip;
  if (!is_new) return now - first->second > timing_.probe_return + sending;
  if (check.step == 1) troubles_[peer].unanswered = 0;
  if (check.step + 1 < PathCheck::kSteps) count_check(peer, now);
  if (check.step == 1 && !timing_.is_overloaded()) paid_until_ -= cost_of(check.id, peer);
  steps_.push_back(first->first);
  if (steps_.size() > kMostSteps) {
    first_copies_.erase(steps_.front());
    steps_.pop_front();
  }
  return false;
}

const Path* PathChecker::receive(const PathCheck& check, HostId peer, PathId path, Instant now) {
  PathGroup* group = paths_.to_host(peer);
  if (group == nullptr || !group->contains(path)) return nullptr;
  if (is_late(check, peer, width_of(check.id, peer), now)) return nullptr;
  if (check.step > 0) paths_.prove(peer, check.id, check.heard, lane_);
  if (check.step + 1 == PathCheck::kSteps) return only_way(check, *group);

  // The answer waits for the copies on the other paths.
  const PathCheck next{.id = check.id, .step = static_cast<uint8_t>(check.step + 1)};
  Answer& answer =
      answers_.try_emplace({peer, next.step}, Answer{next, now + timing_.round_trip}).first->second;
  if (settings_.shape.is_hashed()) {
    answer.only_by = check.heard;
    answer.only_by.resize(std::min(check.heard.size(), kHashedPathsOfLastStep));
    if (answer.check.heard.size() == kFewestHashedPaths) return nullptr;
  }
  if (std::ranges::count(answer.check.heard, path) == 0) answer.check.heard.push_back(path);
  return only_way(check, *group);
}

void PathChecker::link_changed(Instant now) {
  for (auto& [peer, trouble] : troubles_) {
    trouble.doublings = 0;
    trouble.next_check_at = std::min(trouble.next_check_at, now + timing_.probe_return);
  }
}

Instant PathChecker::deadline() const {
  Instant deadline = kNever;
  for (const auto& [key, answer] : answers_) deadline = std::min(deadline, answer.due_at);
  return deadline;
}

void PathChecker::expire(Instant now) {
  std::erase_if(answers_, [&](const auto& each) {
    const auto& [check, due_at, only_by] = each.second;
    if (now >= due_at) send(check, each.first.first, only_by);
    return now >= due_at;
  });
}

}  // namespace weft
