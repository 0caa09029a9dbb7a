#include "core/account/timeline.h"

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <set>

namespace weft {
namespace {

enum class Track : uint8_t { kPhases, kPorts, kProcessor };

// Less than this of an interval leaves the processor's track empty.
constexpr float kLeastProcessorShare = 0.25F;

class TraceWriter {
 public:
  using json = nlohmann::json;

  explicit TraceWriter(Duration zero) : zero_(zero) {}

  void begin_process(const std::string& name) {
    ++process_;
    events_.push_back(
        {{"ph", "M"}, {"name", "process_name"}, {"pid", process_}, {"args", {{"name", name}}}});
  }

  void begin_track(Track track) {
    constexpr const char* kNames[] = {"phases", "ports", "processor"};
    category_ = kNames[static_cast<int>(track)];
    // Perfetto takes a thread's number to be unique among all processes, as in Linux.
    thread_ = 100'000 * (1 + static_cast<int>(track)) + process_;
    events_.push_back({{"ph", "M"},
                       {"name", "thread_name"},
                       {"pid", process_},
                       {"tid", thread_},
                       {"args", {{"name", category_}}}});
  }

  // In whole microseconds: Perfetto drops a slice that rounding has made overlap the one before.
  void add_slice(std::string_view name, Duration from, Duration to, json details) {
    const int64_t start = (from - zero_) / 1us;
    const int64_t length = (to - zero_) / 1us - start;
    if (length <= 0) return;
    events_.push_back({{"ph", "X"},
                       {"name", name},
                       {"cat", category_},
                       {"pid", process_},
                       {"tid", thread_},
                       {"ts", start},
                       {"dur", length},
                       {"args", std::move(details)}});
  }

  json take() { return std::move(events_); }

 private:
  Duration zero_;
  int process_ = 0;
  int thread_ = 0;
  const char* category_ = "";
  json events_ = json::array();
};

void write_phases(const CallAccount& account, Duration start, TraceWriter& out) {
  out.begin_track(Track::kPhases);
  nlohmann::json entry = nlohmann::json::object();
  if (account.last_rank) entry["last_rank"] = *account.last_rank;
  out.add_slice("its ranks enter", start - account.gathering, start, std::move(entry));
  Duration reached{};
  for (const auto& [name, ended, last_peer] : account.phases) {
    const Duration from = std::exchange(reached, std::clamp(ended, reached, account.took));
    out.add_slice(name, start + from, start + reached,
                  {{"last_from", NodeId::host(last_peer).name()}});
  }
  const char* const rest = account.is_running      ? "unfinished"
                           : account.error.empty() ? "finishing"
                                                   : "failed";
  nlohmann::json end = nlohmann::json::object();
  if (!account.error.empty()) end["error"] = account.error;
  out.add_slice(rest, start + reached, start + account.took, std::move(end));
}

// An account has only the sum of each activity in an interval. So a slice is a run of intervals in
// which one activity took most, and its details are the percentages of all.
void write_activities(const CallAccount& account, Duration start, Track track, TraceWriter& out) {
  out.begin_track(track);
  std::vector<Activity> activities;
  for (int index = 0; index < kActivities; ++index) {
    const auto activity = static_cast<Activity>(index);
    if (is_of_the_ports(activity) == (track == Track::kPorts)) activities.push_back(activity);
  }
  const auto time_at = [&](size_t index) {
    return std::min(account.interval * static_cast<int64_t>(index), account.took);
  };
  const auto chief_at = [&](size_t index) {
    return std::ranges::max(activities, {},
                            [&](Activity each) { return account.intervals[index][each]; });
  };
  for (size_t first = 0, end = 0; first < account.intervals.size(); first = end) {
    const Activity chief = chief_at(first);
    Times times{};
    while (end < account.intervals.size() && chief_at(end) == chief) {
      times.add(account.intervals[end++]);
    }
    const double seconds = to_seconds(time_at(end) - time_at(first));
    const double least = track == Track::kPorts ? 0 : kLeastProcessorShare * seconds;
    if (seconds <= 0 || times[chief] <= least) continue;
    nlohmann::json percentages = nlohmann::json::object();
    for (const Activity each : activities) {
      const int64_t percent = std::lround(100 * times[each] / seconds);
      if (percent > 0) percentages[std::string(name_of(each))] = percent;
    }
    out.add_slice(describe(chief), start + time_at(first), start + time_at(end),
                  {{"activity", name_of(chief)}, {"percent", std::move(percentages)}});
  }
}

// Places in `accounts`.
std::set<size_t> hosts_to_show(const CallTable& table, std::span<const CallAccount> accounts,
                               size_t most) {
  std::set<size_t> shown;
  const auto show = [&](const auto& is_wanted) {
    const auto found = std::ranges::find_if(accounts, is_wanted, &CallAccount::host);
    if (found != accounts.end() && shown.size() < most) shown.insert(found - accounts.begin());
  };
  for (const Cause& cause : table.causes) {
    show([&](HostId host) { return NodeId::host(host).name() == cause.culprit; });
  }
  for (const CallTable::Phase& phase : table.phases) {
    show([&](HostId host) { return host == phase.last_host; });
  }
  const size_t others = most >= accounts.size() ? accounts.size() : most - shown.size();
  for (size_t turn = 0; turn < others; ++turn) shown.insert(turn * accounts.size() / others);
  return shown;
}

}  // namespace

nlohmann::json timeline_of(const CallTable& table, std::span<const CallAccount> accounts,
                           size_t most_hosts) {
  const std::set<size_t> shown = hosts_to_show(table, accounts, most_hosts);
  Duration zero = Duration::max();
  for (const size_t at : shown) zero = std::min(zero, table.starts[at] - accounts[at].gathering);
  TraceWriter out(zero);
  for (const size_t at : shown) {
    out.begin_process(NodeId::host(accounts[at].host).name());
    write_phases(accounts[at], table.starts[at], out);
    write_activities(accounts[at], table.starts[at], Track::kPorts, out);
    write_activities(accounts[at], table.starts[at], Track::kProcessor, out);
  }
  return {{"traceEvents", out.take()},
          {"displayTimeUnit", "ms"},
          {"otherData",
           {{"call", table.description}, {"hosts", table.hosts}, {"hosts_shown", shown.size()}}}};
}

}  // namespace weft
