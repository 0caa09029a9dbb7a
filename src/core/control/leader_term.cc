#include "core/control/leader_term.h"

#include <fmt/core.h>

#include "core/control/encoding.h"

namespace weft {
namespace {

// Telemetry costs the same however large the fabric is: more hosts are each asked less often.
constexpr int kHostsInSweep = 256;

// Whether each leaf can still send to each other leaf, by source and then destination.
std::vector<bool> connections(const Shape& shape, const std::set<Link>& out_of_use) {
  std::vector<bool> up(shape.leaves * shape.spines);
  std::vector<bool> down(up.size());
  for (int leaf = 0; leaf < shape.leaves; ++leaf) {
    for (int spine = 0; spine < shape.spines; ++spine) {
      up[leaf * shape.spines + spine] = !out_of_use.contains(Link::up(leaf, spine));
      down[leaf * shape.spines + spine] = !out_of_use.contains(Link::down(spine, leaf));
    }
  }
  std::vector<bool> connected;
  for (int from = 0; from < shape.leaves; ++from) {
    for (int to = 0; to < shape.leaves; ++to) {
      bool found = from == to;
      for (int spine = 0; spine < shape.spines && !found; ++spine) {
        found = up[from * shape.spines + spine] && down[to * shape.spines + spine];
      }
      connected.push_back(found);
    }
  }
  return connected;
}

}  // namespace

LeaderTerm::LeaderTerm(const Settings& settings, NodeId self, uint64_t seed, ControlStore& store,
                       std::string_view saved, Duration telemetry_period, Instant now)
    : shape_(settings.shape),
      timing_(settings),
      is_read_only_(self == kReadOnlyController),
      telemetry_period_(telemetry_period),
      began_(now),
      publisher_(shape_, store),
      poller_(settings, self, seed, publisher_, now),
      telemetry_(settings),
      loads_(settings, self, now),
      last_heard_(now),
      next_publication_(now),
      next_sweep_(telemetry_period > 0s ? now + telemetry_period : kNever) {
  if (const auto record = read_record(saved, shape_)) publisher_.learn(record->config);
}

void LeaderTerm::receive(const ControlMessage& message, Instant now) {
  std::optional<pb::Envelope> envelope = unwrap(message);
  if (!envelope || !shape_.contains(message.from)) return;
  if (envelope->has_hello()) poller_.receive_hello(message.from, envelope->hello(), now);
  if (envelope->has_loads()) loads_.hear(message.from, envelope->loads(), now);
  if (envelope->has_answer() && poller_.receive_answer(message.from, envelope->answer(), now)) {
    last_heard_ = now;
    telemetry_.take(message.from, std::move(*envelope->mutable_answer()), now);
  }
}

// Every node holds the config, and a drain is confirmed only once all that are running have it,
// so one answer would nearly always do. The wait is for slack, and never for a dead node. A node
// that knows more and answers late is still learnt from.
Instant LeaderTerm::caught_up_at() const {
  const int switches = shape_.leaves + shape_.spines;
  const int heard = poller_.switches_heard() + poller_.hosts_heard();
  if (is_read_only_ || heard == 0) return kNever;
  if (heard == switches + shape_.hosts()) return began_;
  const Duration first_round = (switches + shape_.hosts()) * timing_.poll_spacing;
  const bool most_switches = 2 * poller_.switches_heard() > switches;
  return began_ + first_round + (most_switches ? 2 : 20) * timing_.first_retry;
}

Instant LeaderTerm::publish_at() const {
  if (!publisher_.has_changes()) return kNever;
  return std::max({next_publication_, last_heard_, is_serving() ? began_ : caught_up_at()});
}

// Joins are published in batches, spaced so that distributing one takes at most a third of the time
// until the next.
void LeaderTerm::publish(Instant now) {
  last_save_ = publisher_.publish();
  const Duration batch =
      std::max(timing_.first_retry / 2, 3 * poller_.hosts_heard() * timing_.poll_spacing);
  next_publication_ = now + (last_save_ ? batch : ControlTiming::kLongestRetry);
  if (last_save_) poller_.distribute(now);
}

Instant LeaderTerm::deadline() const {
  return std::min({publish_at(), next_sweep_, poller_.deadline(), loads_.deadline()});
}

void LeaderTerm::expire(Instant now, Ring<ControlMessage>& outbox) {
  if (now >= publish_at()) publish(now);
  if (now >= next_sweep_) sweep(now);
  poller_.expire(now, outbox);
  loads_.expire(now, outbox);
}

void LeaderTerm::sweep(Instant now) {
  next_sweep_ = now + telemetry_period_;
  for (int leaf = 0; leaf < shape_.leaves; ++leaf) {
    poller_.ask_for_telemetry(NodeId::leaf(leaf), now);
  }
  for (int spine = 0; spine < shape_.spines; ++spine) {
    poller_.ask_for_telemetry(NodeId::spine(spine), now);
  }
  for (int count = 0; count < std::min(kHostsInSweep, shape_.hosts()); ++count) {
    poller_.ask_for_telemetry(NodeId::host(next_host_to_sweep_), now);
    next_host_to_sweep_ = (next_host_to_sweep_ + 1) % shape_.hosts();
  }
}

void LeaderTerm::refresh(Instant now) {
  for (const NodeId node : shape_.nodes()) poller_.ask_for_telemetry(node, now);
}

void LeaderTerm::ask_for_trace(HostId host, LeafId leaf, Instant now) {
  poller_.ask_for_trace(host, leaf, now);
}

Status LeaderTerm::set_drained(std::span<const Drain> drains, bool drained, bool force,
                               Instant now) {
  if (!is_serving()) {
    return Error{ErrorCode::kUnavailable,
                 "the controller is still catching up with the fabric. Try again in a moment"};
  }
  if (drained && !force) {
    const Status safe = check_paths_remain(drains);
    if (!safe) return safe;
  }
  const Status status = publisher_.set_drained(drains, drained);
  if (!status) return status;
  for (const Drain& drain : drains) {
    telemetry_.note(
        fmt::format("an operator {} {}", drained ? "drained" : "undrained", drain.name()), now);
  }
  poller_.distribute(now);
  return {};
}

// A drain may take away neither the last healthy path between two leaves nor, where only lossy
// paths are left, the last of those.
Status LeaderTerm::check_paths_remain(std::span<const Drain> drains) const {
  for (const Condition worst_usable : {Condition::kHealthy, Condition::kLossy}) {
    const std::vector<Link> drained = links_of(config().drains, shape_);
    std::set<Link> out_of_use(drained.begin(), drained.end());
    for (const auto& [link, seen] : telemetry_.links()) {
      if (seen.state.condition > worst_usable) out_of_use.insert(link);
    }
    const std::vector<bool> before = connections(shape_, out_of_use);
    for (const Link link : links_of({drains.begin(), drains.end()}, shape_)) {
      out_of_use.insert(link);
    }
    const std::vector<bool> after = connections(shape_, out_of_use);
    const auto pair =
        std::mismatch(before.begin(), before.end(), after.begin()).first - before.begin();
    if (before == after) continue;
    return Error{ErrorCode::kRefused,
                 fmt::format("that would take away the last {}path from leaf{} to leaf{}. Undrain "
                             "or repair another first, or add --force",
                             worst_usable == Condition::kHealthy ? "healthy " : "",
                             pair / shape_.leaves, pair % shape_.leaves)};
  }
  return {};
}

}  // namespace weft
