#include <fmt/format.h>

#include <algorithm>
#include <memory>
#include <utility>

#include "cli/findings.h"
#include "cli/operator_options.h"
#include "config/units.h"
#include "controller/operator_client.h"
#include "core/base/text.h"
#include "core/control/diagnosis.h"

namespace weft::cli::status_command {
namespace {

using nlohmann::json;

// These limits keep the output to one screen. --json has everything.
constexpr size_t kMostProblems = 10;
constexpr size_t kMostOperations = 4;
constexpr size_t kMostFailedSends = 4;

// Errors quote tenants' words, such as the names of files.
std::string text_of(const json& value) {
  return as_one_line(value.get<std::string>());
}

void print_rest(const json& list, size_t shown) {
  if (list.size() > shown) fmt::print("  and {} more (see --json)\n", list.size() - shown);
}

void print_switches(const json& fabric) {
  const int leaves = fabric["leaves"];
  const int spines = fabric["spines"];
  const size_t planes = fabric.value("planes", json()).size();
  const std::string switches =
      fabric["switches_polled"]
          ? fmt::format("and {} of {} switches answer", fabric["switches_answering"].get<int>(),
                        leaves + spines)
          : "answer; switches are not polled";
  fmt::print("Fabric      {} leaves, {} spines{}, {} links; {} of {} hosts {}\n", leaves, spines,
             planes > 1 ? fmt::format(" in {} planes", planes) : "", text_of(fabric["link_rate"]),
             fabric["hosts_answering"].get<int>(), fabric["hosts"].get<int>(), switches);
}

void print_heading(const json& status) {
  const json& fabric = status["fabric"];
  if (fabric.value("is_ip", false)) {
    fmt::print("Fabric      an IP network; {} of {} hosts answer\n",
               fabric["hosts_answering"].get<int>(), fabric["hosts"].get<int>());
  } else {
    print_switches(fabric);
  }
  const json& controller = status["controller"];
  if (controller["serving"]) {
    fmt::print("Controller  {} serves epoch {}; live page at {}\n", text_of(controller["name"]),
               controller["epoch"].get<uint32_t>(), controller.value("page", ""));
  } else {
    fmt::print(
        "Controller  DOWN or not answering, so nodes were asked directly. Transfers go on; "
        "joins and drains wait\n");
  }
  if (controller["store_error"] != "") {
    fmt::print("            {}\n", text_of(controller["store_error"]));
  }
}

void print_load(const json& load) {
  if (load.is_null()) return;
  const int uncounted = load["hosts_uncounted"];
  fmt::print("Load        {:.0f}% on the median leaf-spine link, {:.0f}% on the busiest{}{}\n",
             100 * load["median"].get<double>(), 100 * load["busiest"].get<double>(),
             load["sampled"] ? ", estimated from samples" : "",
             uncounted > 0 ? fmt::format("; {} of the hosts not counted yet", uncounted) : "");
}

void print_last_step(const json& steps, bool knows_rate) {
  if (steps.empty()) return;
  const json& step = steps.back();
  const double seconds = step["seconds"];
  const double ideal = step.value("shared_ideal_s", step["ideal_s"].get<double>());
  fmt::print("Last step   {}: ", text_of(step["description"]));
  if (step["error"] != "") {
    fmt::print("FAILED: {}\n", text_of(step["error"]));
  } else if (!knows_rate) {
    fmt::print("{}\n", rounded_seconds(seconds));
  } else if (ideal > 0) {
    fmt::print("{}, {:.2f} times the ideal\n", rounded_seconds(seconds), seconds / ideal);
  } else {
    fmt::print("{}; too small to compare with the links' rate\n", rounded_seconds(seconds));
  }
}

// Only during an upgrade is there anything to say.
void print_releases(const json& status) {
  std::vector<std::string> parts;
  const json releases = status.value("release_counts", json::object());
  for (const auto& [release, hosts] : releases.items()) {
    if (release != kUnknown) parts.push_back(fmt::format("{} on {}", release, hosts.get<int>()));
  }
  if (parts.size() < 2) return;
  fmt::print("Releases    {} of the hosts; the fabric speaks protocol {}\n", fmt::join(parts, ", "),
             status["fabric"]["protocol"].get<int>());
}

void print_discards(const json& discards) {
  const char* heading = "Discarded";
  for (const auto& [reason, by_host] : discards.items()) {
    uint64_t packets = 0;
    for (const json& count : by_host) packets += count.get<uint64_t>();
    const auto worst = std::max_element(by_host.begin(), by_host.end());
    fmt::print("{:<12}{}: {}, {} at {}\n", std::exchange(heading, ""), reason, packets,
               by_host.size() == 1 ? "all" : "most", worst.key());
  }
}

void print_operations(const json& operations) {
  fmt::print("\n{}\n", operations.empty() ? "No unfinished operations." : "Unfinished operations");
  for (size_t index = 0; index < std::min(operations.size(), kMostOperations); ++index) {
    const json& operation = operations[index];
    const double done = operation["bytes_done"];
    const double in_all = operation["bytes_in_all"];
    const double idle = operation["idle_s"];
    fmt::print("  #{} {}: {:.0f}% done{}\n      {}\n", operation["sequence"].get<uint64_t>(),
               text_of(operation["description"]), in_all > 0 ? 100 * done / in_all : 0,
               idle >= 1 ? ", stalled for " + rounded_seconds(idle) : "",
               text_of(operation["text"]));
  }
  print_rest(operations, kMostOperations);
}

void print_failed_sends(const json& senders) {
  if (senders.empty()) return;
  fmt::print("\nSends that failed while nobody waited\n");
  size_t shown = 0;
  size_t in_all = 0;
  for (const auto& [sender, failures] : senders.items()) {
    in_all += failures["count"].get<size_t>();
    for (const json& send : failures["latest"]) {
      if (shown == kMostFailedSends) break;
      ++shown;
      fmt::print("  {} from {} to {}, {} ago\n      {}\n", text_of(send["name"]), sender,
                 text_of(send["to"]), rounded_seconds(send["age_s"]), text_of(send["error"]));
    }
  }
  if (in_all > shown) fmt::print("  and {} more (see the senders' logs)\n", in_all - shown);
}

void print(const json& status) {
  print_heading(status);
  print_releases(status);
  print_load(status.value("load_summary", json()));
  print_last_step(status["steps"], status["fabric"].value("knows_rate", true));
  if (!status["drains"].empty()) {
    fmt::print("Drained     {}\n",
               fmt::join(status["drains"].get<std::vector<std::string>>(), " "));
  }
  print_discards(status.at("discards"));
  const json& problems = status["problems"];
  fmt::print("\n{}\n", problems.empty() ? "No link or host is failed or slow." : "Problems");
  for (size_t index = 0; index < std::min(problems.size(), kMostProblems); ++index) {
    fmt::print("  {}\n", text_of(problems[index]["text"]));
  }
  print_rest(problems, kMostProblems);
  print_operations(status["operations"]);
  print_failed_sends(status.value("failed_sends", json::object()));
}

// A tenant's failures do not count, since only that tenant can clear them.
bool has_failed_sends(const json& status) {
  const json senders = status.value("failed_sends", json::object());
  return std::any_of(senders.begin(), senders.end(), [](const json& failures) {
    return failures.value("count", 0) > failures.value("of_tenants", 0);
  });
}

bool is_well(const json& status) {
  const json& controller = status["controller"];
  return status["problems"].empty() && controller["serving"] && controller["store_error"] == "" &&
         !has_failed_sends(status);
}

// On an IP network hosts cannot tell why their packets are lost, so they are told to probe it. If
// they cannot, as while `weft check` runs, the rest of the status still stands.
void add_probed_problems(const Cluster& outline, json& problems) {
  const Result<Cluster> cluster = outline.with_cables();
  if (!cluster) return;
  std::vector<NodeId> hosts = cluster->topology().hosts();
  for (json& problem : problems) {
    if (problem["kind"] != name_of(ProblemKind::kSilentNode)) continue;
    std::erase(hosts, NodeId::parse(problem.value("subject", "")));
  }
  const Result<check::IpReport> report = probe_ip_network(*cluster, hosts);
  if (!report) {
    return fmt::print(stderr, "weft: ports and MTU were not tested: {}\n", report.error().message);
  }
  json found = json::array();
  for (const auto& [kind, subjects, text, advice] : report->findings) {
    found.push_back({{"kind", kind},
                     {"subject", subjects.front()},
                     {"is_host", true},
                     {"text", fmt::format("{} {}", text, advice)}});
  }
  problems.insert(problems.begin(), found.begin(), found.end());
}

Action declare(CLI::App& command) {
  auto options = std::make_shared<OperatorOptions>();
  options->detail = CablingDetail::kVersion;
  options->declare(command);
  command.footer(
      "Asks every node afresh, through the controller or, if that is down, directly.\n"
      "Exit status: 0 if all is well; 1 if a link or node is failed or slow, the controller is\n"
      "down, a send of the operator's has failed unseen, or nothing answers; 2 for bad input.");
  return [options] {
    const auto only = options->as_json ? std::nullopt : std::optional(LeafRange());
    const auto ask = [&](const Cluster& cluster) {
      Result<json> status = fetch_status(cluster, only);
      if (status && cluster.plan().switches == SwitchKind::kIp) {
        add_probed_problems(cluster, (*status)["problems"]);
      }
      return status;
    };
    return options->run(ask, print, is_well);
  };
}

const Command kStatus("status", "Show which link or host is slowing a job, with the evidence",
                      declare);

}  // namespace
}  // namespace weft::cli::status_command
