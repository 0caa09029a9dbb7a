#include "core/control/call_reports.h"

#include <algorithm>
#include <set>
#include <span>

#include "core/control/call_key.h"

namespace weft {
namespace {

using Finished = pb::Telemetry::Finished;

constexpr size_t kLatestCallsReported = 8;
constexpr size_t kSlowCallsReported = 4;
constexpr size_t kMostJobsNamed = 8;

// How long the link needed for the payload that the call's job moved while it ran.
double link_seconds_of(const CallAccount& call) {
  if (call.limit_bytes == 0) return 0;
  const double seconds_per_byte = to_seconds(call.limit) / static_cast<double>(call.limit_bytes);
  const bool has_rival = call.job.empty() || call.rival_job != call.job;
  const auto of_job = [&](const PacketCount& data, double rivals_seconds, uint64_t repeats) {
    if (data.packets == 0) return 0.0;
    const auto [packets, bytes] = std::pair<double, double>(data.packets, data.bytes);
    const double new_payload = (1 - packets * (kHeaderBytes + kEthernetBytes) / bytes) *
                               (1 - static_cast<double>(repeats) / packets);
    return (bytes * seconds_per_byte - (has_rival ? rivals_seconds : 0)) * new_payload;
  };
  return std::max(
      of_job(call.sent[PacketKind::kData], call.times_until()[Activity::kOtherJobs],
             call.repeated_packets),
      of_job(call.received[PacketKind::kData], to_seconds(call.receiving_for_others), 0));
}

// Without its texts.
Finished summary_of(const CallAccount& call, Date today) {
  Finished out;
  CallKey{call.group, call.sequence}.write_to(out);
  out.set_seconds(static_cast<float>(to_seconds(call.took)));
  const std::chrono::duration<double> since_entry = today - call.began;
  out.set_age_seconds(static_cast<float>(since_entry.count() - to_seconds(call.took)));
  out.set_late_seconds(static_cast<float>(to_seconds(call.lateness)));
  out.set_hosts(call.hosts);
  out.set_link_seconds(static_cast<float>(link_seconds_of(call)));
  // Latency, not the link's rate, sets the time of a small call. It has no ideal, since the ratio
  // to one would be in the thousands on a sound fabric.
  if (call.limit >= call.round_trip) {
    out.set_ideal_seconds(static_cast<float>(to_seconds(call.limit)));
  }
  return out;
}

struct KeptCall {
  const CallAccount* account = nullptr;
  Finished summary;
};

// The latest last.
std::vector<KeptCall> kept_calls(const Ledger& ledger, Instant now) {
  std::vector<KeptCall> calls;
  ledger.for_each([&](const CallAccount& call) {
    calls.push_back({&call, summary_of(call, ledger.date_of(now))});
  });
  return calls;
}

template <typename Predicate>
std::vector<KeptCall*> slowest_among(std::span<KeptCall> calls, size_t count, Predicate counts) {
  std::vector<KeptCall*> slowest;
  for (KeptCall& call : calls) {
    if (counts(call)) slowest.push_back(&call);
  }
  std::ranges::stable_sort(slowest, std::greater(),
                           [](const KeptCall* call) { return delay_of(call->summary); });
  slowest.resize(std::min(slowest.size(), count));
  return slowest;
}

}  // namespace

double delay_of(const Finished& call) {
  return sound_seconds(call.late_seconds() + call.seconds() -
                       std::max(call.ideal_seconds(), call.link_seconds()));
}

void report_finished_calls(const Ledger& ledger, pb::Telemetry& telemetry, Instant now) {
  telemetry.mutable_transport()->set_operations_succeeded(ledger.calls_ended() -
                                                          ledger.calls_failed());
  telemetry.mutable_transport()->set_operations_failed(ledger.calls_failed());

  std::vector<KeptCall> calls = kept_calls(ledger, now);
  const double unreported_for = telemetry.uptime_seconds() - telemetry.scope().uptime_seen();
  const auto is_slow_news = [&](const KeptCall& call) {
    return call.summary.age_seconds() <= unreported_for &&
           is_notable_delay(delay_of(call.summary), call.summary.seconds());
  };
  for (KeptCall* call : slowest_among(calls, kSlowCallsReported, is_slow_news)) {
    call->summary.set_is_among_slowest(true);
  }
  size_t left = calls.size();
  for (auto& [account, summary] : calls) {
    summary.set_is_extra(left-- > kLatestCallsReported);
    if (summary.is_extra() && !summary.is_among_slowest()) continue;
    summary.set_job(account->job);
    summary.set_description(account->description);
    summary.set_error(account->error);
    *telemetry.add_finished() = std::move(summary);
  }
}

void list_slowest_calls(const Ledger& ledger, const pb::CallQuery& query, pb::CallReport& report,
                        Instant now) {
  if (query.slowest() == 0) return;
  std::vector<KeptCall> calls = kept_calls(ledger, now);
  const auto is_of_job = [&](const KeptCall& call) {
    return query.job().empty() || call.account->job == query.job();
  };
  const size_t count = std::min<size_t>(query.slowest(), kMostCallsAsked);
  for (KeptCall* call : slowest_among(calls, count, is_of_job)) {
    *report.add_slowest() = std::move(call->summary);
  }
  if (report.slowest_size() > 0) return;
  std::set<std::string> jobs;
  for (const KeptCall& call : calls) {
    if (!call.account->job.empty() && jobs.size() < kMostJobsNamed) jobs.insert(call.account->job);
  }
  for (const std::string& job : jobs) report.add_other_jobs(job);
}

}  // namespace weft
