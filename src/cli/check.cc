#include "check/check.h"

#include <fmt/core.h>

#include <memory>

#include "cli/findings.h"
#include "cli/operator_options.h"

namespace weft::cli::check_command {
namespace {

using nlohmann::json;

const std::map<std::string, check::PriorityTest> kPriorityTests = {
    {"none", check::PriorityTest::kNone},
    {"some", check::PriorityTest::kSomePorts},
    {"all", check::PriorityTest::kEveryPort}};

struct Options : OperatorOptions {
  std::string priority = "some";
};

Result<json> run_ip_check(const Cluster& cluster) {
  const std::vector<NodeId> hosts = cluster.topology().hosts();
  const Result<check::IpReport> report = probe_ip_network(cluster, hosts);
  if (!report) return report.error();
  return json{{"findings", as_json(report->findings)},
              {"hosts", hosts.size()},
              {"hosts_proven", report->hosts_proven}};
}

Result<json> run_check(const Cluster& cluster, check::PriorityTest priority) {
  if (cluster.plan().switches == SwitchKind::kIp) return run_ip_check(cluster);
  if (!cluster.plan().has_interfaces()) {
    return Error{
        ErrorCode::kInvalid,
        "switch processes have no cables to check; this is for ip, external or kernel switches"};
  }
  const auto network = check::DaemonNetwork::open(cluster);
  if (!network) return network.error();
  const Result<check::Report> report = check::check_network(cluster.plan(), **network, priority);
  if (!report) return report.error();
  return json{{"findings", as_json(report->findings)},
              {"cables", report->cables},
              {"cables_proven", report->cables_proven},
              {"ports_with_priority", report->ports_with_priority},
              {"ports_not_filled", report->ports_not_filled}};
}

void print_cables(const json& report) {
  const auto count = [&](const char* key) { return report[key].get<int>(); };
  fmt::print(
      "Cables      {} of {} lead where the plan says, and carry full packets and their DSCP both "
      "ways\n",
      count("cables_proven"), count("cables"));
  const int not_filled = count("ports_not_filled");
  fmt::print(
      "Priority    seen to go first at {} ports{}\n", count("ports_with_priority"),
      not_filled == 0
          ? ""
          : fmt::format("; NOT TESTED at {}, whose queues the hosts could not fill", not_filled));
}

void print(const json& report) {
  if (report.contains("cables")) {
    print_cables(report);
  } else {
    fmt::print("Hosts       {} of {} answer, and exchange full packets on every lane's port\n",
               report["hosts_proven"].get<int>(), report["hosts"].get<int>());
  }
  fmt::print("\n{}\n", report["findings"].empty() ? "No mistake was found." : "Mistakes");
  for (const json& finding : report["findings"]) {
    fmt::print("  {}\n      {}\n", finding["text"].get<std::string>(),
               finding["advice"].get<std::string>());
  }
}

Action declare(CLI::App& command) {
  const auto options = std::make_shared<Options>();
  command
      .add_option("--priority", options->priority,
                  "At which ports to test that the priority class goes first. This overloads each "
                  "for a moment, so use none while jobs run")
      ->check(CLI::IsMember(kPriorityTests))
      ->capture_default_str();
  options->declare(command);
  command.footer(
      "Has the hosts' daemons probe every cable of this machine's plan, whether or not that has "
      "been\n"
      "applied. It needs no controller, and asks nothing of the switches.\n"
      "Exit status: 0 if no mistake was found; 1 if one was, or the check could not finish; 2 for\n"
      "bad input.");
  return [options] {
    const auto ask = [&](const Cluster& cluster) {
      return run_check(cluster, kPriorityTests.at(options->priority));
    };
    return options->run(ask, print, [](const json& report) { return report["findings"].empty(); });
  };
}

const Command command("check", "Prove a network's cables and switches before a job depends on them",
                      declare);

}  // namespace
}  // namespace weft::cli::check_command
