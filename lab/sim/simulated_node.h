#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "core/settings/observer.h"
#include "core/wire/codec.h"
#include "lab/network/node_links.h"
#include "lab/sim/bit_errors.h"
#include "lab/sim/node_clock.h"
#include "lab/sim/node_group.h"

namespace weft::sim {

// What surrounds a state machine in simulated time: a process that can be killed, paused and
// starved, its links, and a queue of timed actions.
class SimulatedNode : public Observer {
 public:
  using Action = std::function<void()>;

  SimulatedNode(const Context& context, NodeId self, NodeGroup& group);

  NodeId id() const { return self_; }
  Instant now() const { return now_; }

  // What its state machine takes the time to be. A host's clock has an offset and a drift.
  const NodeClock& clock() const { return clock_; }
  Instant own_now() const { return clock_.read(now_); }

  bool is_running() const { return alive_ && pauses_ == 0 && freezes_ == 0; }

  // Between windows, or from one of this node's own actions.
  void at(Instant time, Action action);
  void connect(Port port, SimulatedNode& neighbour);
  void inject(std::span<const Fault> faults, Instant origin);

  // Only from one of this node's own actions.
  void start();
  void deliver_control(ControlMessage message);
  void deliver(NodeId neighbour, Packet packet);  // As a Watcher saw it on their cable.

  // Does all that falls in the window, if anything does.
  void visit(const Window& window) {
    if (wake_ < window.end || inbox_.has_arrivals()) run(window);
    group_.wake = std::min(group_.wake, wake_);
  }

  NodeLinks& links() { return links_; }
  const std::vector<std::pair<LinkState, Instant>>& verdicts() const { return verdicts_; }

  // Takes the snapshot that a restart with an old disk restores. Called as the scenario starts.
  virtual void remember_disk() {}

  // Adds its counters, including those from before any restart.
  virtual void add_counters(Record& /*record*/) const {}

  void link_judged(const LinkState& state, Instant now) override;
  void link_changed(const LinkState& state, Instant now) override;

 protected:
  using Arrivals = std::span<const ArrivalSorter::Entry>;

  // Runs up to `end`, and returns when it next has work, not counting arrivals and actions.
  virtual Instant advance(Arrivals arrivals, Instant end) = 0;

  virtual void create_machine(uint64_t seed) = 0;
  virtual void destroy_machine(const Fault& fault) = 0;
  virtual void receive_control(const ControlMessage& message) = 0;
  virtual void receive(Arrival& /*arrival*/) {}
  virtual void will_stop_running() {}
  virtual void runs_again() {}
  virtual void withhold_processor(Duration /*length*/) {}

  virtual void replace_disk(DiskFate /*fate*/) {}

  Instant next_action() const { return next_action_; }
  void run_next_action();

  // Decodes a packet that ends its journey here. Returns false if the codec rejects it.
  bool accept(Packet& packet) { return codec_ ? decode(packet) : would_be_accepted(packet, self_); }

  // A queue ahead of the processor goes on filling while the node is starved.
  bool takes_packets(bool has_queue) const {
    return alive_ && pauses_ == 0 && (freezes_ == 0 || has_queue);
  }

  // For a packet that finds the node paused or dead.
  void hold(Arrival& arrival);

  void prefetch_wire(Port port) const { fetch_ahead(&wires_[port], sizeof(Wire)); }

  void send(Port port, Packet&& packet, Instant start) {
    const Passage passage = links_.send(port, packet, start);
    if (may_use_fast_path_ && passage.copies == 1 && !passage.flipped_bit &&
        passage.arrival == links_.port(port).free_at()) {
      enqueue(wires_[port], std::move(packet), passage.arrival);
    } else {
      send_on_slow_path(port, std::move(packet), passage, start);
    }
  }

  template <typename Machine>
  void send_control_from(Machine& machine) {
    while (auto message = machine.take_control()) {
      group_.sent_control.push_back({now_, std::move(*message)});
    }
  }

  // A machine whose deadline stays in the past must not stop the clock.
  template <typename Machine>
  Instant deadline_of(const Machine& machine) const {
    return std::max(clock_.true_time(machine.deadline()), expired_at_ + 10ns);
  }
  template <typename Machine>
  void expire(Machine& machine) {
    expired_at_ = now_;
    machine.expire(own_now());
  }

  Instant now_{};
  NodeClock clock_;
  const Context& context_;
  NodeGroup& group_;
  const NodeId self_;
  NodeLinks links_;

 private:
  struct alignas(64) Wire {
    ArrivalBuffer buffer;
    Duration delay{};
    Port ingress = 0;  // At the neighbour.
    bool has_jitter = false;
    SimulatedNode* neighbour = nullptr;
  };

  struct Lateness {
    Duration by{};
    Instant until;
    Instant last_arrival;
  };

  void run(const Window& window);
  void await(const InjectedFault& injected);
  void await_starvation(const Fault& fault, Instant origin);
  void kill(const Fault& fault);
  void starve(const std::shared_ptr<const InjectedFault>& starvation);
  void stop(int& reasons);
  void resume(int& reasons);
  void send_on_slow_path(Port port, Packet&& packet, const Passage& passage, Instant start);
  bool decode(Packet& packet);
  void start_buffer(Wire& wire);
  Instant jitter(const Wire& wire, Instant arrival);

  void enqueue(Wire& wire, Packet&& packet, Instant sent) {
    if (wire.buffer.empty()) start_buffer(wire);
    const Instant time = wire.has_jitter ? jitter(wire, sent + wire.delay) : sent + wire.delay;
    group_.first_arrival_sent = std::min(group_.first_arrival_sent, time);
    wire.buffer.emplace_back(time, wire.ingress, std::move(packet));
  }

  Instant wake_ = kNever;
  Instant next_action_ = kNever;
  Instant expired_at_ = Instant{} - 1s;
  Window window_;
  bool may_use_fast_path_;  // Nobody watches its packets, and they need no encoding.
  bool alive_ = false;
  int pauses_ = 0;
  int freezes_ = 0;
  Instant frozen_until_;
  std::vector<Wire> wires_;
  Inbox inbox_;

  int outages_ = 0;  // Faults that keep it dead.
  uint64_t incarnations_ = 0;
  Random jitter_random_;
  std::vector<Lateness> lateness_;  // By port, where there is jitter.
  std::unique_ptr<Codec> codec_;    // Only at a host, and with real payloads.
  std::multimap<Instant, Action> actions_;
  std::vector<Arrival> held_packets_;
  int64_t held_bytes_ = 0;
  std::vector<ControlMessage> held_control_;
  std::vector<std::pair<LinkState, Instant>> verdicts_;
};

}  // namespace weft::sim
