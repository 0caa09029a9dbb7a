#pragma once

#include <memory>
#include <set>

#include "core/settings/observer.h"
#include "lab/testbed/nodes/panel.h"
#include "lab/testbed/nodes/ports/ports.h"

namespace weft {

// A node's side of the panel. It brings the launcher's faults to the node's links, and writes down
// what the node measures and decides, where a kill cannot reach it.
class Instruments final : public Observer {
 public:
  Instruments(std::unique_ptr<Panel> panel, int slot, const Settings& settings, NodeId self,
              Ports& ports);

  // Takes up new orders, if there are any. Returns whether a new run has begun.
  bool obey();

  // For how long a `stale` fault holds back a control message.
  Duration staleness(Instant now) const;

  // When the node's view of a link last changed.
  Instant last_news() const { return last_news_; }

  // `members` is how many hosts the node can reach; 0 until it is ready.
  void publish(int members, const TransportCounters& counters, Instant now);

  void link_judged(const LinkState& state, Instant now) override;
  void link_changed(const LinkState& state, Instant now) override;
  void stream_acknowledged(const OperationId& operation, int stream, uint64_t offset) override;
  void stream_started(const OperationId& operation, int stream, uint64_t offset) override;

 private:
  void start_afresh();
  void start_histories();
  Watermark& watermark_of(const OperationId& operation, int stream);

  std::unique_ptr<Panel> panel_;
  NodeSlot& slot_;
  const Settings& settings_;
  NodeId self_;
  Ports& ports_;
  std::set<Link> failed_;
  Instant last_news_{};
  std::vector<Fault> stale_faults_;
  int histories_ = 0;  // For how many ports.
  uint64_t edition_ = 0;
  uint64_t run_ = 0;
  Instant next_measures_{};
  Counts counts_;   // Of this life.
  Counts earlier_;  // The part of them from before this run.
};

}  // namespace weft
