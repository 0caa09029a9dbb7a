#pragma once

#include <span>

#include "core/control/caller.h"
#include "core/control/editor.h"
#include "core/control/load_reports.h"
#include "core/control/survey.h"

namespace weft {

// One unbroken spell of leading. It begins by catching up with the fabric, and says nothing of
// its own until it has. Nothing is carried from one tenure to the next but through the store and
// the fabric, so a restart, a takeover and a wake from a long pause are all the same thing.
class Tenure {
 public:
  // As kVisitor it only ever listens.
  Tenure(const Settings& settings, NodeId self, uint64_t seed, ControlStore& store,
         std::string_view saved, Duration telemetry_period, Instant now);

  void receive(const ControlMessage& message, Instant now);
  Instant deadline() const;
  void expire(Instant now, Ring<ControlMessage>& outbox);

  bool is_serving() const { return editor_.published().version != 0; }

  // Refuses to take away the last path between two leaves, unless forced.
  Status set_drained(std::span<const Drain> drains, bool drained, bool force, Instant now);

  // Asks every node for telemetry now.
  void refresh(Instant now);
  void ask_for_trace(HostId host, LeafId leaf, Instant now);

  // What is published or, before that, what has been learnt so far.
  const Bulletin& bulletin() const { return is_serving() ? editor_.published() : editor_.draft(); }
  const Caller& caller() const { return caller_; }
  const Survey& survey() const { return survey_; }
  const Status& last_save() const { return last_save_; }

 private:
  Instant caught_up_at() const;
  Instant publish_at() const;
  void publish(Instant now);
  void sweep(Instant now);
  Status check_paths_remain(std::span<const Drain> drains) const;

  const Shape shape_;
  const ControlTiming timing_;
  const bool only_listens_;
  const Duration telemetry_period_;
  const Instant began_;

  Editor editor_;
  Caller caller_;
  Survey survey_;
  LoadRelay loads_;

  Instant last_heard_;
  Instant next_publication_;
  Status last_save_;
  Instant next_sweep_;
  int next_host_to_sweep_ = 0;
};

}  // namespace weft
