#pragma once

#include <list>
#include <memory>
#include <vector>

#include "core/base/random.h"
#include "daemon/clients/session.h"
#include "lab/sim/simulated_host.h"

namespace weft::soak {

// Gives a simulated host the daemon's own sessions, which live and die with its state machine.
class ServedHost {
 public:
  ServedHost(sim::SimulatedHost& host, const Settings& settings, uint64_t seed);
  ServedHost(const ServedHost&) = delete;

  // The client's end of a new connection, unless the daemon is dead.
  Result<Descriptor> connect();

  // Does all that is due. Only from one of the host's own actions.
  void serve();

  uint64_t changes_of_plan() const { return changes_of_plan_; }

 private:
  struct Life {
    Life(const clients::Daemon& served_by, sim::SimulatedHost& host)
        : daemon(served_by),
          groups(daemon, host.records(), nullptr, host.own_now()),
          next_expiry(host.own_now()) {}

    clients::Daemon daemon;
    clients::User user;
    clients::Reclaimer reclaimer;
    clients::GroupTable groups;
    EventLoop loop;  // Never run: only files need it.
    clients::AbortLogs aborts;
    clients::FileDispatcher files{loop, daemon, aborts};
    Instant next_expiry;
    std::list<clients::Session> sessions;
  };

  Life* life();
  void let_helpers_work();
  bool read(clients::Session& session, Instant now);

  sim::SimulatedHost& host_;
  const Settings& settings_;
  Random random_;
  double pace_of_helpers_;
  std::vector<Worker::Job> jobs_of_helpers_;
  std::unique_ptr<Life> life_;
  uint64_t changes_of_plan_ = 0;
  std::vector<char> buffer_ = std::vector<char>(clients::kLongestMessage);
};

}  // namespace weft::soak
