#include "core/transport/path_search.h"

#include <algorithm>

namespace weft {
namespace {

// One packet may cross a path that loses nearly all.
constexpr int kFewestCrossings = 2;

// Data must stay off a failed link while another path works. So such a path must deliver this many
// times as often as any other, and as if that had delivered once more.
constexpr int kLeadOfAFailedPath = 3;

}  // namespace

std::vector<PathId> PathSearch::best_paths(const PathGroup& paths, bool may_take_failed) const {
  int most_sound = 0;
  int most_failed = 0;
  for (const auto& [path, count] : crossings_) {
    if (!paths.contains(path)) continue;
    int& most = paths.is_failed(path) ? most_failed : most_sound;
    most = std::max(most, count);
  }
  const bool takes_failed = may_take_failed && most_failed >= kLeadOfAFailedPath * (most_sound + 1);
  const int most = takes_failed ? most_failed : most_sound;
  std::vector<PathId> best;
  for (const auto& [path, count] : crossings_) {
    if (!paths.contains(path)) continue;
    if (most >= kFewestCrossings && 2 * count > most && paths.is_failed(path) == takes_failed) {
      best.push_back(path);
    }
  }
  return best;
}

}  // namespace weft
