#include "lab/soak/elastic/aimed_faults.h"

#include <fmt/format.h>

#include <algorithm>

#include "lab/soak/draws.h"

namespace weft::soak {
namespace {

using Kind = membership::Message::Kind;

// Even if all come in a row, they are far from a timeout.
constexpr int kMostFaults = 5;
constexpr int kShortOutagesPerTimeout = 16;

}  // namespace

bool AimedFaults::Partition::parts(HostId one, HostId other) const {
  return side.contains(one) != side.contains(other) &&
         (!only_from || only_from == one || only_from == other);
}

AimedFaults::AimedFaults(const Plan& plan, History& history, Hooks hooks)
    : plan_(plan),
      history_(history),
      hooks_(std::move(hooks)),
      random_(mix(plan.scenario.seed, 2)),
      style_(one_of(random_,
                    {Style::kMixed, Style::kMixed, Style::kMixed, Style::kDeaths, Style::kRivals})),
      faults_left_(between(random_, style_ == Style::kRivals ? 2 : 1, kMostFaults)) {
  if (random_.chance(0.4)) {
    fatal_stage_ = static_cast<Stage>(between(random_, 0, static_cast<int>(Stage::kAccepted)));
  }
}

bool AimedFaults::strikes_at(Stage stage, Instant now) {
  if (stage != fatal_stage_ || !random_.chance(0.4)) return false;
  fatal_stage_.reset();
  last_strike_ = now;
  return true;
}

void AimedFaults::begin(Instant now, bool is_in_roll_call) {
  if (!is_in_roll_call) return aim(now, /*expects_vote=*/false);
  trigger_ = {std::nullopt, between(random_, 0, 3 * plan_.shape().hosts()),
              now + (random_.chance(0.2) ? 0s : plan_.timeout)};
}

void AimedFaults::aim(Instant now, bool expects_vote) {
  if (expects_vote && style_ == Style::kRivals) {
    trigger_ = {one_of(random_, {Kind::kAccept, Kind::kDecided}), 0, now + 3 * plan_.timeout};
  } else if (expects_vote && random_.chance(0.75)) {
    const Kind kind = one_of(
        random_, {Kind::kPrepare, Kind::kPromise, Kind::kAccept, Kind::kAccepted, Kind::kDecided});
    // The later ones are mostly in the vote that takes a host back.
    trigger_ = {kind, between(random_, 0, plan_.shape().hosts() + 2), now + 3 * plan_.timeout};
  } else {
    const int most = 16 << random_.below(6);
    trigger_ = {std::nullopt, between(random_, 0, most), now + up_to(random_, plan_.timeout)};
  }
}

bool AimedFaults::packet_sent(Link link, const Packet& packet, const Passage&, Instant now) {
  if (!link.from.is_host() || !packet.destination.is_host()) return true;
  const HostId from = link.from.index();
  const HostId to = packet.destination.index();
  std::optional<Kind> kind;
  if (packet.kind == PacketKind::kMembership) {
    const std::optional<membership::Piece> piece = membership::Piece::from(packet);
    WEFT_CHECK(piece.has_value());
    kind = piece->message.kind;
    if (kind == Kind::kDecided) history_.note_decision(*piece, from);
  }
  const auto drops = [&](const Partition& each) {
    return now < each.until && each.parts(from, to);
  };
  if (std::ranges::any_of(partitions_, drops)) return false;
  if (trigger_ && kind == trigger_->kind && (kind || packet.kind == PacketKind::kData) &&
      trigger_->packets_to_pass-- == 0) {
    trigger_.reset();
    victim_ = style_ == Style::kRivals || random_.chance(0.6) ? from : to;
  }
  return style_ != Style::kRivals || victim_ != from;
}

void AimedFaults::look(sim::Fabric& fabric) {
  if (trigger_ && fabric.now() >= trigger_->by) victim_ = random_.below(plan_.shape().hosts());
  if (!victim_) return;
  const HostId victim = *victim_;
  victim_.reset();
  trigger_.reset();
  last_strike_ = fabric.now();
  if (style_ == Style::kRivals) strike_at_rivals(fabric, victim);
  const bool is_grave = style_ == Style::kRivals || strike(fabric, victim);
  if (--faults_left_ > 0) aim(fabric.now(), is_grave || fabric.now() + plan_.timeout < quiet_at_);
}

Duration AimedFaults::draw_length(bool is_long) {
  return is_long ? plan_.timeout / 2 + up_to(random_, 4 * plan_.timeout)
                 : spread_up_to(random_, plan_.timeout / kShortOutagesPerTimeout);
}

// Returns whether a vote is likely to follow.
bool AimedFaults::strike(sim::Fabric& fabric, HostId victim) {
  enum Harm { kRank, kPower, kDaemon, kPause, kCables, kSplit, kPair };
  const Harm harm = kills_only_ranks() ? kRank
                                       : one_of(random_, {kRank, kRank, kPower, kDaemon, kDaemon,
                                                          kPause, kCables, kSplit, kPair});
  if (harm == kRank) {
    hooks_.kill_a_rank(victim);
    return true;
  }
  const Shape& shape = plan_.shape();
  const NodeId node = NodeId::host(victim);
  const bool is_long = harm == kPower || harm == kPair || random_.chance(0.45);
  const Duration length = draw_length(is_long);
  if (harm == kCables) {
    Fault fault{.kind = FaultKind::kBlackhole, .over = one_of(random_, {0, 0, 0, 600})};
    const int directions = between(random_, 1, 3);
    for (int plane = 0; plane < shape.planes; ++plane) {
      const Link cable = shape.link_from(node, plane);
      fault.links = {directions == 1 ? cable : cable.reversed()};
      if (directions == 3) fault.links.push_back(cable);
      inject(fabric, fault, victim, length);
    }
  } else if (harm == kSplit) {
    part({draw_side_with(victim, shape.hosts() / 2)}, fabric.now(), length);
  } else if (harm == kPair) {
    const int other = (victim + between(random_, 1, shape.hosts() - 1)) % shape.hosts();
    part({{victim}, static_cast<HostId>(other)}, fabric.now(), length);
  } else {
    const FaultKind kind = harm == kPause ? FaultKind::kPause : FaultKind::kKill;
    inject(fabric, {.kind = kind, .node = node, .application = harm == kPower}, victim, length);
    if (harm == kPower) {
      fabric.host(victim).at(fabric.now(), [this, victim] { hooks_.kill_all_ranks(victim); });
    }
  }
  return is_long;
}

// Those who have just voted may then restart or lose a rank.
void AimedFaults::strike_at_rivals(sim::Fabric& fabric, HostId proposer) {
  const int hosts = plan_.shape().hosts();
  const std::vector<Partition> earlier = std::exchange(partitions_, {});
  part({draw_side_with(proposer, earlier.empty() ? (hosts - 1) / 2 : 1)}, fabric.now(),
       4 * plan_.timeout);
  const double fate = random_.unit();
  for (HostId voter = 0; voter < hosts && !earlier.empty(); ++voter) {
    if (voter == proposer || earlier.front().side.contains(voter)) continue;
    if (fate < 0.5) {
      inject(fabric, {.kind = FaultKind::kKill, .node = NodeId::host(voter)}, voter,
             draw_length(/*is_long=*/false));
    } else if (fate < 0.7) {
      hooks_.kill_a_rank(voter);
    }
  }
}

std::set<HostId> AimedFaults::draw_side_with(HostId host, int most) {
  const int size = random_.chance(0.6) ? most : between(random_, 1, most);
  std::set<HostId> side{host};
  while (std::ssize(side) < size) side.insert(random_.below(plan_.shape().hosts()));
  return side;
}

void AimedFaults::part(Partition partition, Instant now, Duration length) {
  hooks_.trace(fmt::format("hosts {} lose {} for {:.3f} s", fmt::join(partition.side, ","),
                           partition.only_from ? host_name(*partition.only_from) : "the rest",
                           to_seconds(length)));
  for (const HostId host : partition.side) note_outage(host, now, length);
  if (partition.only_from) note_outage(*partition.only_from, now, length);
  partition.until = now + length;
  partitions_.push_back(std::move(partition));
}

void AimedFaults::inject(sim::Fabric& fabric, Fault fault, HostId victim, Duration length) {
  hooks_.trace(fmt::format("{} {}{} for {:.3f} s", name_of(fault.kind), fault.where(),
                           fault.over > 0 ? ", large packets," : "", to_seconds(length)));
  fault.until = length;
  if (fault.is_on_link()) {
    const int id = static_cast<int>(plan_.scenario.faults.size()) + injected_++;
    for (sim::SimulatedNode* node : fabric.nodes()) node->links().inject(id, fault, fabric.now());
  } else {
    fabric.host(victim).inject({&fault, 1}, fabric.now());
  }
  note_outage(victim, fabric.now(), length);
}

void AimedFaults::note_outage(HostId host, Instant now, Duration length) {
  quiet_at_ = std::max(quiet_at_, now + length);
  hooks_.note_outage(host, length > plan_.timeout / kShortOutagesPerTimeout, now + length);
}

}  // namespace weft::soak
