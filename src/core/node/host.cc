#include "core/node/host.h"

#include <fmt/core.h>

#include <algorithm>

#include "core/control/load_relay.h"
#include "core/transport/transport.h"

namespace weft {
namespace {

// A driver may take this many packets at once, so only longer runs tell the link's rate.
constexpr uint64_t kLongestBatch = 32;

// A link that is the limit backs up again within this time.
constexpr Duration kBetweenBackUps = 100ms;

}  // namespace

Host::Host(const Settings& settings, HostId self, uint64_t seed, Observer& observer, Disk& disk,
           Instant now, Calendar calendar)
    : settings_(settings),
      timing_(settings_),
      self_(self),
      observer_(observer),
      freshness_(timing_, calendar, mix(seed, 9), now),
      planes_(settings_.shape, self, make_steering(mix(seed, 1), calendar)),
      ledger_(settings_, self, calendar),
      transport_(std::make_unique<Transport>(settings_, lane_timing_, self, mix(seed, 2), planes_,
                                             observer)),
      lane_meter_(transport_->meter()),
      lanes_(settings_, self, mix(seed, 7), *transport_, steering_, freshness_, observer),
      files_(settings_, self, mix(seed, 4), *transport_, disk, now),
      control_(settings_, self, mix(seed, 3), disk, now) {}

Host::~Host() = default;

std::deque<Steering>& Host::make_steering(uint64_t seed, Calendar calendar) {
  for (int plane = 0; plane < settings_.shape.planes; ++plane, seed = mix(seed)) {
    steering_.emplace_back(settings_, timing_, self_, seed, observer_, calendar, steering_, plane);
  }
  return steering_;
}

void Host::receive(Port port, std::span<const Arrival> arrivals, Instant now) {
  const auto accept = [&](const Packet& packet) {
    if (!packet.is_from_a_host_for(self_, settings_.shape.hosts())) return false;
    last_event_ = now;
    control_.suggest_peer(packet.source.index());
    return true;
  };
  for (const Arrival& arrival : arrivals) lane_meter_.count_received(arrival.packet);
  const Instant lease = steering_[port].lease();
  while (!arrivals.empty()) {
    const Packet& first = arrivals.front().packet;
    const bool is_accepted = accept(first);
    if (is_accepted && first.kind == PacketKind::kAck) steering_[port].note_acknowledgement(now);
    if (is_accepted && !Freshness::is_dated(first.kind)) {
      const auto is_alike = [&](const Packet& next) {
        const bool is_same_kind =
            first.is_for_a_receiver() ? next.is_for_a_receiver() : next.kind == first.kind;
        return is_same_kind && next.lane == first.lane && accept(next);
      };
      dispatch(port, take_batch(arrivals, is_alike), now);
    } else {
      if (is_accepted) receive_dated(port, arrivals.front(), now);
      arrivals = arrivals.subspan(1);
    }
  }
  if (steering_[port].lease() < lease) lanes_.follow_lease();
}

void Host::receive_dated(Port port, const Arrival& arrival, Instant now) {
  const auto admit = [&](Port by, const Arrival& fresh) {
    observer_.packet_admitted(fresh.packet);
    dispatch(by, {&fresh, 1}, now);
  };
  if (arrival.packet.kind == PacketKind::kOpen) {
    ledger_.note_dated_packet(arrival.packet.source.index(), Freshness::date_of(arrival.packet),
                              now);
  }
  const Freshness::Ruling ruling = freshness_.receive(arrival.packet, now);
  if (ruling.is_fresh) admit(port, arrival);
  for (const Packet& released : ruling.released) {
    admit(planes_.plane_of(released.path), {arrival.time, released});
  }
  if (const auto& reply = ruling.reply) {
    for (Port each = 0; each < planes_.size(); ++each) {
      if (each != port && !reply->takes_every_path) continue;
      steering_[each].send(reply->packet, reply->to, reply->takes_every_path);
    }
  }
}

// All are for one lane, and of one kind or else for its receivers.
void Host::dispatch(Port port, std::span<const Arrival> arrivals, Instant now) {
  const Packet& first = arrivals.front().packet;
  if (first.lane > 0 && first.kind != PacketKind::kPathCheck) {
    return lanes_.receive_aside(port, arrivals, now);
  }
  switch (first.kind) {
    case PacketKind::kProbe:
    case PacketKind::kLossReport:
    case PacketKind::kNotice:
    case PacketKind::kPathCheck:
      lane_timing_.note_wait(now - arrivals.front().time, now);
      for (const auto& [time, packet] : arrivals) {
        CableTester::is_test(packet) ? cable_tester_.receive(packet)
                                     : steering_[port].receive(packet, now, time);
      }
      return;
    case PacketKind::kMessage:
      for (const auto& [time, packet] : arrivals) {
        files_.receive(packet.source.index(), packet.body(), now);
      }
      return;
    case PacketKind::kMembership:
      for (const auto& [time, packet] : arrivals) membership_.receive(packet, now);
      return;
    default:
      return transport_->receive(port, arrivals, now);
  }
}

// The transport drops questions for which there is no path, and the rest of a round must not wait.
bool Host::transmit_from_lanes(Port port, Instant now, Instant start, Burst& burst) {
  for (bool has_asked = true; has_asked;) {
    has_asked = membership_.ask(now);
    if (lanes_.transmit(port, now, start, burst)) return true;
  }
  return false;
}

bool Host::transmit(Port port, Instant now, Instant start, Burst& burst) {
  Steering& steering = steering_[port];
  Egress& egress = ports_[port];
  steering.note_link_free(start);
  const auto from_steering = [&] {
    return burst.assign_if_any(steering.transmit(now)) ||
           burst.assign_if_any(cable_tester_.transmit(port));
  };
  if (!egress.arbiter.next(
          from_steering, [&] { return transmit_from_lanes(port, now, start, burst); }, burst, start,
          steering.is_timing_own_cable())) {
    egress.packets_in_a_row = 0;
    return false;
  }
  if (Freshness::is_dated(burst.first().kind)) freshness_.stamp(burst.first(), now);
  egress.packets_in_a_row += burst.size();
  // A busy processor spaces packets out as a slow link does, and so do lanes that share the link
  // from other threads. So the link is timed only if it has backed up, or probes have found it
  // slow.
  const bool is_link_slow = egress.backed_up_at > now - kBetweenBackUps ||
                            (!lanes_.has_lent() && steering.own_cable_share() < 1);
  const bool times_link = egress.packets_in_a_row > kLongestBatch && is_link_slow;
  egress.backlog.count(burst.link_bytes(), times_link, now);
  traffic_.count(burst);
  lane_meter_.count_sent(burst);
  return true;
}

void Host::hear_from_lane(int number, const LaneNews& news, Instant now) {
  last_event_ = now;
  lanes_.hear(number, news, now);
  for (const auto& [port, packet] : news.dated_packets) {
    const Arrival arrival{now, packet};
    receive(port, {&arrival, 1}, now);
  }
}

void Host::receive_control(const ControlMessage& message, Instant now) {
  if (shares_loads(settings_)) {
    std::optional<FabricLoads> loads = read_loads(message, settings_.shape);
    if (loads) {
      for (Steering& plane : steering_) plane.paths().learn(FabricLoads(*loads));
      return;
    }
  }
  install(control_.receive(message, *this, now), now);
}

std::optional<ControlMessage> Host::take_control() {
  return control_.take_message();
}

void Host::prefetch(Prefetcher& prefetcher, std::span<const Packet* const> packets) const {
  fetch_ahead(this, sizeof(Host));
  fetch_ahead(transport_.get(), sizeof(Transport));
  for (const Steering& plane : steering_) fetch_ahead(&plane, sizeof(Steering));
  for (int plane = 0; plane < planes_.size(); ++plane) planes_.paths(plane).prefetch();
  transport_->prefetch(prefetcher, packets);
}

Instant Host::deadline() const {
  Instant deadline =
      std::min({lanes_.deadline(), files_.deadline(), control_.deadline(), membership_.deadline()});
  for (const Steering& plane : steering_) deadline = std::min(deadline, plane.deadline());
  return dead_links_ ? std::min(deadline, dead_links_->deadline()) : deadline;
}

void Host::expire(Instant now) {
  last_event_ = now;
  if (now >= control_.deadline()) {
    if (const std::optional<HostId> peer = files_.any_receiver()) control_.suggest_peer(*peer);
    install(control_.expire(now), now);
  }
  bool has_news = false;
  for (Steering& plane : steering_) {
    plane.expire(now);
    has_news |= plane.take_news_of_host_cables();
  }
  if (has_news) transport_->note_news_of_host_cables(now);
  if (dead_links_) {
    if (has_news) dead_links_->note_change(now);
    if (now >= dead_links_->deadline()) dead_links_->expire(link_states(), now);
  }
  transport_->start_waiting_operations(now);
  lanes_.expire(now);
  if (now >= files_.deadline()) files_.advance(now);
  membership_.expire(now);
}

void Host::submit(Request request, Instant now) {
  last_event_ = now;
  for (const Stream& stream : request.schedule.outgoing) control_.suggest_peer(stream.peer);
  begin_account(request, now);
  transport_->submit(std::move(request), now);
}

bool Host::withdraw(const OperationId& id, const Error& why, Instant now) {
  if (!transport_->withdraw(id)) return false;
  end_account(id, why, now);
  return true;
}

std::optional<Completion> Host::take_completion() {
  std::optional<Completion> completion = transport_->take_completion();
  while (completion && files_.claim(*completion, last_event_)) {
    completion = transport_->take_completion();
  }
  if (!completion) return completion;
  explain_refusal(completion->status);
  if (completion->superseded_by) {
    ledger_.note_between_plans(completion->id.group, folded(completion->id.sequence));
  } else if (const auto* account = end_account(completion->id, completion->status, last_event_)) {
    completion->wait_for_peers = account->wait_for_peers();
  }
  return completion;
}

// The transport knows only that no path set came or, if it has one from the disk, no answer.
void Host::explain_refusal(Status& outcome) const {
  if (outcome) return;
  const bool has_timed_out = outcome.error().code == ErrorCode::kTimedOut;
  const std::optional<HostId> culprit = outcome.error().culprit;
  if (!admissibility()) {
    if (!is_ready() || has_timed_out) outcome = admissibility();
  } else if (culprit && std::ranges::count(control_.refused_hosts(), *culprit) > 0) {
    outcome = Error{outcome.error().code,
                    fmt::format("{} runs a release that cannot speak the fabric's protocol; "
                                "install one that can ({})",
                                host_name(*culprit), outcome.error().message),
                    culprit};
  }
}

void Host::abort(GroupId group, const std::vector<HostId>& hosts, const Error& error, Instant now,
                 UserId user) {
  transport_->abort(group, hosts, error, now, user);
}

void Host::restore_successes(GroupId group, Incarnation incarnation, Sequence first_sequence,
                             Sequence last_sequence, UserId user) {
  transport_->restore_successes({group, incarnation, first_sequence, last_sequence, user});
}

std::vector<PathReport> Host::paths_to(LeafId leaf) const {
  if (leaf >= settings_.shape.all_leaves()) return {};
  return steering_[settings_.shape.plane_of(NodeId::leaf(leaf))].paths().report(leaf);
}

std::vector<LinkState> Host::link_states() const {
  std::vector<LinkState> states;
  for (const Steering& plane : steering_) {
    std::ranges::copy(plane.links().states(), std::back_inserter(states));
  }
  return states;
}

void Host::keep_dead_links_in(RecordTable& table, Instant now) {
  if (planes_.size() > 1) dead_links_.emplace(table, now);
}

std::vector<LinkState> Host::links_dead_before_restart() const {
  if (!dead_links_ || !dead_links_->recalls_any()) return {};
  std::vector<LinkState> states = dead_links_->recall(link_states());
  // The last daemon may have had another shape.
  std::erase_if(states,
                [this](const LinkState& each) { return !settings_.shape.contains(each.link); });
  return states;
}

std::vector<PlaneView> Host::plane_views() const {
  std::vector<PlaneView> views;
  views.reserve(steering_.size());
  for (const Steering& plane : steering_) {
    views.push_back({&plane.paths().path_set(), plane.links().withholds_own_port()});
  }
  return views;
}

void Host::install(std::vector<PathSet> by_plane, Instant now) {
  if (by_plane.empty()) return;
  WEFT_CHECK(by_plane.size() == steering_.size());
  const PathSet& paths = by_plane.front();
  members_ = static_cast<int>(paths.members.count());
  const Labels changes = paths.labels.changes_since(path_set().labels);
  if (!changes.empty()) observer_.labels_changed(changes);
  // Planes differ only by missing cables, so the fullest stands for all.
  Census fullest;
  for (const PathSet& plane : by_plane) {
    const Census census = plane.census(self_);
    fullest = {std::max(fullest.hosts, census.hosts),
               std::max(fullest.hosts_on_leaf, census.hosts_on_leaf),
               std::max(fullest.uplinks, census.uplinks)};
  }
  lanes_.set_census(fullest);
  if (!planes_.paths().has_path_set()) freshness_.end_pauses();
  for (size_t plane = 0; plane < by_plane.size(); ++plane) {
    steering_[plane].install(std::move(by_plane[plane]), now);
  }
  transport_->start_waiting_operations(now);
}

}  // namespace weft
