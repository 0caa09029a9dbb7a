// How a collective ends if two of its hosts lose their last common plane when it is too late to
// change its plan. A third host of the group then forwards what they still owe each other. Later
// calls are planned without that pair, so this carries little.

#include <algorithm>

#include "core/transport/transport.h"

namespace weft {
namespace {

// A change of plan, where one is possible, comes long before this.
constexpr int kRoundTripsUntilForwarding = 16;

// Without a verdict the peer may only be slow, and copies would make it slower.
constexpr int kRoundTripsWithoutVerdict = 128;

// Each open that needs the forwarder renews this.
constexpr int kRoundTripsOfForwarding = 64;

constexpr int kLongestControlBody = 1024;  // Or a full payload, if that is more.

}  // namespace

void Operation::ask_for_forwarding(const Sender& sender, Instant now) {
  Planes& planes = context_.steering;
  const HostId peer = sender.peer();
  // Nobody reaches a host that has lost every port.
  if (!request_.relief || planes.size() == 1 || planes.is_held_to_be_deaf(peer)) return;
  const Planes::Ranking ranking = planes.rank(peer);
  const bool seems_cut_off = planes.seems_cut_off(peer);
  if (!seems_cut_off && ranking.best.count() == static_cast<size_t>(planes.size())) return;

  // Only a host itself probes its port, and no report of a loss may reach it to make it do so. So
  // the last common plane can be dead with no verdict.
  const Duration round_trip = context_.timing.round_trip;
  const Duration patience =
      seems_cut_off ? kRoundTripsUntilForwarding * round_trip
                    : std::max(kRoundTripsWithoutVerdict * round_trip, between_retries());
  const bool is_stuck = sender.is_unanswered() && now >= progress_.here() + patience;
  if (!is_stuck && !(seems_cut_off && context_.forwarders.contains(peer))) return;

  // This host cannot see the planes that it lacks, and so must try who reaches the peer.
  if (sender.is_unanswered()) {
    std::vector<HostId> others = request_.hosts;
    std::erase_if(others, [&](HostId host) {
      return host == context_.self || host == peer || planes.seems_cut_off(host);
    });
    if (others.empty()) return;
    context_.forwarders[peer].host = others[context_.random.next() % others.size()];
  }
  Forwarder& forwarder = context_.forwarders[peer];
  forwarder.until = forwarder.needed_here_until = now + kRoundTripsOfForwarding * round_trip;
  forwarder.has_stand_ins = request_.storage->has_stand_ins();
}

// The packets themselves still go their way, since the verdicts may be out of date.
void Transport::copy_to_forwarder(const Burst& burst, Instant now) {
  const HostId peer = burst.first().destination.index();
  const auto found = context_.forwarders.find(peer);
  if (found == context_.forwarders.end() || !Forwarded::carries(burst.first().kind)) return;
  const Forwarder forwarder = found->second;
  if (now >= forwarder.until) {
    context_.forwarders.erase(found);
    return;
  }
  const bool is_needed_here = now < forwarder.needed_here_until;
  if (burst.first().kind == PacketKind::kData && !is_needed_here) return;
  burst.for_each_packet([&](Packet packet) {
    packet.has_stand_in = forwarder.has_stand_ins;
    send_forwarded(
        {.packet = std::move(packet), .other_end = peer, .wants_answers = is_needed_here},
        forwarder.host, now);
  });
}

void Transport::send_forwarded(const Forwarded& forwarded, HostId to, Instant now) {
  Packet packet = forwarded.to_packet();
  context_.steering.address_control(packet, to);
  const bool fits =
      packet.length <= std::max<uint64_t>(kLongestControlBody, context_.settings.payload_bytes);
  if (fits && !packet.segments.current().is_none()) queue_at_its_port(std::move(packet), now);
}

void Transport::receive_forwarded(const Forwarded& forwarded, HostId from, Instant now) {
  Forwarded onward = forwarded;
  if (!forwarded.is_second_leg) {
    onward.other_end = from;
    onward.is_second_leg = true;
    return send_forwarded(onward, forwarded.other_end, now);
  }
  if (forwarded.wants_answers) {
    Forwarder& forwarder = context_.forwarders[forwarded.other_end];
    forwarder.host = from;
    forwarder.until = now + kRoundTripsOfForwarding * context_.timing.round_trip;
  }
  Packet& packet = onward.packet;
  packet.source = NodeId::host(forwarded.other_end);
  if (packet.kind != PacketKind::kData) return receive_control(packet, now);
  receive_data({context_.arrived_at, std::move(packet)}, now);
  end_batch(now);
}

}  // namespace weft
