#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "core/base/random.h"
#include "core/base/ring.h"
#include "core/control/store.h"
#include "core/settings/settings.h"
#include "core/topology/topology.h"
#include "core/wire/control_message.h"

namespace weft {

class LeaderTerm;

// Whether the controller leads, and how many hosts hold its latest config.
struct ControllerState {
  bool serving = false;  // It leads, and has caught up.
  int members = 0;
  int hosts_in_sync = 0;  // Members that have confirmed the newest path set.

  // The fabric is up once all the hosts that were started know of each other.
  bool is_up(int hosts_started) const {
    return serving && hosts_in_sync >= hosts_started && hosts_in_sync > 0;
  }
};

// A controller, as a passive state machine. It holds the topology, plans the paths, keeps
// membership, carries operators' drains and gathers telemetry. It is off the data path and off the
// failure path.
//
// After any call a driver should take all control messages and look at the deadline again.
class Controller {
 public:
  // `seed` must differ between incarnations. `store` must outlive it. With a `telemetry_period` of
  // zero a settled fabric exchanges no control messages at all, and the deadline is kNever.
  Controller(const Settings& settings, Topology topology, NodeId self, uint64_t seed,
             ControlStore& store, Duration telemetry_period, Instant now);
  ~Controller();

  // The management network.
  void receive_control(const ControlMessage& message, Instant now);
  std::optional<ControlMessage> take_control();

  // Time. Calling expire() early is harmless.
  Instant deadline() const;
  void expire(Instant now);

  ControllerState state() const;

  // For operators' requests. Null unless this controller leads at `now`.
  LeaderTerm* term(Instant now);

  // Whether the store worked when it was last used.
  Status store_health() const;

 private:
  void claim(Instant now);
  void resign(Instant now);

  const Settings settings_;
  const Topology topology_;
  const NodeId self_;
  const Duration telemetry_period_;
  ControlStore& store_;
  Random random_;

  std::unique_ptr<LeaderTerm> term_;
  Instant leads_until_;
  Instant next_claim_;
  Status last_claim_;
  Ring<ControlMessage> outbox_;
};

}  // namespace weft
