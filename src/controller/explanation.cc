#include "controller/explanation.h"

#include <fmt/format.h>

#include <algorithm>

#include "core/account/report.h"
#include "core/account/timeline.h"
#include "core/base/invalid.h"
#include "core/control/call_key.h"
#include "core/control/call_reports.h"

namespace weft {
namespace {

using nlohmann::json;

constexpr size_t kMostNamesInText = 8;
constexpr size_t kLongestJobName = 64;

std::string list_in_words(std::vector<std::string> names) {
  const size_t more = names.size() - std::min(names.size(), kMostNamesInText);
  names.resize(names.size() - more);
  return fmt::format("{}{}", fmt::join(names, ", "),
                     more > 0 ? fmt::format(" and {} more", more) : "");
}

std::vector<std::string> names_of_hosts(const std::set<HostId>& hosts) {
  std::vector<std::string> names;
  for (const HostId host : hosts) names.push_back(NodeId::host(host).name());
  return names;
}

std::string describe_silence(const std::set<HostId>& hosts) {
  return fmt::format("{} {} not answer", list_in_words(names_of_hosts(hosts)),
                     hosts.size() == 1 ? "does" : "do");
}

// Hosts that did not answer may have had what was looked for.
Error not_found(const std::string& text, const CallReports& reports) {
  if (reports.by_host.empty()) {
    return {ErrorCode::kTimedOut,
            "no host answers. Check that the fabric is up: see `weft status`"};
  }
  if (reports.unanswered.empty()) return {ErrorCode::kInvalid, text};
  return {ErrorCode::kTimedOut, text + ". But " + describe_silence(reports.unanswered)};
}

Error no_calls_of(const std::string& job, const CallReports& reports) {
  if (job.empty()) {
    return not_found("no host has finished a call since its daemon started", reports);
  }
  std::set<std::string> known;
  for (const auto& [host, report] : reports.by_host) {
    known.insert(report.other_jobs().begin(), report.other_jobs().end());
  }
  const std::string hint =
      known.empty() ? "No job has a name: set WEFT_JOB, or leave the name out to see all calls"
                    : "They keep calls of " + list_in_words({known.begin(), known.end()});
  return not_found(fmt::format("no host keeps a call of a job named {}. {}", job, hint), reports);
}

// A call is as slow as it was on its slowest host.
std::vector<CallKey> slowest_calls(const CallReports& reports, size_t count) {
  std::map<CallKey, double> delays;
  for (const auto& [host, report] : reports.by_host) {
    for (const pb::Telemetry::Finished& call : report.slowest()) {
      double& delay = delays[CallKey::in(call)];
      delay = std::max(delay, delay_of(call));
    }
  }
  std::vector<CallKey> keys;
  keys.reserve(delays.size());
  for (const auto& [key, delay] : delays) keys.push_back(key);
  std::ranges::stable_sort(keys, std::greater(), [&](const CallKey& key) { return delays[key]; });
  keys.resize(std::min(keys.size(), count));
  return keys;
}

std::map<CallKey, std::vector<CallAccount>> accounts_in(const CallReports& reports) {
  std::map<CallKey, std::vector<CallAccount>> by_call;
  for (const auto& [host, report] : reports.by_host) {
    for (const std::string& bytes : report.accounts()) {
      std::optional<CallAccount> account = decode_account(bytes);
      if (!account || account->host != host) continue;
      std::vector<CallAccount>& of_call = by_call[{account->group, account->sequence}];
      if (of_call.empty() || of_call.back().host != host) of_call.push_back(std::move(*account));
    }
  }
  return by_call;
}

// No host knows all the others of a call, so one that is silent may have had no part in it.
std::string describe_gap(const CallTable& table, const std::set<HostId>& silent) {
  const int missing = table.hosts - table.hosts_heard;
  if (missing <= 0) return "";
  const std::string text =
      fmt::format("{} of its {} hosts gave no account: ", missing, table.hosts);
  constexpr std::string_view kOtherwise = "not entered it, or no longer keep it";
  if (silent.empty()) return fmt::format("{}they have {}", text, kOtherwise);
  return text + describe_silence(silent) +
         (std::cmp_less(silent.size(), missing) ? fmt::format("; others have {}", kOtherwise) : "");
}

Result<json> explanation_view(const ExplainRequest& request, const std::vector<CallKey>& calls,
                              const CallReports& reports, const Shape& shape) {
  const auto by_call = accounts_in(reports);
  json view = {{"calls", json::array()}, {"silent_hosts", names_of_hosts(reports.unanswered)}};
  for (const CallKey& key : calls) {
    const auto accounts = by_call.find(key);
    if (accounts == by_call.end()) continue;
    const CallTable table = join(accounts->second, shape);
    if (request.timeline_hosts > 0 && view["calls"].empty()) {
      view["timeline"] = timeline_of(table, accounts->second, request.timeline_hosts);
    }
    const nlohmann::ordered_json figures = call_to_json(table);
    json& call = view["calls"].emplace_back(figures);
    call["text"] = format_call(figures);
    call["call"] = key.name();
    call["time"] = std::chrono::duration<double>(table.origin.time_since_epoch()).count();
    call["gap"] = describe_gap(table, reports.unanswered);
  }
  if (!view["calls"].empty()) return view;
  return not_found(fmt::format("no host keeps call {}. Each keeps only its latest calls and its "
                               "slowest, and none from before its daemon started",
                               calls.front().name()),
                   reports);
}

}  // namespace

Status ExplainRequest::check() const {
  if (!call.empty() && !CallKey::parse(call)) {
    return invalid("name a call as `weft explain` lists it, such as 3fa9c04e5b21d877:41");
  }
  if (!call.empty() && !job.empty()) return invalid("name a job or a call, and not both");
  if (job.size() > kLongestJobName) {
    return invalid("a job's name has at most {} characters", kLongestJobName);
  }
  if (slowest < 1 || slowest > kMostCallsAsked) {
    return invalid("ask for 1 to {} of the slowest calls", kMostCallsAsked);
  }
  if (timeline_hosts > kMostTimelineHosts) {
    return invalid("a timeline has at most {} hosts", kMostTimelineHosts);
  }
  return {};
}

Result<json> explain_calls(const ExplainRequest& request, const Shape& shape, const AskHosts& ask) {
  std::vector<CallKey> calls;
  std::vector<NodeId> hosts;
  std::set<HostId> silent;
  if (const std::optional<CallKey> chosen = CallKey::parse(request.call)) {
    calls = {*chosen};
  } else {
    pb::CallQuery query;
    query.set_job(request.job);
    query.set_slowest(request.slowest);
    const Result<CallReports> lists = ask(query, {});
    if (!lists) return lists.error();
    calls = slowest_calls(*lists, request.slowest);
    if (calls.empty()) return no_calls_of(request.job, *lists);
    for (const auto& [host, report] : lists->by_host) {
      if (!report.slowest().empty()) hosts.push_back(NodeId::host(host));
    }
    silent = lists->unanswered;
  }
  pb::CallQuery query;
  for (const CallKey& call : calls) call.write_to(*query.add_accounts_of());
  Result<CallReports> reports = ask(query, std::move(hosts));
  if (!reports) return reports.error();
  reports->unanswered.merge(silent);
  return explanation_view(request, calls, *reports, shape);
}

}  // namespace weft
