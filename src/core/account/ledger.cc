#include "core/account/ledger.h"

#include <algorithm>
#include <utility>

#include "core/base/prefetcher.h"

namespace weft {
namespace {

constexpr size_t kLongestError = 240;

// Each interval costs a few hundred cycles, which a small call would not repay. So that has only
// one, unless it is held up.
constexpr Duration kLeastLimitForIntervals = 200us;
constexpr Duration kIntervalOfSmallCall = 10ms;

// Clocks drift apart by up to a ten thousandth.
constexpr Duration kOldestReading = 1s;

Duration beyond_limit(const CallAccount& account) {
  return account.lateness + account.took - account.limit;
}

Date expiry_of(const CallAccount& account) {
  return account.began + std::chrono::floor<Date::duration>(account.took + Ledger::kSlowestKeptFor);
}

}  // namespace

Ledger::Ledger(const Settings& settings, HostId self, Calendar calendar)
    : shape_(settings.shape),
      self_(self),
      rate_(settings.link_rate * settings.shape.planes),
      round_trip_(settings.base_round_trip()),
      calendar_(calendar) {}

std::span<CallMeter> Ledger::begin(const Call& call, const LaneMeter& first_lane, Instant now) {
  const std::pair key(call.group, call.sequence);
  auto found = running_.lower_bound(key);
  if (found != running_.end() && found->first == key) {
    ++found->second.account->plans;
    std::erase(between_plans_, key);
  } else {
    if (spare_) spare_.key() = key;
    found = spare_ ? running_.insert(found, std::exchange(spare_, {}))
                   : running_.try_emplace(found, key);
    open(found->second, call);
    if (running_.size() > kMostMetered) found->second.meters.clear();
  }
  Running& running = found->second;
  std::vector<CallMeter>& meters = running.meters;
  const bool is_new = running.account->plans == 1;
  if (is_new ? running_.size() > kMostMetered : meters.empty()) return {};

  const size_t begun = is_new ? 0 : meters.size();
  meters.resize(std::max<size_t>(begun, call.lanes));
  const Duration limit = running.account->limit;
  const Duration interval = limit < kLeastLimitForIntervals ? kIntervalOfSmallCall : limit / 8;
  // Until it starts it is queued behind other calls, if there are any, and else being planned.
  const bool is_queued = running_.size() > 1 || last_end_ > running.began;
  for (CallMeter& meter : std::span(meters).subspan(begun)) {
    meter.begin(running.began, is_queued ? Activity::kOtherCalls : Activity::kHost, interval,
                shape_.planes, rate_);
  }
  // The oldest account is looked at when this call ends, and then serves the next.
  if (latest_.size() == kLatestKept) {
    fetch_ahead(latest_[calls_ended_ % kLatestKept].get(), sizeof(CallAccount));
  }
  meters.front().attach(first_lane, now);
  return meters;
}

void Ledger::note_between_plans(uint64_t group, uint64_t sequence) {
  between_plans_.emplace_back(group, sequence);
  if (between_plans_.size() <= kMostMetered) return;
  running_.erase(between_plans_.front());
  between_plans_.erase(between_plans_.begin());
}

// Field by field, so that the strings and lists of an earlier call keep their memory.
void Ledger::open(Running& running, const Call& call) const {
  running.began = call.last_entered;
  if (running.account == nullptr) running.account = std::make_unique<CallAccount>();
  CallAccount& account = *running.account;
  account.host = self_;
  account.group = call.group;
  account.sequence = call.sequence;
  account.job = call.job;
  account.description = call.description;
  account.hosts = call.hosts;
  account.began = calendar_.date_of(call.last_entered);
  account.gathering = call.last_entered - call.first_entered;
  account.lateness = call.last_entered - std::min(call.awaited_since, call.last_entered);
  account.last_rank = call.last_rank;
  account.is_resumed = call.is_resumed;
  account.error.clear();
  account.limit_bytes = call.limit_bytes;
  account.limit = rate_.time_for(static_cast<int64_t>(call.limit_bytes));
  account.round_trip = round_trip_;
  account.interval = kIntervalOfSmallCall;
  account.intervals.clear();
  account.waits.clear();
  account.plans = 1;
  account.repeated_packets = 0;
  account.sent = account.received = {};
  account.rival_group.reset();
  account.rival_job.clear();
  account.receiving_for_others = 0s;
  account.bad_links.clear();
  account.clock_readings.clear();
}

void Ledger::close(Running& running, Instant now) const {
  CallAccount& account = *running.account;
  account.took = std::max(now - running.began, Duration());
  if (running.meters.empty()) {
    account.phases.clear();
  } else {
    sum_up(running.meters, account);
  }
  if (account.rival_group) account.rival_job = job_of(*account.rival_group);
  for (const auto& [reading, at] : readings_) {
    if (at > running.began - kOldestReading) account.clock_readings.push_back(reading);
  }
}

CallAccount* Ledger::end(uint64_t group, uint64_t sequence, std::string_view error, Instant now) {
  RunningCalls::node_type node = running_.extract({group, sequence});
  if (!node) return nullptr;
  std::erase(between_plans_, node.key());
  Running& running = node.mapped();
  close(running, now);
  running.account->error = error.substr(0, kLongestError);
  calls_failed_ += error.empty() ? 0 : 1;
  last_end_ = now;

  const size_t place = calls_ended_++ % kLatestKept;
  if (place == latest_.size()) {
    latest_.emplace_back();
  } else {
    keep_if_slow(*latest_[place], now);
  }
  std::swap(latest_[place], running.account);
  spare_ = std::move(node);
  return latest_[place].get();
}

void Ledger::keep_if_slow(CallAccount& account, Instant now) {
  const Date today = calendar_.date_of(now);
  const bool has_expired = first_slow_to_expire_ < today;
  if (slowest_.size() < kSlowestKept) {
    slowest_.push_back(std::move(account));
  } else if (has_expired || beyond_limit(account) > least_slow_) {
    std::swap(account, has_expired ? *std::ranges::min_element(slowest_, {}, expiry_of)
                                   : *std::ranges::min_element(slowest_, {}, beyond_limit));
  } else {
    return;
  }
  least_slow_ = beyond_limit(*std::ranges::min_element(slowest_, {}, beyond_limit));
  first_slow_to_expire_ = expiry_of(*std::ranges::min_element(slowest_, {}, expiry_of));
}

void Ledger::note_dated_packet(HostId peer, Date sent, Instant arrived) {
  const bool is_near = shape_.rack_of(peer) == shape_.rack_of(self_);
  Reading& kept = readings_[is_near ? peer % 2 : 2 + shape_.rack_of(peer) % 2];
  const Date::duration lag = calendar_.date_of(arrived) - sent;
  if (kept.at <= last_end_ || lag < kept.reading.lag) kept = {{peer, lag}, arrived};
}

std::string_view Ledger::job_of(uint64_t group) const {
  const auto running = running_.lower_bound({group, 0});
  if (running != running_.end() && running->first.first == group) {
    return running->second.account->job;
  }
  for (size_t age = 1; age <= latest_.size(); ++age) {
    const CallAccount& account = *latest_[(calls_ended_ - age) % kLatestKept];
    if (account.group == group) return account.job;
  }
  return {};
}

const CallAccount* Ledger::find(uint64_t group, uint64_t sequence) const {
  const CallAccount* found = nullptr;
  for_each([&](const CallAccount& account) {
    if (account.group == group && account.sequence == sequence) found = &account;
  });
  return found;
}

std::optional<CallAccount> Ledger::find_running(uint64_t group, uint64_t sequence,
                                                Instant now) const {
  const auto found = running_.find({group, sequence});
  if (found == running_.end()) return std::nullopt;
  const Running& running = found->second;
  Running copy{std::make_unique<CallAccount>(*running.account), running.began};
  if (!running.meters.empty()) copy.meters.push_back(running.meters.front());
  close(copy, now);
  copy.account->is_running = true;
  return std::move(*copy.account);
}

void Ledger::for_each(const std::function<void(const CallAccount&)>& visit) const {
  for (const CallAccount& account : slowest_) visit(account);
  for (size_t age = latest_.size(); age > 0; --age) {
    visit(*latest_[(calls_ended_ - age) % kLatestKept]);
  }
}

}  // namespace weft
