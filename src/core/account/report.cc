#include "core/account/report.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "core/base/rounded.h"
#include "core/base/text.h"

namespace weft {
namespace {

using Json = nlohmann::ordered_json;

constexpr double kLeastShareShown = 0.005;

// Names and descriptions come from applications.
std::string words_of(const Json& text) {
  return as_one_line(text.get<std::string>());
}

std::string time_of(const Json& seconds) {
  return rounded_seconds(seconds.get<double>());
}

std::string format_phases(const Json& phases) {
  size_t width = 0;
  for (const Json& phase : phases) width = std::max(width, words_of(phase.at("name")).size());
  constexpr const char* kRow = "    {:<{}} {:>10} {:>10} {:>10}  {}\n";
  std::string lines = fmt::format(kRow, "phase", width, "50%", "90%", "the last", "which");
  for (const Json& phase : phases) {
    lines += fmt::format(kRow, words_of(phase.at("name")), width, time_of(phase.at("p50_s")),
                         time_of(phase.at("p90_s")), time_of(phase.at("last_s")),
                         words_of(phase.at("last_host")));
  }
  return lines;
}

// Waits that are too short to matter are left out.
std::string format_shares(const Json& shares, Activity first, Activity last) {
  std::vector<std::string> parts;
  for (auto index = static_cast<int>(first); index <= static_cast<int>(last); ++index) {
    const auto activity = static_cast<Activity>(index);
    const double share = shares.value(name_of(activity), 0.0);
    const bool is_always_shown = activity == first || !is_of_the_ports(activity);
    if (share < kLeastShareShown && !is_always_shown) continue;
    parts.push_back(fmt::format("{:.0f}% {}", 100 * share, describe(activity)));
  }
  return fmt::format("{}", fmt::join(parts, ", "));
}

std::string format_packets(const Json& call) {
  std::vector<std::string> parts;
  for (const auto& [kind, count] : call.at("packets").get_ref<const Json::object_t&>()) {
    parts.push_back(fmt::format("{} {}", count.at("packets").get<uint64_t>(), kind));
  }
  if (parts.empty()) parts.emplace_back("none");
  return fmt::format("{}; {} sent again; plans: {}", fmt::join(parts, ", "),
                     call.at("repeated_packets").get<uint64_t>(), call.at("plans").get<int>());
}

std::string format_table(const std::string& title, const Json& call) {
  using enum Activity;
  const auto seconds = call.at("seconds").get<double>();
  const auto limit = call.at("limit_s").get<double>();
  std::string lines = fmt::format("  {}: {}{}", title, rounded_seconds(seconds),
                                  call.value("running", false) ? " so far" : "");
  if (limit > 0) {
    lines += fmt::format(", {:.2f} times the limit of {} ({})", seconds / limit,
                         rounded_seconds(limit), words_of(call.at("limit_basis")));
  }
  lines += "\n";
  if (call.contains("error")) lines += fmt::format("    failed: {}\n", words_of(call.at("error")));
  if (const int heard = call.at("hosts_heard"), all = call.at("hosts"); heard < all) {
    lines += fmt::format("    only {} of its {} hosts gave an account\n", heard, all);
  }
  lines += format_phases(call.at("phases"));
  const Json& shares = call.at("shares");
  lines += fmt::format("    ports, up to the 90%: {}\n    processors: {}\n    packets: {}\n",
                       format_shares(shares, kSending, kNothingLeft),
                       format_shares(shares, kComputing, kDisk), format_packets(call));
  if (call.at("causes").empty()) return lines + "    why the last were last: nothing stands out\n";
  const char* heading = "why the last were last";
  for (const Json& cause : call.at("causes")) {
    std::string kind = words_of(cause.at("kind"));
    std::ranges::replace(kind, '_', ' ');
    lines += fmt::format("    {}: [{}] {}\n", std::exchange(heading, "also"), kind,
                         words_of(cause.at("text")));
  }
  return lines;
}

}  // namespace

Json packets_to_json(const PacketCounts& counts) {
  Json described = Json::object();
  for (int kind = 0; kind < kPacketKinds; ++kind) {
    const auto [packets, bytes] = counts[kind];
    if (packets == 0) continue;
    described[name_of(static_cast<PacketKind>(kind))] = {{"packets", packets}, {"bytes", bytes}};
  }
  return described;
}

Json call_to_json(const CallTable& call) {
  Json described = {{"group", fmt::format("{:016x}", call.group)},
                    {"sequence", call.sequence},
                    {"job", call.job},
                    {"description", call.description},
                    {"hosts", call.hosts},
                    {"hosts_heard", call.hosts_heard},
                    {"seconds", to_seconds(call.took)},
                    {"limit_s", to_seconds(call.limit)},
                    {"limit_basis", call.limit_basis},
                    {"phases", Json::array()},
                    {"shares", Json::object()},
                    {"plans", call.plans},
                    {"packets", packets_to_json(call.sent)},
                    {"repeated_packets", call.repeated_packets},
                    {"causes", Json::array()}};
  if (call.is_running) described["running"] = true;
  if (!call.error.empty()) described["error"] = call.error;
  for (const auto& [name, ended, last_host] : call.phases) {
    described["phases"].push_back({{"name", name},
                                   {"p50_s", to_seconds(ended.half)},
                                   {"p90_s", to_seconds(ended.most)},
                                   {"last_s", to_seconds(ended.last)},
                                   {"last_host", host_name(last_host)}});
  }
  for (int index = 0; index < kActivities; ++index) {
    described["shares"][name_of(static_cast<Activity>(index))] =
        std::round(1e4 * call.shares[index]) / 1e4;
  }
  for (const Cause& cause : call.causes) {
    Json& out = described["causes"].emplace_back(
        Json{{"kind", name_of(cause.kind)}, {"culprit", cause.culprit}, {"text", cause.text}});
    if (cause.rank) out["rank"] = *cause.rank;
    if (cause.calls > 0) out["calls"] = cause.calls;
  }
  return described;
}

std::string format_call(const Json& call) {
  return format_table(words_of(call.at("description")), call);
}

Json job_to_json(std::span<const CallTable> calls) {
  return {{"calls", calls.size()},
          {"median", call_to_json(median_of(calls))},
          {"slowest", call_to_json(calls[slowest_of(calls)])}};
}

std::string format_job(const Json& job) {
  const Json& slowest = job.at("slowest");
  const int calls = job.at("calls");
  if (calls == 1) return format_table("its call", slowest);
  const std::string which = slowest.contains("step")
                                ? fmt::format("step {}", slowest.at("step").get<int>())
                                : fmt::format("call {}", slowest.at("sequence").get<uint64_t>());
  return format_table(fmt::format("the median of {} calls", calls), job.at("median")) +
         format_table("the slowest, " + which, slowest);
}

}  // namespace weft
