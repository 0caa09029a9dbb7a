#pragma once

#include <optional>
#include <set>
#include <utility>

#include "core/base/ring.h"
#include "core/control/editor.h"
#include "core/control/messages.pb.h"
#include "core/control/node_table.h"
#include "core/control/timing.h"
#include "core/wire/control_message.h"

namespace weft {

// What a controller knows of one node.
struct Contact {
  uint64_t life = 0;
  bool heard = false;  // In this life, and we have seen its bulletin.
  uint64_t version = 0;
  bool has_plan = false;
  Instant unanswered_since = kNever;
  uint64_t unanswered_calls = 0;

  bool owed_bulletin = false;  // It has said hello, and will go on until it is sent one.
  bool wants_telemetry = false;
  std::optional<LeafId> trace_to_leaf;

  std::optional<uint64_t> plan_digest;  // Of the plan that it should have.
  uint64_t last_serial = 0;             // Answers up to this one are out of date.
  uint64_t offered_version = 0;
  int attempts = 0;
  Duration retry{};
  Instant due = kNever;

  // Time alone would not do: the controller may have been the one that stalled, on its store.
  bool is_silent(Instant now) const { return unanswered_calls >= 3 && unanswered_since < now - 1s; }
};

// Calls each node until it has answered and holds what it should: the controller's end of the
// protocol. The controller sets the pace, so its load is bounded whatever the nodes do.
class Caller {
 public:
  // Starts with a roll call of all the nodes.
  Caller(const Settings& settings, NodeId self, uint64_t seed, Editor& editor, Instant now);

  void hear_hello(NodeId node, const pb::Hello& hello, Instant now);

  // False if the answer is stale or replayed.
  bool hear_answer(NodeId node, const pb::Answer& answer, Instant now);

  // The editor has published a new version.
  void spread(Instant now);

  void ask_for_telemetry(NodeId node, Instant now);
  void ask_for_trace(HostId host, LeafId leaf, Instant now);

  Instant deadline() const;
  void expire(Instant now, Ring<ControlMessage>& outbox);

  const Contact& contact(NodeId node) const { return contacts_[node]; }
  bool is_in_step(NodeId node) const;
  int hosts_heard() const { return hosts_heard_; }
  int switches_heard() const { return switches_heard_; }

 private:
  bool can_update(NodeId node) const;
  bool needs_call(NodeId node) const;
  void call(NodeId node, Instant now, Ring<ControlMessage>& outbox);
  void send_plan(HostId host, Ring<ControlMessage>& outbox);
  std::string make_plan(HostId host);
  void set_heard(NodeId node, bool heard);
  void schedule(NodeId node, Instant due);
  void call_soon(NodeId node, Instant now);

  const Shape shape_;
  const ControlTiming timing_;
  const NodeId self_;
  Editor& editor_;

  NodeTable<Contact> contacts_;
  std::set<std::pair<Instant, NodeId>> agenda_;
  Instant next_burst_;
  uint64_t serial_;
  int hosts_heard_ = 0;
  int switches_heard_ = 0;
};

}  // namespace weft
