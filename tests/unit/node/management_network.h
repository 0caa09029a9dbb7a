#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>

#include "core/base/random.h"
#include "core/control/control_client.h"
#include "core/control/encoding.h"
#include "core/control/leader_term.h"
#include "core/node/controller.h"

namespace weft {

// Controllers, hosts' control clients and switches' counters in simulated time, with no data plane.
// It checks all along that no host ever installs a version older than one that it has had in the
// same incarnation.
class ManagementNetwork {
 public:
  struct Node : Reporter {
    bool is_running = false;
    std::unique_ptr<ControlClient> client;  // Only a host has one.
    std::vector<PathSet> all_planes;
    std::optional<PathSet> paths;
    std::string disk;
    pb::Telemetry telemetry;
    std::function<void(pb::Telemetry&)> adds_to_report;
    std::function<void(const pb::CableTest&, pb::CableTest&)> tests_cables;

    void report(pb::Telemetry& out, Instant) override {
      out.MergeFrom(telemetry);
      if (adds_to_report) adds_to_report(out);
    }
    void test_cables(const pb::CableTest& order, pb::CableTest& passed) override {
      if (tests_cables) tests_cables(order, passed);
    }

    // Its answer shows which question it is to.
    void report_calls(const pb::CallQuery& query, pb::CallReport& out, Instant) override {
      out.add_other_jobs(query.job());
    }
  };

  explicit ManagementNetwork(Shape shape, uint64_t seed = 1) : random(seed) {
    settings.shape = shape;
    topology = Topology::fully_cabled(shape);
    settings.link_rate = Rate::from_bits_per_second(8e9);
  }

  void start(NodeId id) {
    Node& node = nodes[id];
    node.is_running = true;
    if (id.is_switch()) return;
    node.client =
        std::make_unique<ControlClient>(settings, id.index(), random.next(), node.disk, now);
    node.paths.reset();
    settle(id);
  }

  void start_controller(ControlStore& store, int index = 0, Duration telemetry_period = 0s) {
    const NodeId id = NodeId::controller(index);
    controllers[id] = std::make_unique<Controller>(settings, topology, id, random.next(), store,
                                                   telemetry_period, now);
    settle(id);
  }

  void start_nodes(const std::set<NodeId>& except = {}) {
    for (const NodeId id : settings.shape.nodes()) {
      if (!except.contains(id)) start(id);
    }
  }

  void kill(NodeId id) {
    controllers.erase(id);
    if (id.is_controller()) return;
    nodes[id].is_running = false;
    nodes[id].client.reset();
  }

  Controller& controller(int index = 0) { return *controllers.at(NodeId::controller(index)); }
  LeaderTerm& term(int index = 0) { return *controller(index).term(now); }
  const std::optional<PathSet>& paths(int host) { return nodes[NodeId::host(host)].paths; }

  Status drain(std::string_view name, bool drained = true, bool force = false, int index = 0) {
    const Status status =
        term(index).set_drained(*Drain::parse(name, settings.shape), drained, force, now);
    settle(NodeId::controller(index));
    return status;
  }

  void run_for(Duration duration) {
    const Instant end = now + duration;
    while (!events_.empty() && events_.begin()->first <= end) {
      auto entry = events_.extract(events_.begin());
      now = entry.key();
      deliver(entry.mapped());
    }
    now = end;
  }

  void inject(const ControlMessage& message) { events_.emplace(now, message); }
  bool is_quiet() const { return events_.empty(); }

  // Sends what a node has to send, and sets its alarm.
  void settle(NodeId id) {
    Instant deadline;
    if (id.is_controller()) {
      while (auto message = controllers[id]->take_control()) send(*message);
      deadline = controllers[id]->deadline();
    } else {
      install_paths(id);
      while (auto message = nodes[id].client->take_message()) send(*message);
      deadline = nodes[id].client->deadline();
    }
    Instant& alarm = alarms_.try_emplace(id, kNever).first->second;
    if (std::max(deadline, now) >= alarm) return;
    alarm = std::max(deadline, now);
    events_.emplace(alarm, ControlMessage{.to = id});
  }

  Settings settings;
  Topology topology;
  Random random;
  Instant now;
  std::map<NodeId, Node> nodes;
  std::map<NodeId, std::unique_ptr<Controller>> controllers;

  Duration delay = 500us;
  Duration jitter{};
  double loss = 0;
  double repeats = 0;
  std::set<NodeId> cut_off;
  std::set<NodeId> paused;  // They hear nothing and do nothing until settle().

  std::function<void(const ControlMessage&)> tap;
  size_t messages = 0;
  size_t bytes = 0;
  size_t largest = 0;

 private:
  void install_paths(NodeId id) {
    Node& node = nodes[id];
    std::vector<PathSet> paths = node.client->take_paths();
    if (paths.empty()) return;
    WEFT_CHECK(!node.paths || node.paths->version <= paths[0].version);
    node.paths = paths[0];
    node.all_planes = std::move(paths);
    node.disk = node.client->record();
  }

  void send(const ControlMessage& message) {
    ++messages;
    bytes += message.body.size();
    largest = std::max(largest, message.body.size());
    if (tap) tap(message);
    if (cut_off.contains(message.from) || cut_off.contains(message.to)) return;
    if (random.chance(loss)) return;
    do {
      events_.emplace(now + delay + scaled(jitter, random.unit()), message);
    } while (random.chance(repeats));
  }

  void send_counters(const ControlMessage& request) {
    pb::Envelope envelope;
    pb::SwitchCounters& counters = *envelope.mutable_switch_counters();
    counters.set_serial(unwrap(request)->read_counters().serial());
    *counters.mutable_telemetry() = nodes[request.to].telemetry;
    counters.mutable_telemetry()->set_uptime_seconds(to_seconds(now - Instant()));
    send(wrap(envelope, request.to, request.from));
  }

  // A message from nobody is an alarm.
  void deliver(const ControlMessage& message) {
    const NodeId id = message.to;
    const bool is_alarm = message.from.is_none();
    if (is_alarm && alarms_[id] != now) return;
    if (is_alarm) alarms_[id] = kNever;
    if (paused.contains(id)) return;
    if (controllers.contains(id)) {
      is_alarm ? controllers[id]->expire(now) : controllers[id]->receive_control(message, now);
    } else if (nodes.contains(id) && nodes[id].client) {
      Node& node = nodes[id];
      is_alarm ? node.client->expire(now) : node.client->receive(message, node, now);
    } else {
      if (id.is_switch() && nodes[id].is_running) send_counters(message);
      return;
    }
    settle(id);
  }

  std::multimap<Instant, ControlMessage> events_;
  std::map<NodeId, Instant> alarms_;
};

}  // namespace weft
