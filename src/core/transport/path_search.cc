#include "core/transport/path_search.h"

#include <algorithm>

namespace weft {
namespace {

// One packet may cross a path that loses nearly all.
constexpr int kFewestCrossings = 2;

// Data must stay off a failed link while another path works. So such a path must deliver this many
// times as often as any other, and as if that had delivered once more.
constexpr int kLeadOfAFailedPath = 3;

// The same for a drained path, which somebody may be about to unplug. Where a host's own cable
// loses most packets, all paths deliver alike, and one in eight searches would see a lead of three.
constexpr int kLeadOfADrainedPath = 10;

}  // namespace

std::vector<PathId> PathSearch::best_paths(const PathGroup& paths, bool may_take_failed) const {
  const auto most_among = [&](const auto& counts) {
    int most = 0;
    for (const auto& [path, count] : crossings_) {
      if (paths.contains(path) && counts(path)) most = std::max(most, count);
    }
    return most;
  };
  const bool honours_drains = paths.has_path_in_service();
  const int most_in_service =
      most_among([&](PathId path) { return !paths.is_drained(path) && !paths.is_failed(path); });
  const auto is_candidate = [&](PathId path) {
    return !paths.is_drained(path) || !honours_drains ||
           crossings_.at(path) >= kLeadOfADrainedPath * (most_in_service + 1);
  };
  const int most_sound =
      most_among([&](PathId path) { return !paths.is_failed(path) && is_candidate(path); });
  const int most_failed =
      most_among([&](PathId path) { return paths.is_failed(path) && is_candidate(path); });
  const int most_not_failed = most_among([&](PathId path) { return !paths.is_failed(path); });
  const bool takes_failed =
      may_take_failed && most_failed >= kLeadOfAFailedPath * (most_not_failed + 1);
  const int most = takes_failed ? most_failed : most_sound;
  std::vector<PathId> best;
  for (const auto& [path, count] : crossings_) {
    if (!paths.contains(path) || !is_candidate(path)) continue;
    if (most >= kFewestCrossings && 2 * count > most && paths.is_failed(path) == takes_failed) {
      best.push_back(path);
    }
  }
  return best;
}

}  // namespace weft
