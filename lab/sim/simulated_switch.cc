#include "lab/sim/simulated_switch.h"

namespace weft::sim {

SimulatedSwitch::SimulatedSwitch(const Context& context, NodeId self, NodeGroup& group)
    : SimulatedNode(context, self, group),
      next_start_(context.settings.shape.ports(self), kNever) {}

Instant SimulatedSwitch::advance(Arrivals arrivals, Instant end) {
  find_next_timer();
  for (const auto& [time, arrival] : arrivals) {
    if (next_timer_ <= time) run_timers(time);
    now_ = time;
    if (is_running()) {
      receive(*arrival);
    } else {
      hold(*arrival);
    }
  }
  const Instant last = end - Duration(1);
  find_next_timer();
  run_timers(last);
  if (!is_running()) return kNever;
  return std::min(drain_all(last), next_timer_);
}

void SimulatedSwitch::receive(Arrival& arrival) {
  const Port egress = switch_->egress_of(arrival.packet);
  if (egress == kNoPort) {
    drain_all(now_);  // It may answer on any port.
  } else {
    if (next_start_[egress] <= now_) drain(egress, now_);
    links_.offer(egress, arrival.packet, now_);
    if (context_.watcher != nullptr) {
      const Link link = context_.settings.shape.link_from(self_, egress);
      context_.watcher->packet_offered(link, arrival.packet, now_);
    }
  }
  switch_->receive(arrival.ingress, std::move(arrival.packet), now_);
  note_woken_ports();
  if (egress == kNoPort) find_next_timer();
}

void SimulatedSwitch::receive_control(const ControlMessage& message) {
  switch_->receive_control(message, now_);
}

void SimulatedSwitch::find_next_timer() {
  next_timer_ = next_action();
  if (!is_running()) return;
  send_control_from(*switch_);
  next_timer_ = std::min(next_timer_, deadline_of(*switch_));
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
    } else {
      while (const auto change = links_.take_light_change(now_ - context_.delays.down_notice)) {
        switch_->set_light(change->link, change->lit, now_);
      }
      if (deadline_of(*switch_) <= now_) expire(*switch_);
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

void SimulatedSwitch::create_machine(uint64_t seed) {
  switch_.emplace(context_.settings, self_, seed, *this, now_);
  links_.forget_light();
}

void SimulatedSwitch::destroy_machine(const Fault& /*fault*/) {
  trimmed_before_restart_ += trimmed_since_start();
  switch_.reset();
  std::ranges::fill(next_start_, kNever);
}

uint64_t SimulatedSwitch::trimmed_since_start() const {
  uint64_t trimmed = 0;
  for (Port port = 0; switch_ && port < std::ssize(next_start_); ++port) {
    trimmed += switch_->counters(port).packets_trimmed;
  }
  return trimmed;
}

void SimulatedSwitch::add_counters(Record& record) const {
  record.trimmed_packets += trimmed_before_restart_ + trimmed_since_start();
}

}  // namespace weft::sim
