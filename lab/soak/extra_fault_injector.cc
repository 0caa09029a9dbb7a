#include "lab/soak/extra_fault_injector.h"

#include <algorithm>
#include <limits>

#include "lab/soak/draws.h"

namespace weft::soak {
namespace {

constexpr size_t kMostRecordings = 2048;

// Probes are by far the commonest packets, so they are recorded less often than the rarer kinds.
double share_recorded(PacketKind kind) {
  if (kind == PacketKind::kProbe) return 0.003;
  if (kind == PacketKind::kData || kind == PacketKind::kAck || kind == PacketKind::kNotice) {
    return 0.04;
  }
  return 0.25;
}

}  // namespace

ExtraFaultInjector::ExtraFaultInjector(RunState& state)
    : state_(state),
      random_(mix(state.plan.scenario.seed, 1)),
      does_replay_(std::ranges::count(state.plan.extra_faults, ExtraFault::kReplay,
                                      &ExtraFault::kind) > 0) {}

void ExtraFaultInjector::fabric_up(Instant) {
  for (const ExtraFault& extra_fault : state_.plan.extra_faults) schedule(extra_fault);
}

void ExtraFaultInjector::schedule(const ExtraFault& extra_fault) {
  if (extra_fault.node.is_none()) return;
  const Instant at = state_.origin + extra_fault.at;
  if (extra_fault.kind == ExtraFault::kBackup) {
    sim::SimulatedNode& node = state_.fabric.node(extra_fault.node);
    return node.at(at, [&node] { node.remember_disk(); });
  }
  sim::SimulatedHost& host = state_.fabric.host(extra_fault.node.index());
  const sim::Task& task = *state_.plan.fault_phase[extra_fault.session].tasks.front();
  if (extra_fault.kind == ExtraFault::kChangedSource) {
    return host.at(at, [&host, &task] {
      host.disk().put_source(sim::source_path(task), sim::file_contents(task, 1));
    });
  }
  const auto room =
      static_cast<uint64_t>(extra_fault.share * static_cast<double>(task.collective.count));
  host.at(at, [&host, room] { host.disk().set_capacity(room); });
  host.at(state_.origin + extra_fault.until,
          [&host] { host.disk().set_capacity(std::numeric_limits<uint64_t>::max()); });
}

void ExtraFaultInjector::node_started(NodeId node, Instant now) {
  for (const Recording& recording : packets_) {
    if (recording.link.to == node) replay(recording, later_than(now));
  }
  for (const ControlMessage& message : messages_) {
    if (message.to == node) replay(message, later_than(now));
  }
}

bool ExtraFaultInjector::packet_sent(Link link, const Packet& packet, const Passage& passage,
                                     Instant now) {
  if (!does_replay_ || passage.copies == 0 || passage.flipped_bit) return true;
  if (!random_.chance(share_recorded(packet.kind))) return true;
  Recording recording{link, packet};
  replay(recording, later_than(std::max(now, passage.arrival)));
  if (packets_.size() < kMostRecordings) packets_.push_back(std::move(recording));
  return true;
}

bool ExtraFaultInjector::control_sent(const ControlMessage& message, Instant now) {
  if (does_replay_ && random_.chance(0.3)) {
    replay(message, later_than(now));
    if (messages_.size() < kMostRecordings) messages_.push_back(message);
  }
  if (state_.origin == kNever) return true;
  const Duration time = now - state_.origin;
  return std::ranges::none_of(state_.plan.extra_faults, [&](const ExtraFault& extra_fault) {
    return extra_fault.kind == ExtraFault::kControlLoss && extra_fault.at <= time &&
           time < extra_fault.until && random_.chance(extra_fault.share);
  });
}

void ExtraFaultInjector::replay(const Recording& recording, Instant time) {
  sim::SimulatedNode& node = state_.fabric.node(recording.link.to);
  node.at(time, [this, &node, recording] {
    ++replays_;
    node.deliver(recording.link.from, recording.packet);
  });
}

void ExtraFaultInjector::replay(const ControlMessage& message, Instant time) {
  sim::SimulatedNode& node = state_.fabric.node(message.to);
  node.at(time, [this, &node, message] {
    ++replays_;
    node.deliver_control(message);
  });
}

Instant ExtraFaultInjector::later_than(Instant now) {
  const Plan& plan = state_.plan;
  const Duration longest = random_.chance(0.5) ? 8 * plan.round_trip : 3 * plan.fault_phase_ends;
  return std::max(now, state_.fabric.now()) + spread_up_to(random_, longest);
}

}  // namespace weft::soak
