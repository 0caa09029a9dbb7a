#include "core/node/freshness.h"

#include <algorithm>
#include <array>

#include "core/wire/bytes.h"

namespace weft {
namespace {

using std::chrono::ceil;

// If more wait, the oldest is dropped, as a network might have dropped it.
constexpr size_t kMostHeld = 256;

// Between challenges to a host that does not respond, in units of Timing::probe_return.
constexpr int kLongestPause = 4;

constexpr auto kAgeUnit = ceil<Date::duration>(Timestamp::kUnit);
constexpr auto kRounding = 2 * kAgeUnit;

uint64_t bits_of(Date date) {
  return static_cast<uint64_t>(date.time_since_epoch().count());
}

// The range reaches the year 2116, and is narrow enough that no sum of dates overflows.
Date date_from(uint64_t bits) {
  return Date(Date::duration(std::min(bits, uint64_t{1} << 62)));
}

Date date_in(const Packet& packet) {
  return date_from(packet.offset);
}

// An age has 32 bits, which are full after 69 s. So from 64 s on it goes round and round in their
// last sixteenth. It then says that the sender started at least that long ago, and still tells its
// runs apart, unless they began a whole number of laps apart to within the rounding.
constexpr int64_t kLap = int64_t{1} << 28;
constexpr int64_t kLastLap = 15 * kLap;

uint32_t age_bits(Duration age) {
  const int64_t units = age / Timestamp::kUnit;
  return static_cast<uint32_t>(std::min(units, kLastLap + units % kLap));
}

bool is_age_exact(const Packet& packet) {
  return packet.sent_at.bits < kLastLap;
}

// The date of its start is what tells one run of a daemon from another. If the age is not exact,
// this is late by a whole number of laps.
Date sender_started(const Packet& packet) {
  return date_in(packet) - int64_t{packet.sent_at.bits} * kAgeUnit;
}

bool sender_started_before(const Packet& packet, Date date) {
  return sender_started(packet) + kRounding < date;
}

bool sender_started_after(const Packet& packet, Date date) {
  return is_age_exact(packet) && sender_started(packet) - kRounding > date;
}

// `start` is sender_started() of another packet.
bool is_of_run(const Packet& packet, Date start) {
  const auto apart = std::chrono::abs(sender_started(packet) - start);
  return (apart + kRounding) % (kLap * kAgeUnit) <= 2 * kRounding;
}

}  // namespace

Freshness::Freshness(const Timing& timing, Calendar calendar, uint64_t seed, Instant now)
    : timing_(timing), calendar_(calendar), run_id_(seed), started_(now) {}

Date Freshness::date_of(const Packet& dated) {
  return date_in(dated);
}

void Freshness::stamp(Packet& packet, Instant now) const {
  packet.offset = bits_of(calendar_.date_of(now));
  packet.sent_at = {age_bits(now - started_)};
}

Freshness::Ruling Freshness::receive(const Packet& packet, Instant now) {
  if (packet.kind == PacketKind::kChallenge) return {.reply = respond(packet, now)};
  if (packet.kind == PacketKind::kResponse) return {.released = receive_response(packet, now)};
  if (admit(packet, now)) return {.is_fresh = true};
  ++stale_packets_;
  hold(packet);
  return {.reply = challenge(packet.source.index(), now)};
}

void Freshness::keep_dates_in(RecordTable& table) {
  table_ = &table;
  for (const auto& [row, record] : table.read<LatestDate>()) {
    table.erase(std::exchange(kept_dates_[record.host], {row, record.date, record.date}).row);
  }
}

bool Freshness::admit(const Packet& packet, Instant now) {
  if (!is_fresh(packet, now)) return false;
  if (table_ == nullptr) return true;
  const HostId host = packet.source.index();
  if (KeptDate& kept = kept_dates_[host]; date_in(packet) > kept.latest) {
    kept.latest = date_in(packet);
    table_->replace(kept.row, LatestDate{host, kept.latest});
  }
  return true;
}

bool Freshness::is_fresh(const Packet& packet, Instant now) {
  const HostId host = packet.source.index();
  const Date date = date_in(packet);
  // A clock may be set between two runs, so what a response has shown holds for its own run alone.
  if (const auto peer = peers_.find(host); peer != peers_.end() && peer->second.clock) {
    const Clock& clock = *peer->second.clock;
    return is_of_run(packet, clock.its_start) && date >= clock.our_start &&
           is_recent(date, now, clock.lead);
  }
  const auto kept = kept_dates_.find(host);
  if (kept != kept_dates_.end() && date <= kept->second.of_last_run) return false;
  Date& latest_start = latest_starts_[host];
  if (date < calendar_.date_of(started_) || !is_recent(date, now)) return false;
  if (sender_started_before(packet, latest_start)) return false;
  if (sender_started_after(packet, latest_start)) latest_start = sender_started(packet);
  return true;
}

bool Freshness::is_recent(Date date, Instant now, Date::duration clock_lead) const {
  const Date present = calendar_.date_of(now) + clock_lead;
  const auto lifetime = ceil<Date::duration>(timing_.packet_lifetime);
  return date >= present - lifetime && date <= present + lifetime;
}

void Freshness::hold(const Packet& packet) {
  if (held_.size() == kMostHeld) held_.pop_front();
  held_.push_back(packet.with_own_payload());
}

// There is no timer: a peer that has something to say repeats it, and so brings the next challenge.
std::optional<Freshness::Message> Freshness::challenge(HostId host, Instant now) {
  Peer& peer = peers_[host];
  if (now < peer.next_challenge_at) return std::nullopt;
  const bool is_repeat = peer.unanswered_challenges > 0;
  peer.unanswered_challenges = std::min(peer.unanswered_challenges + 1, kLongestPause);
  peer.next_challenge_at = now + peer.unanswered_challenges * timing_.probe_return;
  return Message{{.kind = PacketKind::kChallenge, .attempt = is_repeat, .stream_id = run_id_},
                 host,
                 is_repeat};
}

void Freshness::end_pauses() {
  for (auto& [host, peer] : peers_) peer.next_challenge_at = Instant::min();
}

// A challenge is answered whatever its date, since neither clock can yet be trusted.
std::optional<Freshness::Message> Freshness::respond(const Packet& challenge, Instant now) {
  const HostId host = challenge.source.index();
  const bool is_repeat = challenge.attempt > 0;
  if (is_repeat) {
    Instant& next_at = peers_[host].next_response_at;
    if (now < next_at) return std::nullopt;  // It is a copy that took another path.
    next_at = now + timing_.probe_return / 2;
  }
  std::array<std::byte, sizeof(uint64_t)> echo;
  ByteWriter(echo.data()).put(challenge.offset);
  return Message{{.kind = PacketKind::kResponse,
                  .length = echo.size(),
                  .stream_id = challenge.stream_id,
                  .payload = Payload::copy_of(echo)},
                 host,
                 is_repeat};
}

std::vector<Packet> Freshness::receive_response(const Packet& response, Instant now) {
  const HostId host = response.source.index();
  const Date asked_at = date_from(ByteReader(response.body()).get<uint64_t>());
  const auto found = peers_.find(host);
  if (response.stream_id != run_id_ || found == peers_.end() || !is_recent(asked_at, now) ||
      asked_at <= found->second.measured_at) {
    return {};
  }
  // The peer read its clock at some time between the challenge and now. The first end of that range
  // puts our start latest on its clock, so nothing that it sent before then can pass.
  const Date::duration greatest_lead = date_in(response) - asked_at;
  Peer& peer = found->second;
  peer.clock = {.lead = greatest_lead - (calendar_.date_of(now) - asked_at) / 2,
                .its_start = sender_started(response),
                .our_start = calendar_.date_of(started_) + greatest_lead};
  peer.measured_at = asked_at;
  peer.unanswered_challenges = 0;

  std::vector<Packet> released;
  std::erase_if(held_, [&](const Packet& packet) {
    if (packet.source != response.source) return false;
    if (admit(packet, now)) released.push_back(packet);
    return true;
  });
  return released;
}

}  // namespace weft
