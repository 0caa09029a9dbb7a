#include "core/transport/forwarding.h"

#include <algorithm>
#include <utility>

#include "core/transport/operation.h"

namespace weft {
namespace {

// A change of plan, where one is possible, comes long before this.
constexpr int kRoundTripsUntilForwarding = 16;

// Without a verdict the peer may only be slow, and copies would make it slower.
constexpr int kRoundTripsWithoutVerdict = 128;

// Each open that needs the forwarder renews this.
constexpr int kRoundTripsOfForwarding = 64;

// How many hosts one open may try, with a verdict and without.
constexpr size_t kMostTriedIfCutOff = 64;
constexpr size_t kMostTriedIfInDoubt = 8;

// A stream whose opens are answered gets only a few packets forwarded after each wait. Each renews
// the timeout, so without these limits a call would crawl, and neither end nor fail.
constexpr uint64_t kLargestCallToNudge = 1 << 20;
constexpr int kTimeoutsOfNudging = 2;

constexpr int kLongestControlBody = 1024;  // Or a full payload, if that is more.

// The round trip is measured only while data flows, and a third host may be much slower.
Duration span_of_forwarding(const Timing& timing) {
  return std::max(kRoundTripsOfForwarding * timing.round_trip, timing.probe_patience);
}

// In every plane.
bool seems_sound(HostId peer, Planes& planes) {
  return planes.grade(peer) < Grade::kLossy &&
         std::cmp_equal(planes.rank(peer).best.count(), planes.size());
}

// Verdicts only say how soon to try. They may be missing, since only a host itself probes its port.
// They may be stale, in a plane that this host lacks. And they grade only the way out.
Duration patience_with(HostId peer, Planes& planes, Duration round_trip, Duration between_retries) {
  if (planes.grade(peer) >= Grade::kLossy && !planes.is_held_to_be_deaf(peer)) {
    return kRoundTripsUntilForwarding * round_trip;
  }
  const Duration without_verdict =
      std::max(kRoundTripsWithoutVerdict * round_trip, between_retries);
  return seems_sound(peer, planes) ? 2 * without_verdict : without_verdict;
}

// Opens grow rare, so each tries several hosts. But a peer to which every plane seems sound is more
// likely slow, and an open that arrives says nothing of the way that data needs.
size_t most_to_try(const Sender& sender, Planes& planes) {
  if (!sender.is_unanswered()) return 1;
  if (planes.seems_cut_off(sender.peer())) return kMostTriedIfCutOff;
  return seems_sound(sender.peer(), planes) ? 1 : kMostTriedIfInDoubt;
}

}  // namespace

void Operation::ask_for_forwarding(const Sender& sender, Instant now) {
  Planes& planes = context_.steering;
  if (request_.is_file() || queue_of(request_.id.sequence) != 0 || planes.size() == 1) return;
  const HostId peer = sender.peer();
  const bool needs_nudge = sender.has_stalled() && bytes_in_all_ <= kLargestCallToNudge &&
                           (now - started_at_) / kTimeoutsOfNudging < timeout_;
  const bool is_held_up = sender.is_unanswered() || needs_nudge;
  const bool goes_on = context_.forwarders.contains(peer) && planes.seems_cut_off(peer);
  if (!is_held_up && !goes_on) return;

  const Duration round_trip = context_.timing.round_trip;
  const Duration waited = now - progress_.here();
  const Duration patience = patience_with(peer, planes, round_trip, between_retries());
  // A round trip that was measured during a stall stays long while no data flows.
  const Duration longest =
      std::max(timeout_ / 2, kRoundTripsWithoutVerdict * context_.timing.configured_round_trip());
  const bool is_stuck = is_held_up && waited >= std::min(patience, longest);
  if (!is_stuck && !goes_on) return;

  // This host cannot see the planes that it lacks, and so must try in turn who reaches the peer.
  if (is_stuck || sender.is_unanswered()) {
    std::vector<HostId> others = request_.hosts;
    std::erase_if(others, [&](HostId host) {
      return host == context_.self || host == peer || planes.seems_cut_off(host);
    });
    if (others.empty()) return;
    const size_t count = std::clamp<size_t>(waited / (kRoundTripsUntilForwarding * round_trip), 1,
                                            std::min(most_to_try(sender, planes), others.size()));
    // Even if all are tried their order must change, since the peer answers by the last.
    const uint64_t stride = count < others.size() ? count : 1;
    const uint64_t first = mix(context_.self, peer) + stride * sender.opens_sent();
    std::rotate(others.begin(), others.begin() + static_cast<int>(first % others.size()),
                others.end());
    others.resize(count);
    Forwarder& forwarder = context_.forwarders[peer];
    forwarder.host = others.front();
    forwarder.heard_in.reset();
    forwarder.also_tried.assign(others.begin() + 1, others.end());
  }
  Forwarder& forwarder = context_.forwarders[peer];
  forwarder.until = forwarder.needed_here_until = now + span_of_forwarding(context_.timing);
  // A peer that seems sound was most often only paused, and would get all data twice as it resumes.
  if (needs_nudge || !seems_sound(peer, planes)) {
    forwarder.carries_data_until = forwarder.until;
  }
  forwarder.has_stand_ins = request_.storage->has_stand_ins();
}

// The packets themselves still go their way, since the verdicts may be out of date.
void Forwarding::copy(const Burst& burst, Instant now) {
  const HostId peer = burst.first().destination.index();
  const auto found = context_.forwarders.find(peer);
  if (found == context_.forwarders.end() || !Forwarded::carries(burst.first().kind)) return;
  Forwarder& forwarder = found->second;
  if (now >= forwarder.until) {
    context_.forwarders.erase(found);
    return;
  }
  const bool is_needed_here = now < forwarder.needed_here_until;
  if (burst.first().kind == PacketKind::kData && now >= forwarder.carries_data_until) return;
  if (burst.first().kind == PacketKind::kOpen) {
    for (const HostId host : std::exchange(forwarder.also_tried, {})) {
      send_forwarded({.packet = burst.first(), .other_end = peer, .wants_answers = true}, host,
                     now);
    }
  }
  burst.for_each_packet([&](Packet packet) {
    packet.has_stand_in = forwarder.has_stand_ins;
    send_forwarded(
        {.packet = std::move(packet), .other_end = peer, .wants_answers = is_needed_here},
        forwarder.host, now);
  });
}

// Nobody notices the loss of one leg, and a port may be dead with no verdict. So the first leg
// keeps to a plane that has delivered, and a control packet's second leg takes all that seem to
// work.
void Forwarding::send_forwarded(const Forwarded& forwarded, HostId to, Instant now) {
  const Packet packet = forwarded.to_packet();
  if (packet.length > std::max<uint64_t>(kLongestControlBody, context_.settings.payload_bytes)) {
    return;
  }
  Planes& planes = context_.steering;
  PlaneSet chosen;
  if (forwarded.is_second_leg) {
    if (planes.size() > 1 && packet.kind == PacketKind::kForwardedControl) {
      chosen = planes.rank(to).best;
    }
  } else if (const Forwarder& forwarder = context_.forwarders.at(forwarded.other_end);
             forwarder.host == to && forwarder.heard_in && planes.size() > 1) {
    chosen = PlaneSet().set(*forwarder.heard_in) & planes.rank(to).best;
  }
  const auto send_copy = [&](auto& addresser) {
    Packet copy = packet;
    addresser.address_control(copy, to);
    if (!copy.segments.current().is_none()) queue_at_its_port_(std::move(copy), now);
  };
  if (chosen.none()) return send_copy(planes);
  for (int plane = 0; plane < planes.size(); ++plane) {
    if (chosen[plane]) send_copy(planes.paths(plane));
  }
}

std::optional<Packet> Forwarding::receive(const Forwarded& forwarded, HostId from, Instant now) {
  Forwarded onward = forwarded;
  if (!forwarded.is_second_leg) {
    onward.other_end = from;
    onward.is_second_leg = true;
    send_forwarded(onward, forwarded.other_end, now);
    return std::nullopt;
  }
  if (forwarded.wants_answers) {
    context_.forwarders[forwarded.other_end].until = now + span_of_forwarding(context_.timing);
  }
  if (const auto found = context_.forwarders.find(forwarded.other_end);
      found != context_.forwarders.end()) {
    found->second.host = from;
    found->second.heard_in = context_.port;
  }
  onward.packet.source = NodeId::host(forwarded.other_end);
  return std::move(onward.packet);
}

}  // namespace weft
