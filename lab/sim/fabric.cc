#include "lab/sim/fabric.h"

namespace weft::sim {
namespace {

// A window with fewer events is over before other threads could have joined in.
constexpr uint64_t kEventsWorthSharing = 200;

}  // namespace

Fabric::Fabric(const Context& context, int threads) : context_(context) {
  const Shape& shape = context.settings.shape;
  leaves_.groups = std::vector<NodeGroup>(shape.all_leaves());
  others_.groups = std::vector<NodeGroup>(shape.leaves + shape.all_spines() + 1);
  for (int leaf = 0; leaf < shape.all_leaves(); ++leaf) {
    nodes_.push_back(&switches_.emplace_back(context, NodeId::leaf(leaf), leaves_.groups[leaf]));
  }
  for (int spine = 0; spine < shape.all_spines(); ++spine) {
    NodeGroup& group = others_.groups[shape.leaves + spine];
    nodes_.push_back(&switches_.emplace_back(context, NodeId::spine(spine), group));
  }
  for (int host = 0; host < shape.hosts(); ++host) {
    nodes_.push_back(
        &hosts_.emplace_back(context, NodeId::host(host), others_.groups[shape.rack_of(host)]));
  }
  connect_nodes();
  controller_ =
      std::make_unique<SimulatedController>(context, NodeId::controller(), others_.groups.back());
  nodes_.push_back(controller_.get());

  const int groups = static_cast<int>(std::max(leaves_.groups.size(), others_.groups.size()));
  if (threads > 1) {
    pool_ = std::make_unique<ThreadPool>(std::min(threads, groups - 1), groups,
                                         [this](int group) { running_->run_group(group); });
  }
}

void Fabric::connect_nodes() {
  const Shape& shape = context_.settings.shape;
  for (SimulatedNode* sender : nodes_) {
    for (Port port = 0; port < shape.ports(sender->id()); ++port) {
      sender->connect(port, node(shape.neighbour(sender->id(), port)));
    }
  }
}

SimulatedSwitch& Fabric::switch_named(NodeId node) {
  return switches_[node.index() + (node.is_spine() ? context_.settings.shape.all_leaves() : 0)];
}

SimulatedNode& Fabric::node(NodeId node) {
  if (node.is_host()) return hosts_[node.index()];
  if (node.is_switch()) return switch_named(node);
  return *controller_;
}

void Fabric::inject(std::span<const Fault> faults, Instant origin) {
  for (const Fault& fault : faults) {
    if (fault.kind == FaultKind::kStale) stale_.push_back(InjectedFault::of(0, fault, origin));
    if (fault.kind == FaultKind::kKill && fault.node.is_host()) {
      for (SimulatedHost& each : hosts_) each.measure_resends();
    }
  }
  for (SimulatedNode* each : nodes_) each->inject(faults, origin);
}

Instant Fabric::Side::next_event() const {
  Instant next = first_arrival;
  for (const NodeGroup& group : groups) next = std::min(next, group.wake);
  return std::max(next, window.end);
}

void Fabric::Side::run_group(size_t index) {
  if (index >= groups.size()) return;
  NodeGroup& group = groups[index];
  if (group.wake >= window.end && !group.has_arrivals.load(std::memory_order_relaxed)) return;
  group.has_arrivals.store(false, std::memory_order_relaxed);
  group.wake = kNever;
  for (SimulatedNode* node : group.nodes) node->visit(window);
}

const std::vector<Ending>& Fabric::run_window() {
  const Instant leaves_next = leaves_.next_event();
  const Instant others_next = others_.next_event();
  Side& side = leaves_next < others_next ? leaves_ : others_;
  const Instant start = std::min(leaves_next, others_next);

  // The opposite side can act no sooner than its own next event, or this side's first packet.
  const Instant opposite_acts =
      std::min(std::max(leaves_next, others_next), start + context_.lookahead());
  side.window = {start, opposite_acts + context_.lookahead()};
  side.first_arrival = kNever;

  running_ = &side;
  if (pool_ && side.events >= kEventsWorthSharing) {
    pool_->run_round();
  } else {
    for (size_t group = 0; group < side.groups.size(); ++group) side.run_group(group);
  }
  collect_output(side, &side == &leaves_ ? others_ : leaves_);
  return endings_;
}

void Fabric::collect_output(Side& side, Side& opposite) {
  endings_.clear();
  side.events = 0;
  for (NodeGroup& group : side.groups) {
    if (group.events == 0) continue;
    side.events += std::exchange(group.events, 0);
    opposite.first_arrival =
        std::min(opposite.first_arrival, std::exchange(group.first_arrival_sent, kNever));
    for (NodeGroup::SentControl& sent : group.sent_control) forward_control(sent);
    group.sent_control.clear();
    std::ranges::move(group.endings, std::back_inserter(endings_));
    group.endings.clear();
  }
}

void Fabric::forward_control(NodeGroup::SentControl& sent) {
  const NodeId to = sent.message.to;
  if (to != controller_->id() && !context_.settings.shape.contains(to)) return;
  if (context_.watcher != nullptr && !context_.watcher->control_sent(sent.message, sent.time)) {
    return;
  }
  Duration delay = context_.delays.control_delay;
  for (const InjectedFault& stale : stale_) {
    if (stale.is_active(sent.time)) delay = std::max(delay, stale.fault.delay);
  }
  SimulatedNode& receiver = node(to);
  receiver.at(std::max(sent.time + delay, now()),
              [&receiver, message = std::move(sent.message)]() mutable {
                receiver.deliver_control(std::move(message));
              });
}

}  // namespace weft::sim
