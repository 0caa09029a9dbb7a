#include "core/steering/steering.h"

#include <algorithm>

namespace weft {

using Sign = LossReporter::Sign;

Steering::Steering(const Settings& settings, const Timing& timing, HostId self, uint64_t seed,
                   Observer& observer, Calendar calendar)
    : timing_(timing),
      random_(seed),
      links_(timing, NodeId::host(self), observer, calendar),
      paths_(settings, timing, self, links_, random_),
      map_(self, links_, random_),
      prober_(settings, timing, map_, links_, random_),
      own_cable_(settings, timing, map_, links_, mix(seed, 1)),
      reporter_(timing, map_, links_, prober_, random_),
      gossip_(timing, map_, links_, random_),
      path_checker_(settings, timing, map_, links_, paths_),
      packets_(random_.below(kPacketsPerRoutineProbe)) {}

void Steering::install(PathSet paths, Instant now) {
  links_.keep_only(paths);
  paths_.install(std::move(paths));
  map_.install(paths_.path_set());
  prober_.follow_map(now);
  gossip_.start(now);
  if (idle_check_at_ == kNever) idle_check_at_ = now + scaled(timing_.idle_check, random_.unit());
  wake(now);
}

void Steering::report_loss(HostId destination, PathId path, Instant now) {
  reporter_.report(Sign::kLoss, destination, path, /*outwards=*/true, now);
  if (PathGroup* group = paths_.to_host(destination); group != nullptr && group->contains(path)) {
    group->count_loss(path);
    if (group->is_failed(path)) path_checker_.report_trouble(destination, now);
  }
  wake(now);
}

void Steering::report_lost_ack(HostId from, PathId path, Instant now) {
  reporter_.report(Sign::kLoss, from, path, /*outwards=*/false, now);
  wake(now);
}

void Steering::report_unanswered(HostId destination, PathId path, Instant now) {
  if (!map_.knows(destination)) return;
  path_checker_.report_trouble(destination, now);
  report_delay(destination, path, now);
}

void Steering::report_stall(HostId destination, PathId, Instant now) {
  reporter_.report_stall(destination, now);
  wake(now);
}

void Steering::report_delay(HostId destination, PathId path, Instant now) {
  reporter_.report(Sign::kDelay, destination, path, /*outwards=*/true, now);
  wake(now);
}

void Steering::run_routine_checks(Instant now) {
  if (!paths_.has_path_set()) return;
  gossip_.compare_tables();
  if (packets_ % kPacketsPerRoutineProbe == 0) prober_.probe_next_cable(now);
  wake(now);
}

void Steering::receive(const Packet& packet, Instant now, Instant arrived_at) {
  const HostId from = packet.source.index();
  if (!map_.knows(from)) return;
  if (packet.kind == PacketKind::kProbe) {
    if (!own_cable_.probe_returned(packet, arrived_at, now)) {
      prober_.probe_returned(packet, arrived_at, now);
    }
  } else if (packet.kind == PacketKind::kLossReport) {
    if (const auto report = LossReport::from(packet)) receive_loss_report(*report, from, now);
  } else if (packet.kind == PacketKind::kNotice) {
    if (const auto notice = Notice::from(packet)) receive_notice(*notice, from, now);
  } else if (const auto check = PathCheck::from(packet)) {
    const Path* only_way = path_checker_.receive(*check, from, packet.path, now);
    if (only_way != nullptr) {
      map_.note_only_way(map_.leaf_of(from), only_way->id);
      gossip_.update(from, *only_way);
    }
  }
  follow_changes(now);
  wake(now);
}

// Silence sends the asker on to the next prober. So a host keeps silent while its table may be
// behind, or its own cable would spoil the test.
void Steering::receive_loss_report(const LossReport& report, HostId from, Instant now) {
  if (!has_caught_up()) return;
  const bool is_cleared = prober_.receive(report, now);
  const LinkState state = links_.state_of(report.link);
  if (!is_cleared && !state.failed() && links_.has_failed(map_.cable_of(map_.self().index()))) {
    return;
  }
  Notice answer{is_cleared ? Notice::Purpose::kCleared : Notice::Purpose::kUnderTest,
                report.link.bits()};
  if (state.version > 0) answer.states = {state};
  map_.send(answer.to_packet(), from);
}

void Steering::receive_notice(const Notice& notice, HostId from, Instant now) {
  gossip_.receive(notice, from, now);
  if (notice.purpose >= Notice::Purpose::kUnderTest) {
    reporter_.receive_answer(Link::from_bits(notice.subject),
                             notice.purpose == Notice::Purpose::kCleared, now);
  }
}

void Steering::send(const Packet& packet, HostId to, bool by_every_path) {
  if (!map_.knows(to)) return;
  may_have_packet_ = true;
  const std::span<const Path> paths = map_.paths_to(map_.leaf_of(to));
  // Behind a queue, the last one is more likely late than lost, and copies would make that worse.
  if (!by_every_path || paths.empty() || map_.has_backlog()) return map_.send(packet, to);
  for (const Path& path : paths) map_.send(packet, to, &path);
}

std::optional<Packet> Steering::next_packet(Instant now) {
  // Neither kind of train may be cut in two.
  std::optional<Packet> packet = own_cable_.is_mid_train() ? std::nullopt : map_.transmit();
  if (packet) return packet;
  if (!own_cable_.is_mid_train()) packet = prober_.transmit(now);
  if (!packet) packet = own_cable_.transmit(now);
  deadline_ = std::min({deadline_, prober_.deadline(now), own_cable_.deadline()});
  may_have_packet_ = packet.has_value();
  return packet;
}

void Steering::expire(Instant now) {
  if (now < deadline_) return;
  // A verdict waits only so long for late probes, so a longer stall may have hidden them.
  const Duration longest_stall = std::min(timing_.host_stall, timing_.verdict_wait());
  if (now - deadline_ > longest_stall) prober_.distrust_probes(now);
  // A host that is frozen again while it catches up has had no chance to hear the answers.
  const bool was_frozen = now - deadline_ > timing_.packet_lifetime / 2;
  if (now > lease_ && (renewal_at_ != kNever || was_frozen)) {
    renewal_at_ = kNever;
    gossip_.start_again(now);
  }
  if (now >= idle_check_at_) {
    idle_check_at_ = now + timing_.idle_check;
    if (has_caught_up()) prober_.probe_next_cable(now);
  }
  gossip_.expire(now);
  renew_lease(now);
  path_checker_.expire(now);
  reporter_.expire(now);
  gossip_.announce(prober_.advance(now), now);
  gossip_.announce(own_cable_.advance(now), now);
  follow_changes(now);
  may_have_packet_ = true;
  deadline_ =
      std::min({idle_check_at_, gossip_.deadline(), path_checker_.deadline(), reporter_.deadline(),
                prober_.deadline(now), own_cable_.deadline(), renewal_at_});
}

void Steering::renew_lease(Instant now) {
  const bool is_due = renewal_at_ == kNever ? has_caught_up() : now >= renewal_at_;
  if (!is_due) return;
  lease_ = now + timing_.packet_lifetime;
  renewal_at_ = now + timing_.packet_lifetime / 2;
}

void Steering::follow_changes(Instant now) {
  const std::vector<LinkState> changes = links_.take_changes();
  if (changes.empty()) return;
  for (const LinkState& state : changes) {
    prober_.link_changed(state, now);
    own_cable_.link_changed(state, now);
    has_news_of_host_cables_ |= state.link.touches_host();
    reporter_.link_changed(state);
  }
  gossip_.link_changed(now);
  path_checker_.link_changed(now);
  paths_.follow(changes);
}

}  // namespace weft
