#include "core/transport/ways.h"

#include <iterator>

namespace weft {

Ways::Ways(Context& context, const Request& request, HostId peer, Instant now)
    : context_(context), request_(request), peer_(peer) {
  ways_.reserve(context.steering.size());
  for (Port port = 0; port < context.steering.size(); ++port) {
    ways_.push_back(std::make_unique<Way>(context, request, peer, port, now));
  }
}

Ways::Turn Ways::turn_among_planes(Port port, std::optional<int> lost_in, Instant now,
                                   Instant& paced_until) {
  const Timing& timing = context_.timing;
  const Way& way = *ways_[port];
  const Planes::Ranking ranking = context_.steering.rank(peer_);
  if (!ranking.cabled[port] || way.has_no_path()) return Turn::kNone;

  // The usual case, in which the other planes make no difference.
  if (ranking.best[port] && way.silent_since() == kNever && lost_in != port) return Turn::kAnyData;

  int delivering = 0;
  Instant all_silent_since = Instant::min();
  for (size_t plane = 0; plane < ways_.size(); ++plane) {
    if (!ranking.best[plane] || ways_[plane]->has_no_path()) continue;
    delivering += ways_[plane]->silent_since() == kNever;
    all_silent_since = std::max(all_silent_since, ways_[plane]->silent_since());
    if (delivering > 1) break;
  }
  if (ranking.best[port]) {
    if (delivering == 0) return Turn::kAnyData;
  } else {
    // A verdict may have outlasted its fault, while the planes that seem better are really dead.
    const Duration patience = std::min(kRoundTripsForVerdicts * timing.configured_round_trip(),
                                       4 * (request_.timeout / kWaitsPerTimeout));
    if (all_silent_since > now - patience) return Turn::kNone;
  }

  if (way.silent_since() != kNever) {
    if (way.scout_due_at() <= now) return Turn::kScout;
    paced_until = std::min(paced_until, way.scout_due_at());
    return Turn::kNone;
  }
  // The other planes have a round trip in which to take a repeat. Their ports may be stuck.
  const Instant left_to_others_until = lost_at_ + timing.round_trip;
  if (lost_in != port || delivering < 2 || now >= left_to_others_until) return Turn::kAnyData;
  paced_until = std::min(paced_until, left_to_others_until);
  return Turn::kNewData;
}

// Calls `visit(plane, part)` with what the acknowledgement says of each plane.
template <typename Visitor>
void Ways::divide(const Ack& ack, Visitor visit) const {
  if (ways_.size() == 1) return visit(0, ack);
  std::array<std::vector<Receipt>, kMostPorts>& receipts = context_.receipts_by_plane;
  for (std::vector<Receipt>& each : receipts) each.clear();
  int echoed_in = kNoPort;
  for (const Receipt& receipt : ack.receipts) {
    const int plane = context_.steering.plane_of(receipt.path);
    receipts[plane].push_back(receipt);
    if (receipt.of == Receipt::Of::kReference) echoed_in = plane;
  }
  Ack part = ack;
  for (int plane = 0; plane < std::ssize(ways_); ++plane) {
    part.receipts = receipts[plane];
    part.echo = plane == echoed_in ? ack.echo : std::nullopt;
    visit(plane, part);
  }
}

Scoreboard::ByPlane Ways::apply(const Ack& ack, Scoreboard& scoreboard, Instant now) {
  for (const Receipt& receipt : ack.receipts) along(receipt.path).prefetch_for(receipt);
  divide(ack,
         [&](int plane, const Ack& part) { ways_[plane]->watch_for_crawl(part, scoreboard, now); });
  Scoreboard::ByPlane delivered = scoreboard.in_flight_by_plane();
  scoreboard.apply(ack);
  for (size_t plane = 0; plane < ways_.size(); ++plane) {
    delivered[plane] -= scoreboard.in_flight_by_plane()[plane];
  }
  return delivered;
}

void Ways::learn(const Ack& ack, const Scoreboard::ByPlane& delivered, Way::Outcome outcome,
                 Scoreboard& scoreboard, Instant now) {
  Duration answer_allowance{};
  divide(ack, [&](int plane, const Ack& part) {
    Way& way = *ways_[plane];
    outcome.delivered = delivered[plane];
    way.learn(part, outcome, now);
    if (scoreboard.in_flight_by_plane()[plane] == 0) return;
    answer_allowance = std::max(answer_allowance, way.allowance_of_answers(now));
  });
  scoreboard.find_losses([&](PathId path) { return along(path).allowance_on(path); },
                         answer_allowance,
                         [&](const Scoreboard::Loss& loss) {
                           lost_at_ = now;
                           along(loss.path).learn_loss(loss, now);
                         });
  for (size_t plane = 0; plane < ways_.size(); ++plane) {
    ways_[plane]->charge_windows(scoreboard.in_flight_by_plane()[plane]);
  }
}

std::vector<Packet> Ways::take_round_of_search(Duration pause, Instant now) {
  std::vector<Packet> scouts;
  for (const auto& way : ways_) {
    std::ranges::move(way->take_round_of_search(pause, now), std::back_inserter(scouts));
  }
  return scouts;
}

// A plane that is out of use keeps the last delay that was measured in it, however long.
Duration Ways::queueing_allowance() const {
  if (ways_.size() == 1) return ways_.front()->queueing_allowance();
  const PlaneSet in_use = context_.steering.rank(peer_).best;
  Duration longest{};
  for (size_t plane = 0; plane < ways_.size(); ++plane) {
    if (in_use[plane]) longest = std::max(longest, ways_[plane]->queueing_allowance());
  }
  return longest;
}

}  // namespace weft
