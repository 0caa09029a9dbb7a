// A CallAccount to bytes and back.

#include <algorithm>
#include <cmath>

#include "core/account/call_account.h"
#include "core/account/messages.pb.h"

namespace weft {
namespace {

using std::chrono::nanoseconds;
using Numbers = google::protobuf::RepeatedField<uint64_t>;

constexpr double kWholeInterval = 10'000;

// Far beyond any call, and yet sums of many such cannot overflow.
constexpr nanoseconds kLongestTime = 30 * 24h;

int64_t to_wire(Duration time) {
  return std::chrono::round<nanoseconds>(time).count();
}

Duration time_from_wire(int64_t time, nanoseconds least = 0s) {
  return std::clamp(nanoseconds(time), least, kLongestTime);
}

void write_counts(const PacketCounts& counts, Numbers& out) {
  for (const auto& [packets, bytes] : counts) {
    out.Add(packets);
    out.Add(bytes);
  }
}

PacketCounts read_counts(const Numbers& in) {
  PacketCounts counts{};
  for (int kind = 0; kind < std::min(kPacketKinds, in.size() / 2); ++kind) {
    counts[kind] = {in[2 * kind], in[2 * kind + 1]};
  }
  return counts;
}

void write_lists(const CallAccount& account, pb::CallAccount& out) {
  for (const auto& [name, ended, last_peer] : account.phases) {
    pb::CallAccount::Phase& phase = *out.add_phases();
    phase.set_name(name);
    phase.set_ended(to_wire(ended));
    phase.set_last_peer(last_peer);
  }
  for (const Times& times : account.intervals) {
    pb::CallAccount::Interval& interval = *out.add_intervals();
    for (const float seconds : times) {
      interval.add_shares(std::lround(kWholeInterval * seconds / to_seconds(account.interval)));
    }
  }
  for (const auto& [peer, activity, time] : account.waits) {
    pb::CallAccount::Wait& wait = *out.add_waits();
    wait.set_peer(peer);
    wait.set_activity(static_cast<uint32_t>(activity));
    wait.set_time(to_wire(time));
  }
  for (const auto& [link, condition, rate_in_percent, since] : account.bad_links) {
    pb::CallAccount::BadLink& bad = *out.add_bad_links();
    bad.set_link(link.bits());
    bad.set_condition(static_cast<uint32_t>(condition));
    bad.set_rate_in_percent(rate_in_percent);
    bad.set_since(to_wire(since));
  }
  for (const auto& [peer, lag] : account.clock_readings) {
    pb::CallAccount::ClockReading& reading = *out.add_clock_readings();
    reading.set_peer(peer);
    reading.set_lag(lag.count());
  }
}

// False if they name something that does not exist.
bool read_lists(const pb::CallAccount& in, CallAccount& account) {
  bool is_sound = true;
  const auto host = [&](uint32_t number) {
    is_sound &= number < NodeId::kMostHosts;
    return static_cast<HostId>(number);
  };
  account.host = host(in.host());
  for (const auto& phase : in.phases()) {
    account.phases.push_back(
        {phase.name(), time_from_wire(phase.ended()), host(phase.last_peer())});
  }
  for (const auto& interval : in.intervals()) {
    Times& times = account.intervals.emplace_back();
    for (int index = 0; index < std::min(kActivities, interval.shares_size()); ++index) {
      times[index] = static_cast<float>(interval.shares(index) / kWholeInterval *
                                        to_seconds(account.interval));
    }
  }
  for (const auto& wait : in.waits()) {
    is_sound &= wait.activity() < kActivities;
    account.waits.push_back(
        {host(wait.peer()), static_cast<Activity>(wait.activity()), time_from_wire(wait.time())});
  }
  for (const auto& bad : in.bad_links()) {
    is_sound &= bad.condition() <= static_cast<uint32_t>(Condition::kBlackholed);
    account.bad_links.push_back({Link::from_bits(bad.link()),
                                 static_cast<Condition>(bad.condition()),
                                 static_cast<int>(std::min(bad.rate_in_percent(), 100U)),
                                 time_from_wire(bad.since(), -kLongestTime)});
  }
  for (const auto& reading : in.clock_readings()) {
    account.clock_readings.push_back({host(reading.peer()), nanoseconds(reading.lag())});
  }
  return is_sound;
}

}  // namespace

std::string encode(const CallAccount& account) {
  pb::CallAccount out;
  out.set_host(account.host);
  out.set_group(account.group);
  out.set_sequence(account.sequence);
  out.set_description(account.description);
  out.set_hosts(account.hosts);
  out.set_began(account.began.time_since_epoch().count());
  out.set_gathering(to_wire(account.gathering));
  if (account.last_rank) out.set_last_rank(*account.last_rank);
  out.set_took(to_wire(account.took));
  out.set_is_running(account.is_running);
  out.set_error(account.error);
  out.set_limit_bytes(account.limit_bytes);
  out.set_limit(to_wire(account.limit));
  out.set_interval(to_wire(account.interval));
  out.set_plans(account.plans);
  write_counts(account.sent, *out.mutable_sent());
  write_counts(account.received, *out.mutable_received());
  out.set_repeated_packets(account.repeated_packets);
  if (account.rival_group) out.set_rival_group(*account.rival_group);
  out.set_receiving_for_others(to_wire(account.receiving_for_others));
  out.set_job(account.job);
  out.set_rival_job(account.rival_job);
  out.set_is_resumed(account.is_resumed);
  out.set_round_trip(to_wire(account.round_trip));
  write_lists(account, out);
  return out.SerializeAsString();
}

std::optional<CallAccount> decode_account(std::string_view bytes) {
  pb::CallAccount in;
  if (!in.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) || in.hosts() == 0 ||
      in.hosts() > NodeId::kMostHosts || in.began() < 0 ||
      in.intervals().size() > int{CallAccount::kMostIntervals}) {
    return std::nullopt;
  }
  CallAccount account{.group = in.group(),
                      .sequence = in.sequence(),
                      .job = in.job(),
                      .description = in.description(),
                      .hosts = static_cast<int>(in.hosts()),
                      .began = Date(nanoseconds(in.began())),
                      .gathering = time_from_wire(in.gathering()),
                      .took = time_from_wire(in.took()),
                      .is_running = in.is_running(),
                      .is_resumed = in.is_resumed(),
                      .error = in.error(),
                      .limit_bytes = in.limit_bytes(),
                      .limit = time_from_wire(in.limit()),
                      .round_trip = time_from_wire(in.round_trip()),
                      .interval = time_from_wire(in.interval(), 1ns),
                      .plans = static_cast<int>(in.plans()),
                      .sent = read_counts(in.sent()),
                      .received = read_counts(in.received()),
                      .repeated_packets = in.repeated_packets(),
                      .rival_job = in.rival_job(),
                      .receiving_for_others = time_from_wire(in.receiving_for_others())};
  if (in.has_last_rank()) account.last_rank = static_cast<int>(in.last_rank());
  if (in.has_rival_group()) account.rival_group = in.rival_group();
  return read_lists(in, account) ? std::optional(std::move(account)) : std::nullopt;
}

}  // namespace weft
