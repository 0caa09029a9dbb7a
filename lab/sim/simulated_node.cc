#include "lab/sim/simulated_node.h"

#include "lab/network/transit.h"
#include "lab/scenario/starvation.h"

namespace weft::sim {
namespace {

// A paused process's socket buffer is bounded, so this backlog is too.
constexpr size_t kMostHeldControlMessages = 4096;

constexpr double kLongestSpell = 16;  // Of one lateness, in units of `switch_jitter`.

}  // namespace

SimulatedNode::SimulatedNode(const Context& context, NodeId self, NodeGroup& group)
    : context_(context),
      group_(group),
      self_(self),
      links_(context.settings, self, context.seed),
      may_use_fast_path_(context.watcher == nullptr && context.payloads == Payloads::kLeftOut),
      wires_(context.settings.shape.ports(self)),
      inbox_(context.settings.shape.ports(self)),
      jitter_random_(mix(mix(context.seed, kJitterStream), self.bits())),
      lateness_(wires_.size()) {
  group.nodes.push_back(this);
}

void SimulatedNode::connect(Port port, SimulatedNode& neighbour) {
  Wire& wire = wires_[port];
  wire.neighbour = &neighbour;
  wire.ingress = context_.settings.shape.port_towards(neighbour.self_, self_);
  // A host acts on a packet one host delay after its arrival, so that is when it is handed in.
  wire.delay = context_.delay_of_cable(self_, neighbour.self_);
  if (neighbour.self_.is_host()) wire.delay += context_.delays.host_delay;
  wire.has_jitter =
      context_.delays.switch_jitter > 0s && self_.is_switch() && neighbour.self_.is_switch();
  neighbour.inbox_.connect(wire.ingress, wire.buffer);
}

// A process that has fallen behind its neighbour stays so for several wakes. So one draw holds for
// a spell, and no packet overtakes the one ahead of it.
Instant SimulatedNode::jitter(const Wire& wire, Instant arrival) {
  Lateness& late = lateness_[&wire - wires_.data()];
  if (arrival >= late.until) {
    late.by = scaled(context_.delays.switch_jitter, jitter_random_.unit());
    late.until =
        arrival + scaled(context_.delays.switch_jitter, kLongestSpell * jitter_random_.unit());
  }
  return late.last_arrival = std::max(late.last_arrival, arrival + late.by);
}

void SimulatedNode::at(Instant time, Action action) {
  actions_.emplace(time, std::move(action));
  next_action_ = std::min(next_action_, time);
  wake_ = std::min(wake_, time);
  group_.wake = std::min(group_.wake, time);
}

void SimulatedNode::run_next_action() {
  auto entry = actions_.extract(actions_.begin());
  next_action_ = actions_.empty() ? kNever : actions_.begin()->first;
  now_ = std::max(now_, entry.key());
  ++group_.events;
  entry.mapped()();
}

void SimulatedNode::run(const Window& window) {
  window_ = window;
  now_ = std::max(now_, window.start);
  // One for each thread stays in its cache. It is taken, since a watcher may run another
  // simulation.
  thread_local ArrivalSorter spare_sorter;
  ArrivalSorter sorter = std::move(spare_sorter);
  const Arrivals arrivals = inbox_.open(window, sorter);
  WEFT_CHECK(arrivals.empty() || arrivals.front().time >= window.start);
  group_.events += arrivals.size() + 1;
  const Instant next_work = advance(arrivals, window.end);
  inbox_.close();
  spare_sorter = std::move(sorter);
  wake_ = std::min({next_work, next_action_, inbox_.next_arrival()});
}

void SimulatedNode::inject(std::span<const Fault> faults, Instant origin) {
  if (!self_.is_controller()) links_.inject_all(faults, origin);
  for (const Fault& fault : faults) {
    if (fault.is_on_link() && (self_.is_switch() || links_.next_light_change() != kNever)) {
      at(origin + fault.at, [] {});  // Wakes it for loss of light, or for background traffic.
    }
    if (fault.strikes(self_, context_.settings.shape)) await(InjectedFault::of(0, fault, origin));
    await_starvation(fault, origin);
  }
}

void SimulatedNode::await_starvation(const Fault& fault, Instant origin) {
  for (const StarvedMachine& machine : fault.starved) {
    if (std::ranges::count(machine, self_) == 0) continue;
    const auto starvation = std::make_shared<const InjectedFault>(
        InjectedFault::of(0, starvation_of(fault, machine), origin));
    at(starvation->at, [this, starvation] { starve(starvation); });
  }
}

// Begins the next spell.
void SimulatedNode::starve(const std::shared_ptr<const InjectedFault>& starvation) {
  if (now_ >= starvation->until) return;
  const Spell spell = spell_at(starvation->fault, context_.seed, now_ - starvation->at);
  const Instant end = std::min(starvation->at + spell.end, starvation->until);
  if (spell.is_frozen) {
    stop(freezes_);
    // Freezes may overlap, and no time can be withheld twice.
    const Instant from = std::max(now_, std::exchange(frozen_until_, std::max(frozen_until_, end)));
    if (from < end) withhold_processor(end - from);
  }
  at(end, [this, starvation, spell] {
    if (spell.is_frozen) resume(freezes_);
    starve(starvation);
  });
}

void SimulatedNode::await(const InjectedFault& injected) {
  const Fault& fault = injected.fault;
  const Instant from = injected.at;
  const Instant until = injected.until;
  if (fault.kind == FaultKind::kPause) {
    at(from, [this] { stop(pauses_); });
    if (until != kNever) at(until, [this] { resume(pauses_); });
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
  if (context_.watcher != nullptr) context_.watcher->node_started(self_, now_);
  const uint64_t seed = mix(context_.seed, mix(self_.bits(), ++incarnations_ << 32));
  if (context_.payloads == Payloads::kReal && self_.is_host()) {
    codec_ = std::make_unique<Codec>(KeyRing::of({}), self_, mix(seed));
  }
  create_machine(seed);
  if (is_running()) runs_again();
}

void SimulatedNode::kill(const Fault& fault) {
  ++outages_;
  if (is_running()) will_stop_running();
  if (alive_ && context_.watcher != nullptr) context_.watcher->node_killed(self_, now_);
  alive_ = false;
  destroy_machine(fault);
  replace_disk(fault.disk);
  held_packets_.clear();
  held_bytes_ = 0;
  held_control_.clear();
}

void SimulatedNode::stop(int& reasons) {
  if (is_running()) will_stop_running();
  ++reasons;
}

void SimulatedNode::resume(int& reasons) {
  --reasons;
  if (!is_running()) return;
  runs_again();
  held_bytes_ = 0;
  for (Arrival& arrival : std::exchange(held_packets_, {})) receive(arrival);
  for (const ControlMessage& message : std::exchange(held_control_, {})) receive_control(message);
}

void SimulatedNode::hold(Arrival& arrival) {
  if (!alive_ || held_bytes_ >= context_.settings.buffer_bytes) return;
  held_bytes_ += arrival.packet.size();
  held_packets_.push_back(std::move(arrival));
}

void SimulatedNode::deliver(NodeId neighbour, Packet packet) {
  Arrival arrival(now_, context_.settings.shape.port_towards(self_, neighbour), std::move(packet));
  is_running() ? receive(arrival) : hold(arrival);
}

bool SimulatedNode::decode(Packet& packet) {
  // Into a new packet, so that the host is given only what the bytes carried.
  Packet decoded;
  if (codec_->decode(header_in_transit(packet), packet.body(), decoded) != Decoded::kAccepted) {
    return false;
  }
  decoded.payload = std::move(packet.payload);
  packet = std::move(decoded);
  return true;
}

void SimulatedNode::deliver_control(ControlMessage message) {
  if (is_running()) {
    receive_control(message);
  } else if (alive_ && held_control_.size() < kMostHeldControlMessages) {
    held_control_.push_back(std::move(message));
  }
}

void SimulatedNode::start_buffer(Wire& wire) {
  borrow_memory(wire.buffer);
  wire.neighbour->inbox_.announce(wire.ingress);
  std::atomic<bool>& has_arrivals = wire.neighbour->group_.has_arrivals;
  if (!has_arrivals.load(std::memory_order_relaxed)) {
    has_arrivals.store(true, std::memory_order_relaxed);
  }
}

void SimulatedNode::send_on_slow_path(Port port, Packet&& packet, const Passage& passage,
                                      Instant start) {
  if (is_background(packet)) return;
  Wire& wire = wires_[port];
  const Link link{self_, wire.neighbour->self_};
  if (codec_) {
    packet.payload = join(codec_->encode_header(packet), packet.body());
  }
  if (context_.watcher != nullptr && !context_.watcher->packet_sent(link, packet, passage, start)) {
    return;
  }
  if (passage.copies == 0) return;
  const auto flip = context_.payloads == Payloads::kReal ? flip_real_bit : model_bit_flip;
  if (passage.flipped_bit && !flip(packet, *passage.flipped_bit)) return;

  // A long-delayed packet waits as one of the sender's actions, because the receiver's inbox would
  // scan it again in every window.
  const Instant enqueue_at = passage.arrival - context_.lookahead();
  const auto enqueue_copy = [this, &wire, packet, sent = passage.arrival] {
    enqueue(wire, Packet(packet), sent);
  };
  for (int copy = 0; copy < passage.copies; ++copy) {
    if (enqueue_at < window_.end) {
      enqueue_copy();
    } else {
      at(enqueue_at, enqueue_copy);
    }
  }
}

// Machines report by their own clocks, and the meters want the true time.
void SimulatedNode::link_judged(const LinkState& state, Instant /*now*/) {
  verdicts_.emplace_back(state, now_);
  if (context_.watcher != nullptr) context_.watcher->link_judged(self_, state, now_);
}

void SimulatedNode::link_changed(const LinkState& state, Instant /*now*/) {
  if (context_.watcher != nullptr) context_.watcher->link_changed(self_, state, now_);
}

}  // namespace weft::sim
