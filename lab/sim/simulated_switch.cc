#include "lab/sim/simulated_switch.h"

namespace weft::sim {

SimulatedSwitch::SimulatedSwitch(const Context& context, NodeId self, NodeGroup& group)
    : SimulatedNode(context, self, group),
      next_start_(context.settings.shape.ports(self), kNever),
      processor_(context.delays, context.settings.slot_bytes(),
                 context.settings.shape.ports(self)) {}

Instant SimulatedSwitch::advance(Arrivals arrivals, Instant end) {
  find_next_timer();
  prefetch_ports(arrivals);
  constexpr size_t kFetchedAhead = 8;
  for (size_t index = 0; index < arrivals.size(); ++index) {
    if (index + kFetchedAhead < arrivals.size()) {
      fetch_ahead(arrivals[index + kFetchedAhead].arrival, sizeof(Arrival));
    }
    const auto& [time, arrival] = arrivals[index];
    if (links_.background().next_arrival() <= time) admit_background(time);
    if (next_timer_ <= time) run_timers(time);
    now_ = time;
    if (takes_packets(processor_.is_used())) {
      receive(*arrival);
    } else {
      hold(*arrival);
    }
  }
  const Instant last = end - Duration(1);
  find_next_timer();
  admit_background(last);
  run_timers(last);
  if (!is_running()) return kNever;
  return std::min({drain_all(last), next_timer_, links_.background().next_arrival()});
}

// With a few packets for each of hundreds of ports, most would be the first to touch theirs.
void SimulatedSwitch::prefetch_ports(Arrivals arrivals) const {
  constexpr size_t kFewestPorts = 32;
  if (!switch_ || next_start_.size() < kFewestPorts) return;
  const auto fetch = [this](Port port) {
    switch_->prefetch(port);
    links_.prefetch(port);
    prefetch_wire(port);
  };
  if (arrivals.size() >= next_start_.size()) {
    for (Port port = 0; port < std::ssize(next_start_); ++port) fetch(port);
    for (Port port = 0; port < std::ssize(next_start_); ++port) switch_->prefetch_packets(port);
    return;
  }
  for (const auto& [time, arrival] : arrivals) {
    if (const Port port = switch_->egress_of(arrival->packet); port != kNoPort) fetch(port);
  }
}

void SimulatedSwitch::admit_background(Instant until) {
  BackgroundTraffic& background = links_.background();
  for (Instant time; (time = background.next_arrival()) <= until;) {
    const Port port = background.take();
    if (next_timer_ <= time) run_timers(time);
    if (!is_running()) continue;
    now_ = std::max(now_, time);
    drain(port, now_);
    links_.offer(port, background.packet(), now_);
    switch_->enqueue(port, Packet(background.packet()), now_);
    note_woken_ports();
  }
}

void SimulatedSwitch::receive(Arrival& arrival) {
  if (!processor_.is_used()) return forward(std::move(arrival.packet));
  processor_.push(std::move(arrival), now_);
  if (is_running()) next_timer_ = std::min(next_timer_, processor_.next_turn());
}

void SimulatedSwitch::forward(Packet&& packet) {
  const Port egress = switch_->egress_of(packet);
  if (egress != kNoPort) {
    if (next_start_[egress] <= now_) drain(egress, now_);
    links_.offer(egress, packet, now_);
    if (context_.watcher != nullptr) {
      const Link link = context_.settings.shape.link_from(self_, egress);
      context_.watcher->packet_offered(link, packet, now_);
    }
  }
  switch_->receive(std::move(packet), now_);
  note_woken_ports();
}

void SimulatedSwitch::receive_control(const ControlMessage& message) {
  switch_->receive_control(message, now_);
}

void SimulatedSwitch::find_next_timer() {
  next_timer_ = next_action();
  if (!is_running()) return;
  next_timer_ = std::min(next_timer_, processor_.next_turn());
  send_control_from(*switch_);
  if (const Instant change = links_.next_light_change(); change != kNever) {
    next_timer_ = std::min(next_timer_, change + context_.delays.down_notice);
  }
}

void SimulatedSwitch::run_timers(Instant until) {
  while (next_timer_ <= until) {
    now_ = std::max(now_, next_timer_);
    if (is_running()) drain_all(now_);
    if (next_action() <= now_) {
      run_next_action();
    } else if (processor_.next_turn() <= now_) {
      forward(processor_.pop(now_));
    } else {
      while (const auto change = links_.take_light_change(now_ - context_.delays.down_notice)) {
        switch_->set_light(change->link, change->lit);
      }
    }
    if (is_running()) note_woken_ports();
    find_next_timer();
  }
}

void SimulatedSwitch::note_woken_ports() {
  std::vector<Port>& woken = switch_->woken_ports();
  for (const Port port : woken) next_start_[port] = std::max(links_.port(port).free_at(), now_);
  woken.clear();
}

void SimulatedSwitch::drain(Port port, Instant until) {
  Instant start = next_start_[port];
  while (start <= until) {
    send(port, switch_->transmit(port, start), start);
    start = std::max(links_.port(port).free_at(), switch_->waiting_since(port));
  }
  next_start_[port] = start;
}

// Returns when the next packet will leave.
Instant SimulatedSwitch::drain_all(Instant until) {
  Instant earliest = kNever;
  for (Port port = 0; port < std::ssize(next_start_); ++port) {
    if (next_start_[port] <= until) drain(port, until);
    earliest = std::min(earliest, next_start_[port]);
  }
  return earliest;
}

void SimulatedSwitch::runs_again() {
  for (Instant& start : next_start_) start = std::max(start, now_);
  note_woken_ports();
}

void SimulatedSwitch::create_machine(uint64_t /*seed*/) {
  switch_.emplace(context_.settings, self_, now_);
  links_.forget_light();
}

void SimulatedSwitch::destroy_machine(const Fault& /*fault*/) {
  switch_.reset();
  processor_.clear();
  std::ranges::fill(next_start_, kNever);
}

}  // namespace weft::sim
