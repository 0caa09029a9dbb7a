#include "core/steering/loss_monitor.h"

#include <algorithm>

#include "core/base/rounding.h"
#include "core/wire/messages.h"

namespace weft {
namespace {

constexpr int kPacketsPerPatrol = 256;
constexpr size_t kLongestOutbox = 4096;
constexpr int kMostDoublings = 3;

// A prober that is alive needs a few rounds of probes, so each is asked for that long.
constexpr int kRoundsPerProber = 3;

// After this many probers a host tries the cable itself, and then starts on the next few.
constexpr int kProbersBeforeSelf = 2;

// After so many rounds without trouble, a complaint starts again with the first prober.
constexpr int kRoundsUntilForgotten = 16;

}  // namespace

LossMonitor::LossMonitor(const Shape& shape, const Timing& timing, const LinkTable& links,
                         const ProbeRoutes& routes, PathTable& paths, Prober& prober,
                         Random& random, Instant now)
    : shape_(shape),
      timing_(timing),
      links_(links),
      routes_(routes),
      paths_(paths),
      prober_(prober),
      random_(random),
      self_(routes.self()),
      own_leaf_(routes.leaf()),
      packets_until_patrol_(kPacketsPerPatrol),
      patrol_turn_(shape.position_of(self_)),
      idle_patrol_at_(now + scaled(timing.idle_patrol, 1 + random.unit())) {}

bool LossMonitor::report_loss(HostId destination, SpineId spine, Instant now) {
  if (spine == kNoSpine) return report_loss_within_leaf(destination, now);
  const Course path{shape_.leaf_of(destination), spine};
  PathGroup& group = paths_.to_leaf(path.leaf);
  group.count_loss(spine);
  if (group.is_failed(spine)) return false;
  start_check(path, now);
  complain(path, destination, now);
  return true;
}

// Only the two hosts' own cables can be at fault, and any trial's controls test its host's.
bool LossMonitor::report_loss_within_leaf(HostId destination, Instant now) {
  const NodeId leaf = NodeId::leaf(own_leaf_);
  if (!links_.is_healthy({NodeId::host(self_), leaf}) ||
      !links_.is_healthy({leaf, NodeId::host(destination)})) {
    return false;
  }
  const Link any = Link::up(own_leaf_, patrol_turn_ % shape_.spines);
  for (HostId host : {self_, destination}) ask(host, any, now);
  return true;
}

bool LossMonitor::report_lost_ack(HostId from, SpineId spine, Instant now) {
  const LeafId leaf = shape_.leaf_of(from);
  if (spine >= shape_.spines || !routes_.carries(leaf, spine, own_leaf_)) return false;
  complain({leaf, spine}, from, now);
  return true;
}

bool LossMonitor::report_doubt(HostId destination, SpineId spine, Instant now) {
  if (spine == kNoSpine) return false;
  start_check({shape_.leaf_of(destination), spine}, now);
  return true;
}

void LossMonitor::patrol(Instant now) {
  packets_until_patrol_ = kPacketsPerPatrol;
  const auto spine = static_cast<SpineId>(++patrol_turn_ % shape_.spines);
  if (routes_.carries(own_leaf_, spine, own_leaf_)) start_check({own_leaf_, spine}, now);
}

void LossMonitor::start_check(Course course, Instant now) {
  const auto [check, is_new] = checks_.try_emplace(course);
  if (!is_new) return;
  check->second.stream_id = random_.next();
  if (!is_patrol(course)) paths_.to_leaf(course.leaf).set_resting(course.spine, true);
  send_check(course, check->second, now);
}

void LossMonitor::send_check(Course course, Check& check, Instant now) {
  SegmentList route;
  if (is_patrol(course)) {
    route = routes_.cable_to(course.spine);
    check.deadline = now + timing_.probe_patience;
  } else {
    // A probe may have been lost on its way home, so later ones try other ways.
    const uint64_t way_home = check.doublings == 0 ? course.spine : random_.below(shape_.spines);
    route = routes_.along_path(course.spine, course.leaf, way_home);
    check.deadline = now + timing_.probe_return * (1 << check.doublings);
  }
  queue(routes_.probe(route, check.stream_id, uint64_t{course.leaf} << 16 | course.spine));
}

void LossMonitor::probe_returned(const Packet& probe) {
  const Course course{static_cast<LeafId>(probe.offset >> 16), static_cast<SpineId>(probe.offset)};
  const auto check = checks_.find(course);
  if (check == checks_.end() || check->second.stream_id != probe.stream_id) return;
  checks_.erase(check);
  if (!is_patrol(course)) paths_.to_leaf(course.leaf).set_resting(course.spine, false);
}

// The probe is overdue. Returns whether the check goes on: a path's does until there is a verdict.
bool LossMonitor::check_again(Course course, Check& check, Instant now) {
  if (!is_patrol(course) && paths_.to_leaf(course.leaf).is_failed(course.spine)) {
    paths_.to_leaf(course.leaf).set_resting(course.spine, false);
    return false;
  }
  complain(course, std::nullopt, now);
  if (is_patrol(course)) return false;
  check.doublings = std::min(check.doublings + 1, kMostDoublings);
  send_check(course, check, now);
  return true;
}

// `witness` is a host on the far leaf that is known to be alive.
void LossMonitor::complain(Course course, std::optional<HostId> witness, Instant now) {
  const auto [entry, is_new] = complaints_.try_emplace(course);
  Complaint& complaint = entry->second;
  const Duration quiet = now - complaint.last_at;
  if (!is_new && quiet < timing_.probe_return) return;
  if (quiet > kRoundsUntilForgotten * timing_.probe_patience) complaint.asks = 0;
  complaint.last_at = now;

  const int64_t asks_per_prober = kRoundsPerProber * timing_.probe_patience / timing_.probe_return;
  const int64_t attempt = complaint.asks++ / asks_per_prober;
  const bool skips_probers = attempt % (kProbersBeforeSelf + 1) == kProbersBeforeSelf;
  const int64_t probers_asked = attempt - attempt / (kProbersBeforeSelf + 1);
  const auto turn = static_cast<int>(probers_asked % shape_.hosts_per_leaf);

  HostId near = Prober::responsible_for(shape_, own_leaf_, course.spine, turn);
  if (near == self_) near = Prober::responsible_for(shape_, own_leaf_, course.spine, turn + 1);
  ask(skips_probers ? self_ : near, Link::up(own_leaf_, course.spine), now);

  if (is_patrol(course)) return;
  const HostId far = Prober::responsible_for(shape_, course.leaf, course.spine, turn);
  ask(skips_probers ? witness.value_or(far) : far, Link::down(course.spine, course.leaf), now);
}

void LossMonitor::ask(HostId prober, Link link, Instant now) {
  if (prober == self_) return prober_.test_link(link, now);
  Packet packet = Suspicion{link}.to_packet();
  paths_.address_control(packet, prober);
  queue(std::move(packet));
}

void LossMonitor::queue(Packet packet) {
  if (outbox_.size() < kLongestOutbox) outbox_.push(std::move(packet));
}

Instant LossMonitor::deadline() const {
  Instant deadline = idle_patrol_at_;
  for (const auto& [course, check] : checks_) deadline = std::min(deadline, check.deadline);
  return deadline;
}

void LossMonitor::expire(bool has_caught_up, Instant now) {
  for (auto next = checks_.begin(); next != checks_.end();) {
    auto& [course, check] = *next;
    const bool goes_on = now < check.deadline || check_again(course, check, now);
    next = goes_on ? std::next(next) : checks_.erase(next);
  }

  if (now < idle_patrol_at_) return;
  idle_patrol_at_ = now + timing_.idle_patrol;
  if (!has_caught_up) return;
  // Between them, the leaf's hosts cover all its cables.
  const uint64_t cables = divide_up(shape_.spines, shape_.hosts_per_leaf);
  for (uint64_t count = 0; count < cables; ++count) patrol(now);
}

}  // namespace weft
