#include "lab/sim/fabric.h"

namespace weft::sim {
namespace {

// A window with fewer events is over before other threads could have joined in.
constexpr uint64_t kEventsWorthSharing = 200;

}  // namespace

Fabric::Fabric(const World& world, int threads) : world_(world) {
  const Shape& shape = world.settings.shape;
  leaves_.cells = std::vector<Cell>(shape.leaves);
  others_.cells = std::vector<Cell>(shape.leaves + shape.spines + 1);
  for (int leaf = 0; leaf < shape.leaves; ++leaf) {
    nodes_.push_back(&switches_.emplace_back(world, NodeId::leaf(leaf), leaves_.cells[leaf]));
  }
  for (int spine = 0; spine < shape.spines; ++spine) {
    Cell& cell = others_.cells[shape.leaves + spine];
    nodes_.push_back(&switches_.emplace_back(world, NodeId::spine(spine), cell));
  }
  for (int host = 0; host < shape.hosts(); ++host) {
    nodes_.push_back(
        &hosts_.emplace_back(world, NodeId::host(host), others_.cells[shape.leaf_of(host)]));
  }
  connect_nodes();
  controller_ =
      std::make_unique<SimulatedController>(world, NodeId::controller(), others_.cells.back());
  nodes_.push_back(controller_.get());

  if (world.payloads == Payloads::kReal) {
    for (Side* side : {&leaves_, &others_}) {
      for (Cell& cell : side->cells) cell.codec.emplace(FabricKey{});
    }
  }
  const int cells = static_cast<int>(others_.cells.size());
  if (threads > 1) {
    crew_ = std::make_unique<Crew>(std::min(threads, cells - 1), cells,
                                   [this](int cell) { running_->run_cell(cell); });
  }
}

void Fabric::connect_nodes() {
  const Shape& shape = world_.settings.shape;
  for (SimulatedNode* sender : nodes_) {
    for (Port port = 0; port < shape.ports(sender->id()); ++port) {
      sender->connect(port, node(shape.neighbour(sender->id(), port)));
    }
  }
}

SimulatedSwitch& Fabric::switch_named(NodeId node) {
  return switches_[node.index() + (node.is_spine() ? world_.settings.shape.leaves : 0)];
}

SimulatedNode& Fabric::node(NodeId node) {
  if (node.is_host()) return hosts_[node.index()];
  if (node.is_switch()) return switch_named(node);
  return *controller_;
}

void Fabric::inject(int id, const Fault& fault, Instant origin) {
  if (fault.kind == FaultKind::kStale) {
    stale_.push_back(InjectedFault::of(id, fault, origin));
    return;
  }
  if (fault.kind == FaultKind::kKill && fault.node.is_host()) {
    for (SimulatedHost& each : hosts_) each.measure_resends();
  }
  for (SimulatedNode* each : nodes_) each->inject(id, fault, origin);
}

Instant Fabric::Side::next_event() const {
  Instant next = first_arrival;
  for (const Cell& cell : cells) next = std::min(next, cell.wake);
  return std::max(next, window.end);
}

void Fabric::Side::run_cell(size_t index) {
  if (index >= cells.size()) return;
  Cell& cell = cells[index];
  if (cell.wake >= window.end && !cell.has_post.load(std::memory_order_relaxed)) return;
  cell.has_post.store(false, std::memory_order_relaxed);
  cell.wake = kNever;
  for (SimulatedNode* node : cell.nodes) node->visit(window);
}

const std::vector<Ending>& Fabric::run_window() {
  const Instant leaves_next = leaves_.next_event();
  const Instant others_next = others_.next_event();
  Side& side = leaves_next < others_next ? leaves_ : others_;
  const Instant start = std::min(leaves_next, others_next);

  // The opposite side can act no sooner than its own next event, or this side's first packet.
  const Instant opposite_acts =
      std::min(std::max(leaves_next, others_next), start + world_.lookahead());
  side.window = {start, opposite_acts + world_.lookahead()};
  side.first_arrival = kNever;

  running_ = &side;
  if (crew_ && side.events >= kEventsWorthSharing) {
    crew_->run_round();
  } else {
    for (size_t cell = 0; cell < side.cells.size(); ++cell) side.run_cell(cell);
  }
  pass_on(side, &side == &leaves_ ? others_ : leaves_);
  return endings_;
}

void Fabric::pass_on(Side& side, Side& opposite) {
  endings_.clear();
  side.events = 0;
  for (Cell& cell : side.cells) {
    if (cell.events == 0) continue;
    side.events += std::exchange(cell.events, 0);
    opposite.first_arrival =
        std::min(opposite.first_arrival, std::exchange(cell.first_arrival_sent, kNever));
    for (Cell::SentControl& sent : cell.sent_control) forward_control(sent);
    cell.sent_control.clear();
    std::ranges::move(cell.endings, std::back_inserter(endings_));
    cell.endings.clear();
  }
}

void Fabric::forward_control(Cell::SentControl& sent) {
  const NodeId to = sent.message.to;
  if (to != controller_->id() && !world_.settings.shape.contains(to)) return;
  if (world_.watcher != nullptr && !world_.watcher->control_sent(sent.message, sent.time)) return;
  Duration delay = world_.delays.control_delay;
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
