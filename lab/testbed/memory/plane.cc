#include "lab/testbed/memory/plane.h"

#include <algorithm>

#include "daemon/bypass/memory_link.h"
#include "lab/network/transit.h"

namespace weft {
namespace {

constexpr size_t kMostHeld = 256;

// Nobody waits for background traffic or for the end of a pause, so they are looked at this often.
constexpr Duration kLazyPeriod = 1ms;

bool has_active(const std::vector<Fault>& faults, FaultKind kind, Instant time) {
  return std::ranges::any_of(faults, [&](const Fault& fault) {
    return fault.kind == kind && fault.is_active(time.time_since_epoch());
  });
}

std::span<const std::byte> whole(const Packet& packet, const Payload& joined) {
  return {joined.data() - kHeaderBytes, static_cast<size_t>(packet.size())};
}

// Returns false if the next node would drop what is left.
bool flip(Packet& packet, int bit) {
  packet.payload = join(header_in_transit(packet), packet.body(), bit);
  packet.lane = bypass::steered_lane(whole(packet, packet.payload).first<kHeaderBytes>());
  return read_network_fields(whole(packet, packet.payload).first<kIpv6Bytes>(), packet.size(),
                             packet);
}

}  // namespace

PlaneNetwork::Node::Node(const Settings& settings, NodeId self, const FaultTable& faults)
    : id(self), links(settings, self, fresh_seed()), injector(faults, settings, self, links) {}

PlaneNetwork::PlaneNetwork(EventLoop& loop, const Cluster& cluster, int plane,
                           const FaultTable& faults, Delivery deliver)
    : settings_(cluster.settings()),
      faults_(faults),
      plane_(plane),
      is_shaped_(cluster.plan().network.shaped),
      deliver_(std::move(deliver)) {
  const Shape& shape = settings_.shape;
  const auto node_of = [&](NodeId id) {
    return &nodes_.try_emplace(id, settings_, id, faults).first->second;
  };
  for (int host = 0; host < shape.hosts(); ++host) {
    Node* node = hosts_.emplace_back(node_of(NodeId::host(host)));
    node->neighbours.resize(shape.planes);
    node->neighbours[plane] = node_of(shape.neighbour(node->id, plane));
  }
  for (const NodeId id : shape.switches_of(NodeId::plane(plane))) {
    Node* node = switches_.emplace_back(node_of(id));
    node->queues.emplace(settings_, id, loop.now());
    node->tap.emplace(loop, cluster, id);
    node->is_scheduled.resize(shape.ports(id));
    for (Port port = 0; port < shape.ports(id); ++port) {
      node->neighbours.push_back(node_of(shape.neighbour(id, port)));
    }
  }
}

uint64_t PlaneNetwork::update_faults() {
  if (faults_.version == version_) return version_;
  version_ = UINT64_MAX;
  for (auto& [id, node] : nodes_) {
    node.injector.update();
    version_ = std::min(version_, node.injector.version());
  }
  for (Node* node : switches_) {
    node->stops = node->injector.faults();
    std::erase_if(node->stops, [&](const Fault& fault) {
      return fault.node != node->id && fault.node != NodeId::plane(plane_);
    });
  }
  find_next_background();
  return version_;
}

void PlaneNetwork::send(HostId host, Packet&& packet, Instant sent_at, Instant start) {
  // For the faults' meters. No switch looks at it.
  for (const NodeId node : packet.segments.nodes) {
    if (node.is_host()) packet.destination = node;
  }
  transmit(*hosts_[host], plane_, std::move(packet), std::max(start, reached_), sent_at);
}

void PlaneNetwork::schedule(Instant time, Node& node, Port port, std::optional<Packet> packet) {
  events_.push_back({time, ++events_made_, &node, port, std::move(packet)});
  std::push_heap(events_.begin(), events_.end());
}

void PlaneNetwork::transmit(Node& node, Port port, Packet&& packet, Instant start,
                            Instant chosen_at) {
  Passage passage = node.links.send(port, packet, start, chosen_at);
  if (!is_shaped_) passage.arrival -= node.links.port(port).free_at() - start;
  if (passage.copies == 0 || (passage.flipped_bit && !flip(packet, *passage.flipped_bit))) return;
  for (int copy = 1; copy < passage.copies; ++copy) schedule(passage.arrival, node, port, packet);
  if (passage.arrival > start) return schedule(passage.arrival, node, port, std::move(packet));
  cross(node, port, std::move(packet), start);
}

void PlaneNetwork::cross(Node& from, Port port, Packet&& packet, Instant time) {
  Node& node = *from.neighbours[port];
  if (node.id.is_host()) return deliver_(node.id.index(), packet, time);
  if (node.tap->is_watched()) {
    const Payload joined = join(header_in_transit(packet), packet.body());
    node.tap->show(settings_.shape.port_towards(node.id, from.id), whole(packet, joined), time);
  }
  forward(node, std::move(packet), time);
}

void PlaneNetwork::forward(Node& node, Packet&& packet, Instant time) {
  if (has_active(node.stops, FaultKind::kKill, time)) return;
  if (has_active(node.stops, FaultKind::kPause, time)) {
    if (node.held.size() < kMostHeld) node.held.push_back(std::move(packet));
    is_holding_ = true;
    return;
  }
  const Port egress = node.queues->egress_of(packet);
  if (egress == kNoPort) return;
  if (!is_shaped_) {
    Switch::rewrite(packet);
    return transmit(node, egress, std::move(packet), time, time);
  }
  node.queues->receive(std::move(packet), time);
  schedule_port(node, egress, time);
}

void PlaneNetwork::schedule_port(Node& node, Port port, Instant time) {
  node.queues->woken_ports().clear();
  if (node.is_scheduled[port] || node.queues->waiting_since(port) == kNever) return;
  node.is_scheduled[port] = true;
  schedule(std::max(time, node.links.port(port).free_at()), node, port);
}

void PlaneNetwork::serve(Node& node, Port port, Instant time) {
  node.is_scheduled[port] = false;
  transmit(node, port, node.queues->transmit(port, time), time, time);
  schedule_port(node, port, time);
}

void PlaneNetwork::find_next_background() {
  background_at_ = kNever;
  if (!is_shaped_) return;
  for (Node* node : switches_) {
    if (node->links.background().next_arrival() >= background_at_) continue;
    background_at_ = node->links.background().next_arrival();
    background_node_ = node;
  }
}

void PlaneNetwork::admit_background() {
  Node& node = *background_node_;
  reached_ = std::max(reached_, background_at_);
  const Port port = node.links.background().take();
  node.queues->enqueue(port, Packet(node.links.background().packet()), reached_);
  schedule_port(node, port, reached_);
  find_next_background();
}

void PlaneNetwork::run_until(Instant now) {
  while (true) {
    const Instant next = events_.empty() ? kNever : events_.front().time;
    if (std::min(next, background_at_) > now) break;
    if (background_at_ < next) {
      admit_background();
      continue;
    }
    std::pop_heap(events_.begin(), events_.end());
    Event event = std::move(events_.back());
    events_.pop_back();
    reached_ = std::max(reached_, event.time);
    if (event.packet) {
      cross(*event.node, event.port, std::move(*event.packet), event.time);
    } else {
      serve(*event.node, event.port, event.time);
    }
  }
  if (!std::exchange(is_holding_, false)) return;
  for (Node* node : switches_) release_held(*node, now);
}

void PlaneNetwork::release_held(Node& node, Instant now) {
  if (has_active(node.stops, FaultKind::kPause, now)) {
    is_holding_ = true;
    return;
  }
  for (Packet& packet : std::exchange(node.held, {})) forward(node, std::move(packet), now);
}

Instant PlaneNetwork::deadline() const {
  Instant next = events_.empty() ? kNever : events_.front().time;
  if (background_at_ != kNever) next = std::min(next, background_at_ + kLazyPeriod);
  return is_holding_ ? std::min(next, clock_now() + kLazyPeriod) : next;
}

LinkMeasures PlaneNetwork::measures(Instant now) {
  LinkMeasures all;
  for (auto& [id, node] : nodes_) all.merge(node.links.measures(now));
  return all;
}

}  // namespace weft
