#include "core/account/table.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "core/account/causes.h"
#include "core/account/clock_errors.h"
#include "core/account/quantile.h"
#include "core/base/check.h"
#include "core/base/rounded.h"

namespace weft {
namespace {

using HostTimes = std::vector<std::pair<Duration, HostId>>;

// Only a clock that no reading links to the others can be further out.
constexpr std::chrono::nanoseconds kFurthestStart = 30 * 24h;

CallTable::Phase phase_of(std::string name, const HostTimes& ends) {
  const auto [last, last_host] = std::ranges::max(ends);
  return {
      std::move(name), {quantile_of(ends, 50).first, quantile_of(ends, 90).first, last}, last_host};
}

void align(std::span<const CallAccount> accounts, CallTable& table) {
  const std::vector<std::chrono::nanoseconds> errors = find_clock_errors(accounts);
  std::vector<Date> starts;
  std::vector<Date> first_entries;
  for (size_t index = 0; index < accounts.size(); ++index) {
    starts.push_back(accounts[index].began - errors[index]);
    first_entries.push_back(starts.back() -
                            std::chrono::floor<Date::duration>(accounts[index].gathering));
  }
  table.origin = quantile_of(first_entries, 50);
  for (const Date start : starts) {
    table.starts.emplace_back(std::clamp(start - table.origin, -kFurthestStart, kFurthestStart));
  }
}

void add_phases(std::span<const CallAccount> accounts, CallTable& table) {
  HostTimes entries;
  HostTimes ends;
  std::map<std::string, HostTimes> by_phase;
  for (size_t index = 0; index < accounts.size(); ++index) {
    const CallAccount& account = accounts[index];
    const Duration start = table.starts[index];
    entries.emplace_back(start, account.host);
    ends.emplace_back(start + account.took, account.host);
    for (const CallAccount::Phase& phase : account.phases) {
      by_phase[phase.name].emplace_back(start + phase.ended, account.host);
    }
  }
  for (const auto& [name, times] : by_phase) table.phases.push_back(phase_of(name, times));
  std::ranges::stable_sort(table.phases, {}, [](const auto& phase) { return phase.ended.half; });
  table.phases.insert(table.phases.begin(), phase_of("entered", entries));
  table.phases.push_back(phase_of("finished", ends));
  table.took = table.phases.back().ended.last;
}

void add_shares(std::span<const CallAccount> accounts, CallTable& table) {
  Times sum{};
  for (size_t index = 0; index < accounts.size(); ++index) {
    sum.add(accounts[index].times_until(table.phases.back().ended.most - table.starts[index]));
  }
  float whole = 0;
  for (int index = 0; is_of_the_ports(static_cast<Activity>(index)); ++index) whole += sum[index];
  if (whole > 0) table.shares.add(sum, 1 / whole);
}

void add_limit(std::span<const CallAccount> accounts, CallTable& table) {
  const CallAccount& busiest = *std::ranges::max_element(accounts, {}, &CallAccount::limit);
  table.round_trip = busiest.round_trip;
  if (busiest.limit < busiest.round_trip / 2 && table.hosts > 1) {
    table.limit = busiest.round_trip / 2;
    table.limit_basis = "one trip across the fabric";
  } else {
    table.limit = busiest.limit;
    table.limit_basis = fmt::format("{} one way on the busiest host's ports, at their full rate",
                                    rounded_bytes(static_cast<double>(busiest.limit_bytes)));
  }
}

// In the order of the call that has most.
std::vector<CallTable::Phase> median_phases(std::span<const CallTable> calls) {
  const auto count = [](const CallTable& call) { return call.phases.size(); };
  std::vector<CallTable::Phase> phases = std::ranges::max_element(calls, {}, count)->phases;
  for (CallTable::Phase& phase : phases) {
    std::vector<Quantiles> ends;
    std::map<HostId, int> times_last;
    for (const CallTable& call : calls) {
      const auto same = std::ranges::find(call.phases, phase.name, &CallTable::Phase::name);
      if (same == call.phases.end()) continue;
      ends.push_back(same->ended);
      ++times_last[same->last_host];
    }
    phase.ended = {quantile_of(ends, 50, &Quantiles::half), quantile_of(ends, 50, &Quantiles::most),
                   quantile_of(ends, 50, &Quantiles::last)};
    phase.last_host =
        std::ranges::max_element(times_last, {}, &std::pair<const HostId, int>::second)->first;
  }
  return phases;
}

// Of each call only the weightiest counts. The culprit of a kind may change from call to call.
std::vector<Cause> commonest_causes(std::span<const CallTable> calls) {
  std::map<Cause::Kind, std::vector<const Cause*>> by_kind;
  for (const CallTable& call : calls) {
    if (!call.causes.empty()) by_kind[call.causes.front().kind].push_back(&call.causes.front());
  }
  std::vector<Cause> causes;
  for (const auto& [kind, all] : by_kind) {
    std::map<std::string, int> times_named;
    for (const Cause* cause : all) ++times_named[cause->culprit];
    Cause commonest = **std::ranges::max_element(
        all, {}, [&](const Cause* cause) { return times_named[cause->culprit]; });
    commonest.calls = static_cast<int>(all.size());
    const int alike = times_named[commonest.culprit];
    commonest.text =
        fmt::format("in {} of {} calls{}, such as: {}", all.size(), calls.size(),
                    alike < commonest.calls ? fmt::format(" ({} with this culprit)", alike) : "",
                    commonest.text);
    causes.push_back(std::move(commonest));
  }
  std::ranges::stable_sort(causes, std::greater(), &Cause::calls);
  return causes;
}

}  // namespace

CallTable join(std::span<const CallAccount> accounts, const Shape& shape) {
  WEFT_CHECK(!accounts.empty());
  const CallAccount& first = accounts.front();
  CallTable table{.group = first.group,
                  .sequence = first.sequence,
                  .description = first.description,
                  .hosts = first.hosts,
                  .hosts_heard = static_cast<int>(accounts.size())};
  for (const CallAccount& account : accounts) {
    if (table.job.empty()) table.job = account.job;
    if (table.error.empty()) table.error = account.error;
    table.longest_stay = std::max(table.longest_stay, account.gathering + account.took);
    table.is_running |= account.is_running;
    table.plans = std::max(table.plans, account.plans);
    table.sent += account.sent;
    table.repeated_packets += account.repeated_packets;
  }
  align(accounts, table);
  add_phases(accounts, table);
  add_shares(accounts, table);
  add_limit(accounts, table);
  table.causes = find_causes(accounts, table, shape);
  return table;
}

void set_limit(CallTable& table, Duration limit, std::string basis) {
  table.limit = limit;
  table.limit_basis = std::move(basis);
  if (is_slow(table)) return;
  std::erase_if(table.causes,
                [](const Cause& cause) { return cause.kind == Cause::Kind::kUnknown; });
}

CallTable median_of(std::span<const CallTable> calls) {
  WEFT_CHECK(!calls.empty());
  const auto median = [&](auto value_of) { return quantile_of(calls, 50, value_of); };
  const CallTable& typical = *std::ranges::find(calls, median(&CallTable::took), &CallTable::took);
  CallTable table{.group = typical.group,
                  .sequence = typical.sequence,
                  .job = typical.job,
                  .description = typical.description,
                  .hosts = typical.hosts,
                  .hosts_heard = median(&CallTable::hosts_heard),
                  .origin = typical.origin,
                  .took = typical.took,
                  .limit = typical.limit,
                  .limit_basis = typical.limit_basis,
                  .phases = median_phases(calls),
                  .shares = typical.shares,
                  .plans = median(&CallTable::plans),
                  .repeated_packets = median(&CallTable::repeated_packets),
                  .causes = commonest_causes(calls)};
  for (int kind = 0; kind < kPacketKinds; ++kind) {
    table.sent[kind] = {median([kind](const CallTable& call) { return call.sent[kind].packets; }),
                        median([kind](const CallTable& call) { return call.sent[kind].bytes; })};
  }
  return table;
}

size_t slowest_of(std::span<const CallTable> calls) {
  const auto badness = [](const CallTable& call) {
    return call.error.empty() ? call.took - call.limit : Duration::max();
  };
  return std::ranges::max_element(calls, {}, badness) - calls.begin();
}

}  // namespace weft
