#include "core/node/host.h"

#include <fmt/core.h>

#include <algorithm>

#include "core/control/load_relay.h"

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
      steering_(settings_, timing_, self, mix(seed, 1), observer, calendar),
      transport_(settings_, lane_timing_, self, mix(seed, 2), steering_, observer),
      lanes_(settings_, self, mix(seed, 7), transport_, steering_, freshness_, observer),
      files_(settings_, self, mix(seed, 4), transport_, disk, now),
      control_(settings_, self, mix(seed, 3), disk, now),
      log_(settings_) {
  WEFT_CHECK(settings.shape.planes == 1);  // It has one Steering, and each lane one Congestion.
}

void Host::receive(Port port, std::span<const Arrival> arrivals, Instant now) {
  const auto accept = [&](const Packet& packet) {
    if (!packet.is_from_a_host_for(self_, settings_.shape.hosts())) return false;
    last_event_ = now;
    control_.suggest_peer(packet.source.index());
    return true;
  };
  while (!arrivals.empty()) {
    const Packet& first = arrivals.front().packet;
    const bool is_accepted = accept(first);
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
}

void Host::receive_dated(Port port, const Arrival& arrival, Instant now) {
  const auto admit = [&](const Arrival& fresh) {
    observer_.packet_admitted(fresh.packet);
    dispatch(port, {&fresh, 1}, now);
  };
  const Freshness::Ruling ruling = freshness_.receive(arrival.packet, now);
  if (ruling.is_fresh) admit(arrival);
  for (const Packet& released : ruling.released) admit({arrival.time, released});
  if (const auto& reply = ruling.reply) {
    steering_.send(reply->packet, reply->to, reply->takes_every_path);
  }
}

// All are for one lane, and of one kind or else for its receivers.
void Host::dispatch(Port port, std::span<const Arrival> arrivals, Instant now) {
  if (arrivals.front().packet.lane > 0) return lanes_.receive_aside(port, arrivals, now);
  switch (arrivals.front().packet.kind) {
    case PacketKind::kProbe:
    case PacketKind::kLossReport:
    case PacketKind::kNotice:
    case PacketKind::kPathCheck:
      for (const auto& [time, packet] : arrivals) steering_.receive(packet, now, time);
      return;
    case PacketKind::kMessage:
      for (const auto& [time, packet] : arrivals) {
        files_.receive(packet.source.index(), packet.body(), now);
      }
      return;
    default:
      return transport_.receive(port, arrivals, now);
  }
}

bool Host::transmit(Port port, Instant now, Instant start, Burst& burst) {
  steering_.note_link_free(start);
  if (!arbiter_.next([&] { return burst.assign_if_any(steering_.transmit(now)); },
                     [&] { return lanes_.transmit(port, now, start, burst); }, burst, start,
                     steering_.is_timing_own_cable())) {
    packets_in_a_row_ = 0;
    return false;
  }
  if (Freshness::is_dated(burst.first().kind)) freshness_.stamp(burst.first(), now);
  packets_in_a_row_ += burst.size();
  // A busy processor spaces packets out as a slow link does, and so do lanes that share the link
  // from other threads. So the link is timed only if it has backed up, or probes have found it
  // slow.
  const bool is_link_slow = backed_up_at_ > now - kBetweenBackUps ||
                            (!lanes_.has_lent() && steering_.own_cable_share() < 1);
  const bool times_link = packets_in_a_row_ > kLongestBatch && is_link_slow;
  backlog_.count(burst.link_bytes(), times_link, now);
  traffic_.count(burst);
  return true;
}

void Host::hear_from_lane(int number, const LaneNews& news, Instant now) {
  last_event_ = now;
  const LanePass pass = begin_pass();
  lanes_.hear(number, news, now);
  for (const auto& [port, packet] : news.dated_packets) {
    const Arrival arrival{now, packet};
    receive(port, {&arrival, 1}, now);
  }
}

void Host::receive_control(const ControlMessage& message, Instant now) {
  if (shares_loads(settings_)) {
    std::optional<FabricLoads> loads = read_loads(message, settings_.shape);
    if (loads) return steering_.paths().learn(std::move(*loads));
  }
  for (PathSet& paths : control_.receive(message, *this, now)) install(std::move(paths), now);
}

std::optional<ControlMessage> Host::take_control() {
  return control_.take_message();
}

Instant Host::deadline() const {
  return std::min(
      {steering_.deadline(), lanes_.deadline(), files_.deadline(), control_.deadline()});
}

void Host::expire(Instant now) {
  last_event_ = now;
  if (now >= control_.deadline()) {
    if (const std::optional<HostId> peer = files_.any_receiver()) control_.suggest_peer(*peer);
    for (PathSet& paths : control_.expire(now)) install(std::move(paths), now);
  }
  steering_.expire(now);
  if (steering_.take_news_of_host_cables()) transport_.note_news_of_host_cables(now);
  transport_.start_waiting_operations(now);
  lanes_.expire(now);
  if (now >= files_.deadline()) files_.advance(now);
}

void Host::submit(Request request, Instant now) {
  last_event_ = now;
  for (const Stream& stream : request.schedule.outgoing) control_.suggest_peer(stream.peer);
  log_.begin(request, self_, now);
  transport_.submit(std::move(request), now);
}

std::optional<Completion> Host::take_completion() {
  std::optional<Completion> completion = transport_.take_completion();
  while (completion && files_.claim(*completion, last_event_)) {
    completion = transport_.take_completion();
  }
  if (completion) explain_refusal(completion->status);
  if (completion && !completion->superseded_by) log_.end(*completion, last_event_);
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
  transport_.abort(group, hosts, error, now, user);
}

void Host::recall_completed(GroupId group, Incarnation incarnation, Sequence first_sequence,
                            Sequence last_sequence) {
  transport_.recall_completed(group, incarnation, first_sequence, last_sequence);
}

void Host::install(PathSet paths, Instant now) {
  members_ = static_cast<int>(std::count(paths.members.begin(), paths.members.end(), true));
  if (paths.labels != steering_.paths().path_set().labels) observer_.labels_changed(paths.labels);
  lanes_.set_census(paths.census(self_));
  if (!steering_.paths().has_path_set()) freshness_.end_pauses();
  steering_.install(std::move(paths), now);
  transport_.start_waiting_operations(now);
}

}  // namespace weft
