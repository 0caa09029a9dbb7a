#pragma once

#include <deque>
#include <map>
#include <tuple>
#include <vector>

#include "core/health/fabric_map.h"
#include "core/steering/path_table.h"
#include "core/wire/health_messages.h"

namespace weft {

// Finds the paths that still deliver between two hosts, in each direction and whatever their labels
// say. One host sends down every path; the other does the same, listing those that it heard; and
// the first lists those that it heard in turn. So one surviving path each way is enough.
class PathChecker {
 public:
  // It checks the paths of one lane, or those that all lanes have in common.
  PathChecker(const Settings& settings, const Timing& timing, FabricMap& map,
              const LinkTable& links, PathTable& paths, std::optional<int> lane = std::nullopt)
      : settings_(settings),
        timing_(timing),
        map_(map),
        links_(links),
        paths_(paths),
        lane_(lane) {}

  // A packet to or from `peer` has gone missing. If that goes on, it starts a path check.
  void report_trouble(HostId peer, Instant now);

  // Returns a path to `peer`, once for each check, if only paths that are held to have failed have
  // passed it. News of links takes the others, so the peer has probably had none.
  const Path* receive(const PathCheck& check, HostId peer, PathId path, Instant now);

  // A new verdict may void what earlier checks have proven, so the next must not wait long.
  void link_changed(Instant now);

  Instant deadline() const;
  void expire(Instant now);

 private:
  struct Answer {
    PathCheck check;
    Instant due_at;
    std::vector<PathId> only_by;  // Or empty, for all the paths that the check takes.
  };

  size_t width_of(uint32_t check, HostId peer) const;
  Duration cost_of(uint32_t check, HostId peer) const;
  void send(PathCheck check, HostId peer, std::span<const PathId> only_by = {});
  void count_check(HostId peer, Instant now);
  bool is_late(const PathCheck& check, HostId peer, size_t paths, Instant now);
  const Path* only_way(const PathCheck& check, const PathGroup& group);

  const Settings& settings_;
  const Timing& timing_;
  FabricMap& map_;
  const LinkTable& links_;
  PathTable& paths_;
  std::optional<int> lane_;

  struct Trouble {
    int signs = 0;
    int doublings = 0;  // Of the pause between path checks.
    Instant next_check_at;
    int unanswered = 0;  // Checks in a row.
  };
  std::map<HostId, Trouble> troubles_;
  Instant paid_until_;
  std::map<std::pair<HostId, uint8_t>, Answer> answers_;  // By peer and step.
  uint32_t last_result_ = 0;

  // The checks in a row in which a peer has been heard.
  struct Series {
    int checks = 0;
    Instant last_at;
  };
  std::map<HostId, Series> series_;

  // When the first copy arrived of each of the latest steps, by peer, check and step.
  using Step = std::tuple<HostId, uint32_t, uint8_t>;
  std::map<Step, Instant> first_copies_;
  std::deque<Step> steps_;  // The oldest first.
};

}  // namespace weft
