#include "lab/soak/meddler.h"

#include <algorithm>
#include <limits>

#include "lab/soak/draws.h"

namespace weft::soak {
namespace {

constexpr size_t kMostRecordings = 2048;

// Rare kinds are the more telling, and probes are by far the commonest.
double share_recorded(PacketKind kind) {
  if (kind == PacketKind::kProbe) return 0.003;
  if (kind == PacketKind::kData || kind == PacketKind::kAck || kind == PacketKind::kNotice) {
    return 0.04;
  }
  return 0.25;
}

}  // namespace

Meddler::Meddler(Scene& scene)
    : scene_(scene),
      random_(mix(scene.plan.scenario.seed, 1)),
      does_replay_(std::ranges::count(scene.plan.mishaps, Mishap::kReplay, &Mishap::kind) > 0) {}

void Meddler::fabric_up(Instant) {
  for (const Mishap& mishap : scene_.plan.mishaps) schedule(mishap);
}

void Meddler::schedule(const Mishap& mishap) {
  if (mishap.node.is_none()) return;
  const Instant at = scene_.origin + mishap.at;
  if (mishap.kind == Mishap::kBackup) {
    sim::SimulatedNode& node = scene_.fabric.node(mishap.node);
    return node.at(at, [&node] { node.remember_disk(); });
  }
  sim::SimulatedHost& host = scene_.fabric.host(mishap.node.index());
  const sim::Task& task = *scene_.plan.storm[mishap.session].tasks.front();
  if (mishap.kind == Mishap::kChangedSource) {
    return host.at(at, [&host, &task] {
      host.disk().put_source(sim::source_path(task), sim::file_contents(task, 1));
    });
  }
  const auto room =
      static_cast<uint64_t>(mishap.share * static_cast<double>(task.collective.count));
  host.at(at, [&host, room] { host.disk().set_capacity(room); });
  host.at(scene_.origin + mishap.until,
          [&host] { host.disk().set_capacity(std::numeric_limits<uint64_t>::max()); });
}

void Meddler::node_started(NodeId node, Instant now) {
  for (const Recording& recording : packets_) {
    if (recording.link.to == node) replay(recording, later_than(now));
  }
  for (const ControlMessage& message : messages_) {
    if (message.to == node) replay(message, later_than(now));
  }
}

bool Meddler::packet_sent(Link link, const Packet& packet, const Passage& passage, Instant now) {
  if (!does_replay_ || passage.copies == 0 || passage.flipped_bit) return true;
  if (!random_.chance(share_recorded(packet.kind))) return true;
  Recording recording{link, packet};
  replay(recording, later_than(std::max(now, passage.arrival)));
  if (packets_.size() < kMostRecordings) packets_.push_back(std::move(recording));
  return true;
}

bool Meddler::control_sent(const ControlMessage& message, Instant now) {
  if (does_replay_ && random_.chance(0.3)) {
    replay(message, later_than(now));
    if (messages_.size() < kMostRecordings) messages_.push_back(message);
  }
  if (scene_.origin == kNever) return true;
  const Duration time = now - scene_.origin;
  return std::ranges::none_of(scene_.plan.mishaps, [&](const Mishap& mishap) {
    return mishap.kind == Mishap::kControlLoss && mishap.at <= time && time < mishap.until &&
           random_.chance(mishap.share);
  });
}

void Meddler::replay(const Recording& recording, Instant time) {
  sim::SimulatedNode& node = scene_.fabric.node(recording.link.to);
  node.at(time, [this, &node, recording] {
    ++replays_;
    node.deliver(recording.link.from, recording.packet);
  });
}

void Meddler::replay(const ControlMessage& message, Instant time) {
  sim::SimulatedNode& node = scene_.fabric.node(message.to);
  node.at(time, [this, &node, message] {
    ++replays_;
    node.deliver_control(message);
  });
}

Instant Meddler::later_than(Instant now) {
  const Plan& plan = scene_.plan;
  const Duration longest = random_.chance(0.5) ? 8 * plan.round_trip : 3 * plan.storm_ends;
  return std::max(now, scene_.fabric.now()) + spread_up_to(random_, longest);
}

}  // namespace weft::soak
