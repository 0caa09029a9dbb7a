#include "core/account/call_meter.h"

#include <algorithm>
#include <cstring>
#include <utility>

namespace weft {
namespace {

// More than an account lists, since each peer's total starts again if it is ever pushed out.
constexpr size_t kMostWaitsTracked = 8;

constexpr size_t place_of(Activity activity) {
  return static_cast<size_t>(activity);
}

void add_wait(std::vector<CallAccount::Wait>& waits, const CallAccount::Wait& wait) {
  const auto same = std::ranges::find_if(waits, [&](const CallAccount::Wait& each) {
    return each.peer == wait.peer && each.activity == wait.activity;
  });
  if (same != waits.end()) {
    same->time += wait.time;
  } else if (waits.size() < kMostWaitsTracked) {
    waits.push_back(wait);
  } else if (auto& least = *std::ranges::min_element(waits, {}, &CallAccount::Wait::time);
             least.time < wait.time) {
    least = wait;
  }
}

// Ports are known to have had data, and how many bytes they sent. So that time is shared out among
// the bytes, and what is left of it was lost in the host. A driver may also hand over bytes ahead
// of the link, and the waits then shrink to the time that the link had free.
void share_out_ports(Times& times, float length, float part_of_own_group) {
  using enum Activity;
  const float all_data = times[kOtherJobs];
  const float own = times[kSending] = std::min(times[kSending], length);
  float spare = std::max(times[kHost] - own, 0.0F);
  const auto take = [&](float wanted) {
    const float taken = std::clamp(wanted, 0.0F, spare);
    spare -= taken;
    return taken;
  };
  const float others = take(all_data - own);
  times[kControl] = take(times[kControl]);
  times[kOtherCalls] += others * part_of_own_group;
  times[kOtherJobs] = others * (1 - part_of_own_group);
  times[kHost] = spare;

  float rest = 0;
  for (size_t index = place_of(kOtherCalls); index < place_of(kComputing); ++index) {
    rest += times[index];
  }
  const float scale = rest > 0 ? (length - own) / rest : 0;
  for (size_t index = place_of(kOtherCalls); index < kActivities; ++index) {
    times[index] = index < place_of(kComputing) ? times[index] * scale
                                                : std::clamp(times[index], 0.0F, length);
  }
}

}  // namespace

void CallMeter::begin(Instant now, Activity at_first, Duration first_interval, int ports,
                      Rate rate) {
  began_ = latest_ = now;
  interval_ = first_interval;
  interval_ends_at_ = now + interval_;
  intervals_.assign(1, {});
  port_count_ = ports;
  std::fill_n(ports_.begin(), ports, PortState{.activity = at_first, .since = now});
  rate_ = rate;
  phases_.clear();
  waits_.clear();
  groups_.clear();
  lane_ = nullptr;
  has_processor_ = false;
  unread_bytes_ = own_bytes_ = repeated_packets_ = 0;
  sent_ = received_ = {};
}

void CallMeter::attach(const LaneMeter& lane, Instant now) {
  if (lane_ != nullptr) return;
  if (now >= interval_ends_at_) close_intervals(now);
  lane_ = &lane;
  latest_ = std::max(latest_, now);
  reading_ = {latest_, lane.sent[PacketKind::kData].bytes, lane.bytes_sent,
              lane.processor.value_or(ProcessorTimes())};
  repeated_packets_ -= lane.repeated_packets;
  sent_ -= lane.sent;
  received_ -= lane.received;
  groups_before_ = lane.groups;
}

void CallMeter::detach() {
  if (lane_ == nullptr) return;
  read_lane(latest_);
  repeated_packets_ += lane_->repeated_packets;
  sent_ += lane_->sent;
  received_ += lane_->received;
  for (size_t index = 0; index < groups_before_.size(); ++index) {
    LaneMeter::Group group = lane_->groups[index];
    const LaneMeter::Group& before = groups_before_[index];
    if (group.id == before.id && group.sent >= before.sent && group.received >= before.received) {
      group.sent -= before.sent;
      group.received -= before.received;
    }
    if (group.sent + group.received == 0) continue;
    const auto same = std::ranges::find(groups_, group.id, &LaneMeter::Group::id);
    if (same != groups_.end()) {
      same->sent += group.sent;
      same->received += group.received;
    } else if (groups_.size() < 2 * groups_before_.size()) {
      groups_.push_back(group);
    }
  }
  lane_ = nullptr;
}

CallMeter::Phase* CallMeter::find_phase(const char* name) {
  const auto found = std::ranges::find_if(phases_, [name](const Phase& phase) {
    return phase.name == name || std::strcmp(phase.name, name) == 0;
  });
  if (found != phases_.end()) return &*found;
  return phases_.size() < CallAccount::kMostPhases ? &phases_.emplace_back(Phase{name}) : nullptr;
}

void CallMeter::forget_streams() {
  std::erase_if(phases_, [](const Phase& phase) { return phase.streams_left > 0; });
}

void CallMeter::expect_stream(const char* phase) {
  if (Phase* found = find_phase(phase)) ++found->streams_left;
}

void CallMeter::note_stream_ended(const char* phase, HostId peer, Instant now) {
  if (now >= interval_ends_at_) close_intervals(now);
  latest_ = std::max(latest_, now);
  Phase* const found = find_phase(phase);
  if (found == nullptr) return;
  --found->streams_left;
  // That a stream which grows has ended is known only later.
  if (now >= found->ended) *found = {phase, found->streams_left, peer, now};
}

// The port's time up to the start of the present interval has been counted.
void CallMeter::change(PortState& port, Activity activity, HostId peer, Instant now) {
  latest_ = std::max(latest_, now);
  const Duration time = latest_ - port.since;
  intervals_.back()[place_of(port.activity)] += time;
  if (port.peer != kNobody && time > 0s) add_wait(waits_, {port.peer, port.activity, time});
  port = {activity, peer, latest_};
}

void CallMeter::double_intervals() {
  const size_t count = intervals_.size();
  for (size_t index = 0; index < count; ++index) {
    const Tally tally = std::exchange(intervals_[index], {});
    for (size_t each = 0; each < kActivities; ++each) intervals_[index / 2][each] += tally[each];
  }
  intervals_.resize((count + 1) / 2);
  interval_ *= 2;
}

void CallMeter::close_intervals(Instant now) {
  latest_ = std::max(latest_, now);
  while (latest_ - began_ >= interval_ * int{CallAccount::kMostIntervals}) double_intervals();
  intervals_.resize((latest_ - began_) / interval_ + 1);
  interval_ends_at_ = began_ + interval_ * std::ssize(intervals_);
  for (PortState& port : std::span(ports_).first(port_count_)) {
    const Duration time = latest_ - port.since;
    spread(port.activity, time, port.since, latest_);
    if (port.peer != kNobody) add_wait(waits_, {port.peer, port.activity, time});
    port.since = latest_;
  }
  if (lane_ != nullptr) read_lane(latest_);
}

// Evenly, over intervals that exist.
void CallMeter::spread(Activity activity, Duration amount, Instant from, Instant to) {
  if (amount == 0s) return;
  if (intervals_.size() == 1) {
    intervals_.front()[place_of(activity)] += amount;
    return;
  }
  auto index = static_cast<size_t>((from - began_) / interval_);
  for (Instant end = began_ + interval_ * (index + 1); end < to; end += interval_) {
    const Duration part = scaled(amount, ratio(end - from, to - from));
    intervals_[index++][place_of(activity)] += part;
    amount -= part;
    from = end;
  }
  intervals_[index][place_of(activity)] += amount;
}

void CallMeter::read_lane(Instant now) {
  const Reading next{now, lane_->sent[PacketKind::kData].bytes, lane_->bytes_sent,
                     lane_->processor.value_or(ProcessorTimes())};
  const Reading last = std::exchange(reading_, next);
  const auto add = [&](Activity activity, Duration amount) {
    spread(activity, amount, last.at, now);
  };
  const auto time_for = [&](uint64_t bytes) { return rate_.time_for(static_cast<int64_t>(bytes)); };
  const uint64_t data_bytes = next.data_bytes - last.data_bytes;
  own_bytes_ += unread_bytes_;
  add(Activity::kSending, time_for(std::exchange(unread_bytes_, 0)));
  add(Activity::kOtherJobs, time_for(data_bytes));
  add(Activity::kControl, time_for(next.all_bytes - last.all_bytes - data_bytes));
  if (!lane_->processor) return;
  has_processor_ = true;
  add(Activity::kComputing, next.processor.computing - last.processor.computing);
  add(Activity::kCore, next.processor.without_core - last.processor.without_core);
  add(Activity::kPaused, next.processor.paused - last.processor.paused);
  add(Activity::kStolen, next.processor.stolen - last.processor.stolen);
  add(Activity::kDisk, next.processor.on_disk - last.processor.on_disk);
}

void CallMeter::finish(Instant end) {
  close_intervals(end);
  detach();
}

// Returns which part of the data that was sent for other calls was their own group's.
float CallMeter::sum_up_groups(std::span<CallMeter> meters, CallAccount& account) {
  int64_t for_own_group = 0;
  uint64_t sent_for_others = 0;
  uint64_t received_for_others = 0;
  uint64_t most = 0;
  for (const CallMeter& meter : meters) {
    for_own_group -= static_cast<int64_t>(meter.own_bytes_);
    for (const LaneMeter::Group& group : meter.groups_) {
      if (group.id == account.group) {
        for_own_group += static_cast<int64_t>(group.sent);
        continue;
      }
      sent_for_others += group.sent;
      received_for_others += group.received;
      if (group.sent + group.received <= most) continue;
      most = group.sent + group.received;
      account.rival_group = group.id;
    }
  }
  account.receiving_for_others =
      meters.front().rate_.time_for(static_cast<int64_t>(received_for_others));
  const auto own = static_cast<float>(std::max<int64_t>(for_own_group, 0));
  return sent_for_others == 0 ? 1 : own / (own + static_cast<float>(sent_for_others));
}

void CallMeter::sum_up_times(std::span<CallMeter> meters, CallAccount& account) {
  const float part_of_own_group = sum_up_groups(meters, account);
  account.interval = std::ranges::max_element(meters, {}, &CallMeter::interval_)->interval_;
  const auto count =
      static_cast<size_t>((account.took + account.interval - Duration(1)) / account.interval);
  account.intervals.assign(std::min(count, CallAccount::kMostIntervals), {});
  if (account.intervals.empty()) return;
  const Duration interval =
      std::exchange(account.interval, std::min(account.interval, account.took));

  using enum Activity;
  const auto ports = static_cast<double>(std::ssize(meters) * meters.front().port_count_);
  const auto threads = std::ranges::count_if(meters, &CallMeter::has_processor_);
  const auto seconds_per_tick = static_cast<float>(to_seconds(Duration(1)));
  Times weights;
  weights.fill(seconds_per_tick / static_cast<float>(ports));
  weights[kSending] = weights[kOtherJobs] = weights[kControl] = seconds_per_tick;
  std::fill(weights.begin() + place_of(kComputing), weights.end(),
            seconds_per_tick / static_cast<float>(std::max<int64_t>(threads, 1)));
  for (CallMeter& meter : meters) {
    while (meter.interval_ < interval) meter.double_intervals();
    for (size_t index = 0; index < meter.intervals_.size(); ++index) {
      Times& times = account.intervals[std::min(index, account.intervals.size() - 1)];
      for (size_t each = 0; each < kActivities; ++each) {
        times[each] += weights[each] * static_cast<float>(meter.intervals_[index][each].count());
      }
    }
  }
  Duration left = account.took;
  for (Times& times : account.intervals) {
    const auto length = static_cast<float>(to_seconds(std::min(left, account.interval)));
    share_out_ports(times, length, part_of_own_group);
    left -= account.interval;
  }
}

void CallMeter::sum_up_phases(std::span<CallMeter> meters, CallAccount& account) {
  CallMeter& first = meters.front();
  for (const CallMeter& meter : meters.subspan(1)) {
    for (const Phase& phase : meter.phases_) {
      Phase* all = first.find_phase(phase.name);
      if (all == nullptr) continue;
      const int streams_left = all->streams_left + phase.streams_left;
      if (phase.ended > all->ended) *all = phase;
      all->streams_left = streams_left;
    }
  }
  first.forget_streams();
  std::ranges::sort(first.phases_, {}, &Phase::ended);
  account.phases.resize(first.phases_.size());
  for (size_t index = 0; index < first.phases_.size(); ++index) {
    const Phase& phase = first.phases_[index];
    account.phases[index].name = phase.name;
    account.phases[index].ended = std::min(phase.ended - first.began_, account.took);
    account.phases[index].last_peer = phase.last_peer;
  }
}

void sum_up(std::span<CallMeter> meters, CallAccount& account) {
  for (CallMeter& meter : meters) {
    meter.finish(meter.began_ + account.took);
    account.repeated_packets += meter.repeated_packets_;
    account.sent += meter.sent_;
    account.received += meter.received_;
    for (CallAccount::Wait wait : meter.waits_) {
      wait.time /= std::ssize(meters) * meter.port_count_;
      if (wait.peer != account.host && wait.time > 0s) add_wait(account.waits, wait);
    }
  }
  std::ranges::sort(account.waits, std::greater(), &CallAccount::Wait::time);
  account.waits.resize(std::min(account.waits.size(), CallAccount::kMostPeers));
  CallMeter::sum_up_times(meters, account);
  CallMeter::sum_up_phases(meters, account);
}

}  // namespace weft
