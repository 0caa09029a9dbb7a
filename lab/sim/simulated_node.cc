#include "lab/sim/simulated_node.h"

namespace weft::sim {
namespace {

// Like a socket's buffer, which is what holds them for a real process.
constexpr size_t kMostHeldControlMessages = 4096;

}  // namespace

SimulatedNode::SimulatedNode(const World& world, NodeId self, Cell& cell)
    : world_(world),
      cell_(cell),
      self_(self),
      links_(world.settings, self, world.seed),
      is_plain_(world.watcher == nullptr && world.payloads == Payloads::kLeftOut),
      wires_(world.settings.shape.ports(self)),
      inbox_(world.settings.shape.ports(self)) {
  cell.nodes.push_back(this);
}

void SimulatedNode::connect(Port port, SimulatedNode& neighbour) {
  Wire& wire = wires_[port];
  wire.neighbour = &neighbour;
  wire.ingress = world_.settings.shape.port_towards(neighbour.self_, self_);
  // A host acts on a packet one host delay after its arrival, so that is when it is handed in.
  wire.delay = world_.delays.link_delay;
  if (neighbour.self_.is_host()) wire.delay += world_.delays.host_delay;
  neighbour.inbox_.connect(wire.ingress, wire.tray);
}

void SimulatedNode::at(Instant time, Action action) {
  agenda_.emplace(time, std::move(action));
  next_action_ = std::min(next_action_, time);
  wake_ = std::min(wake_, time);
  cell_.wake = std::min(cell_.wake, time);
}

void SimulatedNode::run_next_action() {
  auto entry = agenda_.extract(agenda_.begin());
  next_action_ = agenda_.empty() ? kNever : agenda_.begin()->first;
  now_ = std::max(now_, entry.key());
  ++cell_.events;
  entry.mapped()();
}

void SimulatedNode::run(const Window& window) {
  window_ = window;
  now_ = std::max(now_, window.start);
  const Arrivals arrivals = inbox_.open(window, cell_.sorter);
  WEFT_CHECK(arrivals.empty() || arrivals.front().time >= window.start);
  cell_.events += arrivals.size() + 1;
  const Instant next_work = advance(arrivals, window.end);
  inbox_.close();
  wake_ = std::min({next_work, next_action_, inbox_.next_arrival()});
}

void SimulatedNode::inject(int id, const Fault& fault, Instant origin) {
  if (!self_.is_controller()) links_.inject(id, fault, origin);
  const Instant from = origin + fault.at;
  const Instant until = InjectedFault::of(id, fault, origin).until;
  if (fault.is_on_link() && self_.is_switch()) at(from, [] {});  // To look at its light.
  if (fault.node != self_) return;
  if (fault.kind == FaultKind::kPause) {
    at(from, [this] { pause(); });
    if (until != kNever) at(until, [this] { resume(); });
    return;
  }
  at(from, [this, fault] { kill(fault); });
  if (until == kNever) return;
  at(until, [this] {
    if (--outages_ == 0) start();
  });
}

void SimulatedNode::start() {
  alive_ = true;
  if (world_.watcher != nullptr) world_.watcher->node_started(self_, now_);
  create_machine(mix(world_.seed, mix(self_.bits(), ++lives_ << 32)));
  if (is_running()) runs_again();
}

void SimulatedNode::kill(const Fault& fault) {
  ++outages_;
  if (is_running()) will_stop_running();
  if (alive_ && world_.watcher != nullptr) world_.watcher->node_killed(self_, now_);
  alive_ = false;
  destroy_machine(fault);
  replace_disk(fault.disk);
  held_packets_.clear();
  held_bytes_ = 0;
  held_control_.clear();
}

void SimulatedNode::pause() {
  if (is_running()) will_stop_running();
  ++pauses_;
}

void SimulatedNode::resume() {
  --pauses_;
  if (!is_running()) return;
  runs_again();
  held_bytes_ = 0;
  for (Arrival& arrival : std::exchange(held_packets_, {})) receive(arrival);
  for (const ControlMessage& message : std::exchange(held_control_, {})) receive_control(message);
}

void SimulatedNode::hold(Arrival& arrival) {
  if (!alive_ || held_bytes_ >= world_.settings.buffer_bytes) return;
  held_bytes_ += arrival.packet.size();
  held_packets_.push_back(std::move(arrival));
}

void SimulatedNode::deliver(NodeId neighbour, Packet packet) {
  if (cell_.codec && !cross_as_bytes(packet, {neighbour, self_}, {}, *cell_.codec)) return;
  Arrival arrival(now_, world_.settings.shape.port_towards(self_, neighbour), std::move(packet));
  is_running() ? receive(arrival) : hold(arrival);
}

void SimulatedNode::deliver_control(ControlMessage message) {
  if (is_running()) {
    receive_control(message);
  } else if (alive_ && held_control_.size() < kMostHeldControlMessages) {
    held_control_.push_back(std::move(message));
  }
}

void SimulatedNode::start_tray(Wire& wire) {
  lend_memory(wire.tray);
  wire.neighbour->inbox_.announce(wire.ingress);
  std::atomic<bool>& has_post = wire.neighbour->cell_.has_post;
  if (!has_post.load(std::memory_order_relaxed)) has_post.store(true, std::memory_order_relaxed);
}

void SimulatedNode::send_with_care(Port port, Packet&& packet, const Passage& passage,
                                   Instant start) {
  Wire& wire = wires_[port];
  const Link link{self_, wire.neighbour->self_};
  if (world_.watcher != nullptr && !world_.watcher->packet_sent(link, packet, passage, start)) {
    return;
  }
  if (passage.copies == 0) return;
  if (world_.payloads == Payloads::kReal) {
    if (!cross_as_bytes(packet, link, passage.flipped_bit, *cell_.codec)) return;
  } else if (passage.flipped_bit && !flip_without_bytes(packet, *passage.flipped_bit)) {
    return;
  }

  // One that is held back for long waits here, where it is not looked at in every window.
  const Instant post_at = passage.arrival - world_.lookahead();
  const auto post_copy = [this, &wire, packet, sent = passage.arrival] {
    post(wire, Packet(packet), sent);
  };
  for (int copy = 0; copy < passage.copies; ++copy) {
    if (post_at < window_.end) {
      post_copy();
    } else {
      at(post_at, post_copy);
    }
  }
}

void SimulatedNode::link_judged(const LinkState& state, Instant now) {
  verdicts_.emplace_back(state, now);
  if (world_.watcher != nullptr) world_.watcher->link_judged(self_, state, now);
}

void SimulatedNode::link_changed(const LinkState& state, Instant now) {
  if (world_.watcher != nullptr) world_.watcher->link_changed(self_, state, now);
}

}  // namespace weft::sim
