#include "core/steering/steering.h"

#include <algorithm>

namespace weft {

namespace {

using Sign = LossReporter::Sign;

// A plane is out if so many other racks, of the few that were told first, have lost it too.
constexpr size_t kRacksOfADeadPlane = 4;

// The first may go only by a port that is dead too. Later ones take turns on a busy carrier.
constexpr int kUrgentReminders = 2;

// Hashed paths are far more than routes, and a copy by each could keep an overload going. The next
// repeat draws others.
constexpr int kHashedCopies = 15;
constexpr int kHashedCopiesIfOverloaded = 3;

}  // namespace

Steering::Steering(const Settings& settings, Timing& timing, HostId self, uint64_t seed,
                   Observer& observer, Calendar calendar, std::deque<Steering>& planes, int plane)
    : timing_(timing),
      planes_(planes),
      plane_(plane),
      random_(seed),
      links_(timing, NodeId::host(self), observer, calendar),
      paths_(settings, timing, self, links_, random_, plane),
      map_(self, links_, random_, settings.shape.planes),
      hashed_map_(settings.shape.is_hashed() ? std::make_unique<FabricMap>(self, links_, random_)
                                             : nullptr),
      messages_(hashed_map_ ? *hashed_map_ : map_),
      prober_(settings, timing, map_, links_, random_),
      own_cable_(settings, timing, map_, links_, mix(seed, 1)),
      reporter_(timing, map_, links_, prober_, random_),
      gossip_(timing, map_, links_, random_),
      packets_(random_.below(kPacketsPerRoutineProbe)) {
  for (int lane = 0; lane < (is_hashed() ? settings.lanes : 1); ++lane) {
    path_checkers_.emplace_back(settings, timing, messages_, links_, paths_,
                                is_hashed() ? std::optional(lane) : std::nullopt);
  }
}

void Steering::install(PathSet paths, Instant now) {
  links_.keep_only(paths);
  paths_.install(std::move(paths));
  messages_.install(paths_.path_set());
  const bool was_uncabled = std::exchange(is_uncabled_, !map_.knows(self()));
  if (is_uncabled_) {
    lease_ = renewal_at_ = kNever;
    may_have_packet_ = false;
    return;
  }
  if (was_uncabled) gossip_.start_again(now);
  prober_.follow_map(now);
  gossip_.start(now);
  if (idle_check_at_ == kNever) idle_check_at_ = now + scaled(timing_.idle_check, random_.unit());
  wake(now);
}

void Steering::report_loss(HostId destination, PathId path, Instant now) {
  reporter_.report(Sign::kLoss, destination, path, /*outwards=*/true, now);
  if (PathGroup* group = paths_.to_host(destination); group != nullptr && group->contains(path)) {
    group->count_loss(path);
    if (group->is_failed(path)) check_paths(0, destination, now);
  }
  wake(now);
}

void Steering::report_drop(HostId destination, PathId path, Instant now) {
  reporter_.report(Sign::kExplainedLoss, destination, path, /*outwards=*/true, now);
  wake(now);
}

void Steering::report_overflow(HostId destination, PathId path, Instant now) {
  reporter_.report_overflow(destination, path, now);
  wake(now);
}

void Steering::report_lost_ack(HostId from, PathId path, Instant now) {
  reporter_.report(Sign::kLoss, from, path, /*outwards=*/false, now);
  if (is_hashed()) check_paths(0, from, now);  // Nothing else tells the peer of its dead path.
  wake(now);
}

void Steering::report_unanswered(HostId destination, PathId path, Instant now) {
  check_paths(0, destination, now);
  if (!map_.knows(destination)) return;
  if (!has_other_port()) prober_.note_unanswered(now);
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

void Steering::hear_from_lane(int lane, Report report, HostId peer, PathId path, Instant now) {
  if (!is_hashed()) return (this->*report)(peer, path, now);
  if (report == &LaneSteering::report_lost_ack || report == &LaneSteering::report_unanswered) {
    check_paths(lane, peer, now);
  }
}

void Steering::check_paths(int lane, HostId peer, Instant now) {
  if (!messages_.knows(peer)) return;
  path_checkers_[lane].report_trouble(peer, now);
  wake(now);
}

void Steering::expire_path_checks(Instant now) {
  may_have_packet_ = true;
  deadline_ = kNever;
  for (PathChecker& checker : path_checkers_) {
    checker.expire(now);
    deadline_ = std::min(deadline_, checker.deadline());
  }
}

void Steering::run_routine_checks(Instant now) {
  if (!map_.knows(self())) return;
  gossip_.compare_tables();
  if (packets_ % kPacketsPerRoutineProbe == 0) prober_.probe_next_cable(now);
  wake(now);
}

void Steering::receive(const Packet& packet, Instant now, Instant arrived_at) {
  const HostId from = packet.source.index();
  const bool is_check = packet.kind == PacketKind::kPathCheck;
  if (!(is_check ? messages_ : map_).knows(from) || packet.lane >= path_checkers_.size()) return;
  if (packet.kind == PacketKind::kProbe) {
    prober_.note_answer(now);
    if (was_cut_off_) rejoin(now);
    if (!own_cable_.probe_returned(packet, arrived_at, now)) {
      prober_.probe_returned(packet, arrived_at, now);
    }
  } else if (packet.kind == PacketKind::kLossReport) {
    if (const auto report = LossReport::from(packet)) receive_loss_report(*report, from, now);
  } else if (packet.kind == PacketKind::kNotice) {
    if (const auto notice = Notice::from(packet)) receive_notice(*notice, from, now);
  } else if (const auto check = PathCheck::from(packet)) {
    const Path* only_way = path_checkers_[packet.lane].receive(*check, from, packet.path, now);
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
  if (state.version > 0 && links_.is_shared(state.link)) answer.states = {state};
  map_.send(answer.to_packet(), from);
}

void Steering::receive_notice(const Notice& notice, HostId from, Instant now) {
  if (notice.plane != plane_ && notice.plane < planes_.size()) {
    Steering& concerned = planes_[notice.plane];
    if (notice.purpose == Notice::Purpose::kRefusal) {
      concerned.note_plane_lost_by(from, gossip_, now);
    }
    if (notice.purpose == Notice::Purpose::kQueryOfAnotherPlane) {
      return gossip_.answer_about(concerned.gossip_, notice, from);
    }
    const bool has_plane = concerned.learn_from_another_plane(notice, now);
    if (!has_plane && notice.purpose == Notice::Purpose::kAnnouncement) {
      return gossip_.refuse(notice, from);
    }
  }
  if (notice.purpose == Notice::Purpose::kConfirmation) {
    for (Steering& plane : planes_) plane.gossip_.note_confirmation(notice.subject, from);
  }
  gossip_.receive(notice, from, now);
  const bool is_cleared = notice.purpose == Notice::Purpose::kCleared;
  if (is_cleared || notice.purpose == Notice::Purpose::kUnderTest) {
    reporter_.receive_answer(Link::from_bits(notice.subject), is_cleared, now);
  }
}

// Returns whether this host still has the plane, or a neighbour that would miss the news.
bool Steering::learn_from_another_plane(const Notice& notice, Instant now) {
  if (!map_.knows(self()) || (!links_.is_shared(own_cable()) && !has_sound_cable())) return false;
  for (const LinkState& state : notice.states) {
    if (!map_.knows(state.link) || !state.supersedes(links_.state_of(state.link))) continue;
    links_.merge(state, now);
    // The whole leaf or plane may have died.
    if (state.condition == Condition::kBlackholed && state.link.touches_host()) {
      prober_.receive({.link = own_cable()}, now);
    }
    wake(now);
  }
  follow_changes(now);
  if (!is_held_to_be_mute(self())) return !paths_.is_silent();
  return !std::ranges::all_of(map_.hosts_on(map_.own_leaf()),
                              [this](HostId host) { return is_held_to_be_mute(host); });
}

// A dead plane would be a verdict from every host to every host, and so would its return. But a
// host that has lost the plane needs none of them, since it knows of its own port.
void Steering::note_plane_lost_by(HostId host, Gossip& carrier, Instant now) {
  if (!map_.knows(host) || map_.leaf_of(host) == map_.own_leaf() || has_sound_cable()) return;
  lost_too_.insert(map_.leaf_of(host));
  if (lost_too_.size() < kRacksOfADeadPlane || !carrier.withdraw(plane_)) return;
  links_.withhold_ports(now);
  follow_changes(now);
  wake(now);
}

void Steering::note_darkness(Instant now) {
  // A host's only cable is used whatever is said of it.
  if (planes_.size() == 1 || !map_.knows(self())) return;
  for (const Link link : {own_cable(), own_cable().reversed()}) {
    if (links_.condition_of(link) == Condition::kBlackholed) continue;
    links_.judge(
        {.link = link, .condition = Condition::kBlackholed, .loss_in_ten_thousand = 10'000}, now);
  }
  follow_changes(now);
  wake(now);
}

void Steering::announce(std::vector<LinkState> verdicts, Instant now) {
  for (const LinkState& each : verdicts) {
    if (each.link.touches_host() && each.condition != Condition::kHealthy) links_.share_own_port();
  }
  if (planes_.size() > 1) {
    std::erase_if(verdicts, [](const LinkState& each) {
      return each.link.touches_host() && each.condition == Condition::kBlackholed &&
             !each.spares_small_packets;
    });
  }
  std::erase_if(verdicts, [this](const LinkState& each) { return !links_.is_shared(each.link); });
  gossip_.announce(verdicts, now);
}

// A port that has healed does so long before its probation ends.
bool Steering::can_carry(Instant now) const {
  return has_sound_cable() || (map_.knows(self()) && is_held_to_be_mute(self()) &&
                               prober_.has_had_answer_since(now - timing_.probe_patience));
}

// Null if there is no other plane.
Steering* Steering::choose_carrier(int turn, Instant now) {
  const auto is_open = [now](const Steering& plane) {
    return plane.can_carry(now) && !plane.map_.is_own_leaf_cut_off();
  };
  const bool has_open_plane = std::ranges::any_of(planes_, is_open);
  std::vector<Steering*> carriers;
  for (Steering& other : planes_) {
    const bool may_carry = has_open_plane ? other.can_carry(now) : other.map_.knows(self());
    if (may_carry && &other != this) carriers.push_back(&other);
  }
  return carriers.empty() ? nullptr : carriers[(self() + turn) % carriers.size()];
}

void Steering::hand_over_stranded_news(Instant now) {
  for (const Gossip::Stranded& news : gossip_.take_stranded()) {
    Steering* carrier = choose_carrier(news.attempt, now);
    if (carrier == nullptr) return;
    carrier->gossip_.carry(news, now);
    carrier->wake(now);
  }
}

// Two of a leaf's hosts speak for each uplink, since one may be dead.
std::vector<LinkState> Steering::news_of_being_cut_off() const {
  std::vector<LinkState> states;
  const auto add_if_failed = [&](Link up) {
    if (!links_.has_failed(up) && !links_.has_failed(up.reversed())) return;
    states.insert(states.end(), {links_.state_of(up), links_.state_of(up.reversed())});
  };
  add_if_failed(own_cable());
  if (!map_.is_own_leaf_cut_off()) return states;
  for (const Link up : map_.uplinks()) {
    if (map_.prober_of(up, 0) == self() || map_.prober_of(up, 1) == self()) add_if_failed(up);
  }
  return states;
}

// No comparison of tables can fetch this news from here, and the plane that carries it may be dead
// too. So it is repeated, ever more rarely, by each of the others in turn.
void Steering::remind_by_another_plane(Instant now) {
  reminder_at_ = kNever;
  const std::vector<LinkState> states = news_of_being_cut_off();
  if (states.empty()) return;
  lost_too_.clear();
  ++reminders_;
  reminder_at_ = now + std::min(timing_.probe_patience * (1 << 3 * std::min(reminders_, 6)),
                                timing_.idle_check);
  // If no port is sound, any one may be the last way out.
  std::set<Steering*> used;
  const bool is_due = reminders_ <= kUrgentReminders || reminders_ % std::ssize(planes_) == plane_;
  for (int turn = reminders_;; ++turn) {
    Steering* carrier = choose_carrier(turn, now);
    if (carrier == nullptr || !used.insert(carrier).second) return;
    // Probes wait behind news, so reminders that piled up would keep a healed port out for good.
    if (is_due || !carrier->gossip_.is_announcing_elsewhere() || carrier->can_carry(now)) {
      carrier->gossip_.announce(states, now, plane_);
      carrier->wake(now);
    }
    if (carrier->can_carry(now)) return;
  }
}

// Of two hosts that no plane joins, one has lost a port, or half of a leaf's uplinks.
bool Steering::may_be_parted() const {
  if (!map_.knows(self())) return is_uncabled_;
  return !has_sound_cable() ||
         (map_.failed_uplinks() > 0 && 2 * map_.failed_uplinks() >= std::ssize(map_.uplinks()));
}

void Steering::compare_by_another_plane(Instant now) {
  if (!has_sound_cable() || std::ranges::none_of(planes_, &Steering::may_be_parted)) return;
  if (Steering* carrier = choose_carrier(++comparisons_, now)) {
    carrier->gossip_.ask_about(gossip_);
    carrier->may_have_packet_ = true;
  }
}

void Steering::send(const Packet& packet, HostId to, bool by_every_path) {
  if (!messages_.knows(to)) return;
  may_have_packet_ = true;
  // Behind its like, the last one is more likely late than lost, and copies would make that worse.
  by_every_path &= !messages_.has_urgent_backlog();
  if (PathGroup* const hashed = is_hashed() ? paths_.to_host(to) : nullptr) {
    messages_.send(packet, to, hashed->path(hashed->choose_for_control()));
    const int copies = timing_.is_overloaded() ? kHashedCopiesIfOverloaded : kHashedCopies;
    for (int copy = 0; by_every_path && copy < copies; ++copy) {
      messages_.send(packet, to);
    }
    return;
  }
  const LeafId leaf = messages_.leaf_of(to);
  if (!by_every_path || messages_.count_paths_to(leaf) == 0) return messages_.send(packet, to);
  for (const Path& path : messages_.list_paths_to(leaf)) messages_.send(packet, to, path);
}

std::optional<Packet> Steering::next_packet(Instant now) {
  // Neither kind of train may be cut in two.
  std::optional<Packet> packet = own_cable_.is_mid_train() ? std::nullopt : messages_.transmit();
  if (packet) return packet;
  if (!own_cable_.is_mid_train()) packet = prober_.transmit(now);
  if (!packet) packet = own_cable_.transmit(now);
  deadline_ = std::min({deadline_, prober_.deadline(now), own_cable_.deadline()});
  may_have_packet_ = packet.has_value();
  return packet;
}

void Steering::expire(Instant now) {
  if (is_hashed() && now >= deadline_) expire_path_checks(now);
  if (is_uncabled_ && !is_hashed()) deadline_ = kNever;
  if (now < deadline_) return;
  // A verdict waits only so long for late probes, so a longer stall may have hidden them.
  const Duration longest_stall = std::min(timing_.host_stall, timing_.verdict_wait());
  if (now - deadline_ > longest_stall) prober_.distrust_probes(now);
  // A host that is frozen again while it catches up has had no chance to hear the answers.
  const bool was_frozen = now - deadline_ > timing_.packet_lifetime / 2;
  if (now > lease_ && (renewal_at_ != kNever || was_frozen)) catch_up(now);
  if (now >= idle_check_at_) {
    idle_check_at_ = now + timing_.idle_check;
    if (has_caught_up()) {
      prober_.probe_next_cable(now);
      prober_.probe_any_cable(now);
    }
  }
  gossip_.expire(now);
  renew_lease(now);
  path_checkers_.front().expire(now);
  reporter_.expire(now);
  for (const Steering& other : planes_) {
    if (&other != this) prober_.note_answer_by_other_port(other.acknowledged_at_);
  }
  announce(prober_.advance(now), now);
  announce(own_cable_.advance(now), now);
  follow_changes(now);
  was_cut_off_ |= prober_.is_cut_off();
  if (planes_.size() > 1) {
    paths_.set_silent(prober_.is_own_cable_silent());
    prober_.budget().set_has_other_port(has_other_port());
    if (gossip_.take_round()) compare_by_another_plane(now);
  }
  hand_over_stranded_news(now);
  if (now >= reminder_at_) remind_by_another_plane(now);
  may_have_packet_ = true;
  deadline_ = std::min({idle_check_at_, gossip_.deadline(), path_checkers_.front().deadline(),
                        reporter_.deadline(), prober_.deadline(now), own_cable_.deadline(),
                        renewal_at_, reminder_at_});
}

bool Steering::has_other_port() const {
  return std::ranges::any_of(
      planes_, [this](const Steering& other) { return &other != this && other.has_sound_cable(); });
}

// A host misses all news while its cable is out. If data will take the cable at once, it must wait.
void Steering::rejoin(Instant now) {
  was_cut_off_ = false;
  if (!map_.knows(self())) return;
  has_other_port() ? gossip_.compare_tables() : catch_up(now);
  wake(now);
}

void Steering::catch_up(Instant now) {
  lease_ = Instant::min();
  renewal_at_ = kNever;
  gossip_.start_again(now);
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
    has_news_of_host_cables_ |= state.link.touches_host() ||
                                (planes_.size() > 1 && state.condition == Condition::kBlackholed);
    reporter_.link_changed(state);
    if (planes_.size() > 1 && state.failed() && state.link.host_end() == map_.self()) {
      reminder_at_ = now;
      reminders_ = 0;
    }
  }
  if (planes_.size() > 1 && reminder_at_ == kNever && map_.is_own_leaf_cut_off()) {
    reminder_at_ = now + timing_.probe_patience;
    reminders_ = 0;
  }
  gossip_.link_changed(now);
  path_checkers_.front().link_changed(now);
  paths_.follow(changes);
}

}  // namespace weft
