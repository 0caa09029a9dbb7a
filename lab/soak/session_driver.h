#pragma once

#include <map>
#include <memory>
#include <vector>

#include "lab/soak/checker.h"

namespace weft::soak {

// Runs the applications of one session on all of its hosts: when they call what, and when they
// leave, crash and come back.
class SessionDriver {
 public:
  using Checkers = std::vector<std::unique_ptr<Checker>>;

  SessionDriver(RunState& state, const Session& session, Random& random, const Checkers& checkers)
      : state_(state), session_(session), random_(random), checkers_(checkers) {}

  void start(Instant origin);
  void task_ended(const sim::Ending& ending);

  // Every host has come to the end of the session, or to its first failure there.
  bool is_done() const { return pending_ == 0; }

 private:
  // The processes on one host, from their start to their exit.
  struct Ranks {
    int incarnation = 0;  // How often the host's ranks had crashed before these.
    size_t next = 0;      // The position of the next task.
    Instant last_call;
    std::vector<std::shared_ptr<const sim::Task>> in_flight;
    bool has_failed = false;
  };

  void call_more(HostId host, Instant earliest);
  std::shared_ptr<const sim::Task> task_for(HostId host, size_t position) const;
  void begin(HostId host, int incarnation, const std::shared_ptr<const sim::Task>& task);
  void crash(HostId host, Instant returns_at);
  void at(HostId host, Instant time, sim::SimulatedNode::Action action);

  RunState& state_;
  const Session& session_;
  Random& random_;
  const Checkers& checkers_;
  std::map<HostId, Ranks> ranks_;
  int pending_ = 0;  // Actions that have yet to run, and tasks that have yet to end.
};

}  // namespace weft::soak
