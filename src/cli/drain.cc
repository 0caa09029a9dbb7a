#include <fmt/format.h>

#include <memory>

#include "cli/operator_options.h"
#include "config/units.h"
#include "controller/operator_client.h"

namespace weft::cli::drain_command {
namespace {

using nlohmann::json;

struct Options : OperatorOptions {
  DrainRequest request;
  std::string timeout = "10s";
};

void print(const json& outcome) {
  const std::string target = outcome["target"];
  const bool drained = outcome["drained"];
  if (outcome.contains("needed_as")) {
    fmt::print("{} is drained, but NOT safe to work on: it is on {}, and carries data.\n", target,
               outcome["needed_as"].get<std::string>());
  } else if (outcome["confirmed"]) {
    fmt::print("{} {}\n", target,
               drained ? "is drained: every host has confirmed it. It is safe to work on."
                       : "is undrained: every host has confirmed it.");
  } else {
    auto hosts = outcome["unconfirmed"].get<std::vector<std::string>>();
    const size_t count = hosts.size();
    hosts.resize(std::min<size_t>(count, 8));
    fmt::print(
        "The request is saved, but {} of the nodes did not confirm it in time ({}{}).\n"
        "They should get it when they next answer; run this again to be sure.{}\n",
        count, fmt::join(hosts, " "), count > hosts.size() ? " ..." : "",
        drained ? " Until then they may still use " + target + "." : "");
  }
  const auto drains = outcome["drains"].get<std::vector<std::string>>();
  if (!drains.empty()) fmt::print("Drained now: {}\n", fmt::join(drains, " "));
}

bool is_confirmed(const json& outcome) {
  return outcome["confirmed"];
}

template <bool drained>
Action declare(CLI::App& command) {
  auto options = std::make_shared<Options>();
  options->request.drained = drained;
  options->detail = CablingDetail::kVersion;
  command
      .add_option("target", options->request.target,
                  "A spine (spine7), a link (leaf3-spine7) or one direction ('leaf3>spine7'). With "
                  "several planes, also a host's port (host5-leaf9), a leaf, or a plane (plane1)")
      ->required();
  if (drained) {
    command.add_flag("--force", options->request.force,
                     "Even if it is the last path between two hosts");
  }
  command.add_option("--timeout", options->timeout, "How long to wait for every host to confirm")
      ->capture_default_str();
  options->declare(command);
  command.footer(
      "Drains survive restarts of any node. A plane, its switches and their links are drained "
      "separately.\n"
      "Exit status: 0 once every host has confirmed; 1 if it was refused, no controller serves,\n"
      "or it is unconfirmed and may yet take effect; 2 for bad input.");
  return [options] {
    const auto ask = [&](const Cluster& cluster) -> Result<json> {
      const Result<Duration> patience = parse_duration(options->timeout);
      if (!patience) return patience.error();
      options->request.timeout = *patience;
      return send_drain(cluster, options->request);
    };
    return options->run(ask, print, is_confirmed);
  };
}

const Command kDrain("drain",
                     "Take a link, switch or plane out of use for repair, losing no packet",
                     declare<true>);
const Command kUndrain("undrain", "Put a drained link, switch or plane back in use",
                       declare<false>);

}  // namespace
}  // namespace weft::cli::drain_command
