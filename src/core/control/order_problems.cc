#include "core/control/order_problems.h"

#include <fmt/core.h>

#include "core/control/last_paths.h"

namespace weft {
namespace {

void find_drains_in_use(const LeaderTerm& term, Instant now, std::vector<Problem>& problems) {
  if (term.config().drains.empty()) return;
  const std::optional<std::string> path = LastPaths(term, now).find_through(term.config().drains);
  if (!path) return;
  problems.push_back({ProblemKind::kDrainInUse, "drains",
                      *path + " is drained, and carries data all the same. Unplug nothing on it "
                              "until another is undrained or repaired"});
}

void find_displaced_cablings(const LeaderTerm& term, std::vector<Problem>& problems) {
  for (const std::string& place : term.displaced_cablings()) {
    problems.push_back(
        {ProblemKind::kMismatch, "cabling",
         fmt::format("two cablings were applied without knowledge of each other, as after a "
                     "restore from a backup. Version {} is in force, and the controller has kept "
                     "the other in {}. Compare "
                     "them, and apply a later one to clear this",
                     term.topology().version().number, place)});
  }
}

void find_missing_cablings(const LeaderTerm& term, Instant now, std::vector<Problem>& problems) {
  for (const CablingSearch::Missing& cabling : term.missing_cablings()) {
    if (!cabling.liveness.is_silent(now)) continue;
    problems.push_back(
        {ProblemKind::kMismatch, "cabling",
         fmt::format("a host holds a version {} of the cabling that the controller has not seen, "
                     "as after a restore from a backup, and has not sent it. It is {} there. "
                     "Start it, and let the controller reach it",
                     cabling.version.number, cabling.holder.numbered_name())});
  }
}

}  // namespace

void find_order_problems(const LeaderTerm& term, Instant now, std::vector<Problem>& problems) {
  find_drains_in_use(term, now, problems);
  find_displaced_cablings(term, problems);
  find_missing_cablings(term, now, problems);
}

}  // namespace weft
