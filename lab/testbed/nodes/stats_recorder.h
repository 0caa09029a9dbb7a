#pragma once

#include <set>

#include "daemon/verdict_logger.h"
#include "io/clock.h"
#include "lab/testbed/nodes/ports.h"
#include "lab/testbed/nodes/shared_tables.h"

namespace weft {

// Writes what a node measures and decides into the launcher's memory, where it survives a kill.
class StatsRecorder final : public VerdictLogger {
 public:
  StatsRecorder(NodeStats& stats, NodeId self, Ports& ports);

  // Starts all measurements again from zero.
  void start_run();

  // `members` is how many hosts the node can reach; 0 until it is ready. The launcher asks for
  // fresh figures by changing the fault table, and waits until `fault_version` is its new version.
  void publish(int members, const TransportCounters& counters, uint64_t fault_version, Instant now);
  void note_disk_judged() { stats_.has_judged_disk = true; }
  void note_hosts(uint64_t in_force, int unapplied) {
    stats_.hosts_in_force = in_force;
    stats_.hosts_unapplied = unapplied;
  }

  // When the node's view of a link last changed.
  Instant last_link_change() const { return last_link_change_; }

  void link_judged(const LinkState& state, Instant now) override;
  void link_changed(const LinkState& state, Instant now) override;
  void labels_changed(const Labels& labels) override { use_names(labels); }
  void call_ended(const CallAccount& account) override {
    stats_.accounts.append(account, clock_now());
  }
  void stream_acknowledged(const OperationId& operation, int stream, uint64_t offset) override;
  void stream_started(const OperationId& operation, int stream, uint64_t offset) override;

 private:
  void start_histories();
  AckedOffset& acked_offset_of(const OperationId& operation, int stream);

  NodeStats& stats_;
  NodeId self_;
  Ports& ports_;
  std::set<Link> failed_;
  Instant last_link_change_{};
  int histories_ = 0;  // For how many ports.
  Instant next_measures_{};
  Counts counts_;   // Since this process started.
  Counts earlier_;  // The part of them from before this run.
};

}  // namespace weft
