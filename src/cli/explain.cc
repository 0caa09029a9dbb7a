#include <fmt/chrono.h>
#include <fmt/format.h>

#include <cstring>
#include <fstream>
#include <memory>

#include "cli/operator_options.h"
#include "config/units.h"
#include "controller/operator_client.h"
#include "core/base/invalid.h"
#include "core/base/text.h"

namespace weft::cli::explain_command {
namespace {

using nlohmann::json;

struct Options : OperatorOptions {
  ExplainRequest request;
  std::string timeline_path;
};

void print_list(const json& calls) {
  constexpr std::string_view kRow = "{:<24} {:<8}  {:<32.32} {:>9} {:>9}  {}\n";
  fmt::print(kRow, "The slowest calls", "began", "what", "took", "limit", "why");
  for (const json& call : calls) {
    const auto time = static_cast<std::time_t>(call.at("time").get<double>());
    const std::string what = as_one_line(call.at("description").get<std::string>());
    const json& causes = call.at("causes");
    std::string why = causes.empty() ? "-" : causes[0].at("kind").get<std::string>();
    std::ranges::replace(why, '_', ' ');
    if (!causes.empty() && causes[0].value("culprit", "") != "") {
      why += ": " + as_one_line(causes[0]["culprit"].get<std::string>());
    }
    fmt::print(kRow, call.at("call").get<std::string>(),
               fmt::format("{:%H:%M:%S}", fmt::localtime(time)), what,
               rounded_seconds(call.at("seconds")), rounded_seconds(call.at("limit_s")), why);
  }
  fmt::print("\n");
}

void print(const json& explanation) {
  const json& calls = explanation.at("calls");
  if (calls.size() > 1) print_list(calls);
  const json& call = calls.at(0);
  const std::string job = as_one_line(call.at("job").get<std::string>());
  fmt::print("Call {}{}\n{}", call.at("call").get<std::string>(), job.empty() ? "" : " of " + job,
             call.at("text").get<std::string>());
  if (call.at("gap") != "") fmt::print("{}.\n", call["gap"].get<std::string>());
}

bool is_whole(const json& explanation) {
  return explanation.at("calls").at(0).at("gap") == "";
}

Result<json> ask(const Cluster& cluster, const Options& options) {
  ExplainRequest request = options.request;
  if (options.timeline_path.empty()) return fetch_explanation(cluster, request);
  request.timeline_hosts = ExplainRequest::kMostTimelineHosts;
  Result<json> explanation = fetch_explanation(cluster, request);
  if (!explanation) return explanation;
  std::ofstream file(options.timeline_path);
  file << to_text(explanation->at("timeline")) << std::endl;
  if (!file) {
    return invalid("cannot write the timeline to {}: {}", options.timeline_path,
                   std::strerror(errno));
  }
  explanation->erase("timeline");
  return explanation;
}

Action declare(CLI::App& command) {
  auto options = std::make_shared<Options>();
  ExplainRequest& request = options->request;
  command.add_option("job", request.job, "The job's name, as in WEFT_JOB. Default: all jobs");
  command.add_option("--call", request.call, "Explain this call, in place of the slowest");
  command.add_option("--slowest", request.slowest, "How many of the slowest calls to list")
      ->capture_default_str();
  command.add_option("--timeline", options->timeline_path,
                     "Write the explained call to this file, for Perfetto");
  options->declare(command);
  command.footer(
      "Asks the hosts for their accounts of recent calls. Works with the controller down.\n"
      "Exit status: 0 if every host of the explained call gave its account; 1 if some did not;\n"
      "2 for bad input, an unknown job, or a call that no host keeps.");
  return [options] {
    return options->run([&](const Cluster& cluster) { return ask(cluster, *options); }, print,
                        is_whole);
  };
}

const Command kExplain("explain", "Show where the time of a job's slowest calls went", declare);

}  // namespace
}  // namespace weft::cli::explain_command
