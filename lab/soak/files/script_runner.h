#pragma once

#include <map>
#include <memory>
#include <utility>
#include <vector>

#include "lab/soak/checker.h"

namespace weft::soak {

// Runs the applications and operators of a plan's shared names, and tells the checkers of each
// step. Their requests are not tasks of any session, and only these calls tell of them.
class ScriptRunner {
 public:
  ScriptRunner(RunState& state, const std::vector<std::unique_ptr<Checker>>& checkers)
      : state_(state), checkers_(checkers) {}

  // Starts the scripts of the fault phase, or those of the recovery phase once that has begun.
  void start(Instant origin);
  bool is_done() const { return scripts_open_ == 0; }

  // Returns false if the ending is not that of a script's request.
  bool claim(const sim::Ending& ending);

 private:
  struct Position {
    const SharedName* name;
    const FileScript* script;
    size_t index = 0;

    const FileStep& step() const { return (*script)[index]; }
    Position next() const { return {name, script, index + 1}; }
  };

  void schedule(Position position, Instant earliest);
  void take_step(Position position, HostId id);

  RunState& state_;
  const std::vector<std::unique_ptr<Checker>>& checkers_;
  std::map<std::pair<HostId, OperationId>, Position> requests_;
  int scripts_open_ = 0;
};

}  // namespace weft::soak
