#include "lab/testbed/agent/fault_scheduler.h"

#include <algorithm>

#include "lab/testbed/nodes/power_cut/power_cut.h"

namespace weft::testbed {
namespace {

constexpr Duration kFarFuture = 24h * 365;

bool is_power_cut(const Fault& fault) {
  return fault.application && fault.node.is_host();
}

}  // namespace

FaultScheduler::FaultScheduler(EventLoop& loop, const Cluster& cluster, Launcher& launcher,
                               Handlers handlers)
    : cluster_(cluster),
      launcher_(launcher),
      handlers_(std::move(handlers)),
      timer_(loop, [this] { advance(); }),
      freezer_(loop, [this](NodeId node) { note(update_node(node, clock_now())); }) {}

Status FaultScheduler::prepare(const Fault& fault) {
  const NodeId node = fault.node;
  if (!is_here(node)) return {};
  const bool is_running = launcher_.is_running(node);
  if (fault.disk == DiskFate::kOld) {
    if (is_running) launcher_.pause(node);
    const Status kept = launcher_.keep_disk(node);
    if (is_running && !paused_.contains(node)) launcher_.resume(node);
    if (!kept) return kept;
  }
  if (!is_power_cut(fault) || !ready_for_power_cuts_.insert(node).second) return {};
  // A daemon checks only at start-up whether to log its unsynced writes, so it must be restarted.
  if (is_running) launcher_.kill(node);
  const Status prepared = prepare_for_power_cuts(cluster_.state_directory(node));
  const Status started = is_running ? launcher_.start(node) : Status();
  return prepared ? started : prepared;
}

void FaultScheduler::set(int id, const Fault& fault, Instant at, Instant until) {
  Entry& entry = entries_[id];
  if (entry.at == at && entry.until == until && at != kNever) return;
  const bool was_injected = entry.at != kNever;
  entry = {fault, at, until, entry.has_begun};

  Fault timed = fault;
  timed.at = at == kNever ? kFarFuture : 0s;
  timed.until = at == kNever || until == kNever ? kForever : until - at;
  if (at != kNever || was_injected) launcher_.inject(id, timed, at == kNever ? clock_now() : at);
  advance();
}

void FaultScheduler::heal(int id) {
  if (entries_.erase(id) == 0) return;
  launcher_.heal(id);
  freezer_.stop(id);
  advance();
}

void FaultScheduler::heal_all() {
  while (!entries_.empty()) heal(entries_.begin()->first);
}

void FaultScheduler::note(const Status& status) const {
  if (!status) handlers_.failed(status.error());
}

void FaultScheduler::advance() {
  const Instant now = clock_now();
  std::set<NodeId> concerned = held_down_;
  concerned.insert(paused_.begin(), paused_.end());
  Instant next = kNever;
  for (auto& [id, entry] : entries_) {
    if (entry.until > now) next = std::min(next, entry.at > now ? entry.at : entry.until);
    if (entry.at > now) continue;
    const bool begins = !std::exchange(entry.has_begun, true);
    for (const NodeId node : nodes_of(entry.fault)) {
      concerned.insert(node);
      if (begins) note(kill_node(node, entry.fault));
    }
    if (begins) {
      freezer_.start(id, entry.fault, entry.at, std::bind_front(&FaultScheduler::is_here, this));
    }
    if (entry.until <= now) freezer_.stop(id);
  }
  std::erase_if(entries_, [now](const auto& entry) { return entry.second.until <= now; });
  for (NodeId node : concerned) note(update_node(node, now));
  note(launcher_.apply_kernel_faults());
  timer_.set(next);
}

Status FaultScheduler::kill_node(NodeId node, const Fault& fault) {
  if (fault.kind == FaultKind::kPause) return {};
  if (launcher_.is_running(node)) launcher_.kill(node);
  held_down_.insert(node);
  paused_.erase(node);
  if (is_power_cut(fault)) {
    const Result<uint64_t> dropped = drop_unsynced_changes(cluster_.state_directory(node));
    if (!dropped) return dropped.error();
  }
  if (fault.disk != DiskFate::kKept) {
    if (Status changed = launcher_.change_disk(node, fault.disk); !changed) return changed;
    if (ready_for_power_cuts_.contains(node)) {
      if (Status ready = prepare_for_power_cuts(cluster_.state_directory(node)); !ready) {
        return ready;
      }
    }
  }
  handlers_.killed(fault);
  return {};
}

// Faults on one node may overlap, so its state follows from all of them.
Status FaultScheduler::update_node(NodeId node, Instant now) {
  bool stays_down = false;
  bool stays_paused = freezer_.is_frozen(node);
  for (const auto& [id, entry] : entries_) {
    if (entry.at > now || std::ranges::count(nodes_of(entry.fault), node) == 0) continue;
    (entry.fault.kind == FaultKind::kPause ? stays_paused : stays_down) = true;
  }
  if (stays_down) return {};
  if (held_down_.erase(node) > 0) {
    if (Status started = launcher_.start(node); !started) return started;
  }
  if (stays_paused && paused_.insert(node).second) launcher_.pause(node);
  if (!stays_paused && paused_.erase(node) > 0) launcher_.resume(node);
  return {};
}

// Those on this machine.
std::vector<NodeId> FaultScheduler::nodes_of(const Fault& fault) const {
  std::vector<NodeId> nodes = cluster_.settings().shape.switches_of(fault.node);
  std::erase_if(nodes, [this](NodeId node) { return !is_here(node); });
  return nodes;
}

bool FaultScheduler::is_here(NodeId node) const {
  return std::ranges::find(launcher_.nodes(), node) != launcher_.nodes().end();
}

}  // namespace weft::testbed
