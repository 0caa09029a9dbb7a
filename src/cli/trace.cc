#include <fmt/format.h>

#include <algorithm>
#include <memory>

#include "cli/operator_options.h"
#include "config/units.h"
#include "controller/operator_client.h"

namespace weft::cli::trace_command {
namespace {

using nlohmann::json;

struct Options : OperatorOptions {
  std::string from;
  std::string to;
};

void print(const json& trace) {
  constexpr std::string_view kRow = "{:<34} {:<32} {:>6} {:>9} {:>6}  {}\n";
  fmt::print(kRow, "segments", "SRv6 address", "weight", "queueing", "lost", "state");
  for (const json& path : trace["paths"]) {
    std::string state = path["state"];
    if (path.contains("reason")) state += ": " + path["reason"].get<std::string>();
    const auto segments = path["segments"].get<std::vector<std::string>>();
    fmt::print(kRow, fmt::format("{}", fmt::join(segments, " ")),
               path["address"].get<std::string>(),
               fmt::format("{:.1f}%", 100 * path["share"].get<double>()),
               rounded_seconds(path["delay_s"]), path["lost_packets"].get<uint64_t>(), state);
  }
  if (trace["cut"] != "") {
    fmt::print("None of them delivers: {}. See weft status.\n", trace["cut"].get<std::string>());
  }
  if (!trace["destination_is_member"]) {
    fmt::print("{} has not joined, so requests to reach it are refused.\n",
               trace["to"].get<std::string>());
  }
}

bool is_reachable(const json& trace) {
  const json& paths = trace["paths"];
  return trace["destination_is_member"] && trace["cut"] == "" &&
         std::any_of(paths.begin(), paths.end(), [](const json& path) {
           return path["state"] != "failed" && path["state"] != "drained";
         });
}

Action declare(CLI::App& command) {
  auto options = std::make_shared<Options>();
  command.add_option("from", options->from, "The sending host, such as host0")->required();
  command.add_option("to", options->to, "The receiving host")->required();
  options->declare(command);
  command.footer(
      "Shows the paths as the sending host sees them now. Works with the controller down.\n"
      "Exit status: 0 if a usable path exists; 1 if none does, or the sender does not answer;\n"
      "2 for bad input.");
  return [options] {
    const auto ask = [&](const Cluster& cluster) {
      return fetch_trace(cluster, options->from, options->to);
    };
    return options->run(ask, print, is_reachable);
  };
}

const Command kTrace("trace",
                     "Show the segment lists between two hosts, with weights, delays and states",
                     declare);

}  // namespace
}  // namespace weft::cli::trace_command
