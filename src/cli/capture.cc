#include "lab/testbed/nodes/capture/capture.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "cli/command.h"
#include "cli/fabric_option.h"
#include "config/units.h"
#include "core/topology/names.h"
#include "io/descriptor.h"

namespace weft::cli::capture_command {
namespace {

struct Options {
  std::string fabric;
  std::vector<std::string> places;
  std::string output = "weft.pcapng";
  std::string duration;
  CaptureRequest request{.most_bytes = 65535};
  bool json = false;
};

Result<std::vector<Link>> links_named(const std::string& place, const Shape& shape) {
  if (names_a_link(place)) return parse_link(place, shape);
  const Result<NodeId> node = parse_node(place, shape);
  if (!node) return node.error();
  if (node->is_controller()) {
    return Error{ErrorCode::kInvalid, "a controller has no links; name a host or a switch"};
  }
  return shape.links_at(*node);
}

Result<std::vector<Link>> links_at(std::vector<std::string> places, const Cluster& cluster) {
  if (places.empty()) {
    // Every cable has a leaf at one end.
    for (const NodeId leaf : cluster.topology().leaves()) places.push_back(leaf.name());
  }
  std::vector<Link> links;
  for (const std::string& place : places) {
    const Result<std::vector<Link>> named = links_named(place, cluster.settings().shape);
    if (!named) return named;
    links.insert(links.end(), named->begin(), named->end());
  }
  return links;
}

void announce(const std::vector<NodeId>& absent) {
  if (!absent.empty()) {
    fmt::print(stderr,
               "Leaving out what arrives at {} nodes that are not running here, such as {}.\n",
               absent.size(), absent.front().name());
  }
  fmt::print(stderr, "Capturing. Ctrl-C stops.\n");
}

Result<CaptureSummary> run(Options options) {
  const Result<Cluster> cluster = Cluster::load(options.fabric);
  if (!cluster) return cluster.error();
  if (cluster->plan().has_interfaces()) {
    return Error{ErrorCode::kInvalid,
                 fmt::format("this fabric's packets cross real interfaces, so capture them with "
                             "tshark or tcpdump. On kernel switches, run that under `nsenter "
                             "--net={}/NODE/netns`",
                             cluster->state_root().string())};
  }
  const Result<std::vector<Link>> links = links_at(options.places, *cluster);
  if (!links) return links.error();
  options.request.links = *links;
  if (cluster->plan().switches == SwitchKind::kMemory &&
      std::erase_if(options.request.links, [](Link link) { return link.to.is_host(); }) > 0) {
    const Error error{ErrorCode::kInvalid,
                      "under DPDK, links that lead to a host cannot be captured"};
    if (options.request.links.empty()) return error;
    fmt::print(stderr, "weft: {}\n", error.message);
  }
  if (!options.duration.empty()) {
    const Result<Duration> duration = parse_duration(options.duration);
    if (!duration) return duration.error();
    options.request.longest = *duration;
  }
  if (options.output == "-") return capture(*cluster, options.request, stdout, announce);

  const int descriptor = open(options.output.c_str(), O_WRONLY | O_CREAT | O_TRUNC, 0600);
  if (descriptor < 0) return system_error("cannot create " + options.output, ErrorCode::kInvalid);
  const std::unique_ptr<std::FILE, decltype(&std::fclose)> file(fdopen(descriptor, "w"),
                                                                std::fclose);
  return capture(*cluster, options.request, file.get(), announce);
}

Action declare(CLI::App& command) {
  auto options = std::make_shared<Options>();
  declare_fabric_option(command, options->fabric);
  command.add_option("places", options->places,
                     "Nodes or links, such as leaf0, host1-leaf0 or 'leaf0>spine1'. Default: all");
  command.add_option("-w,--write", options->output, "The file, or - for standard output")
      ->capture_default_str();
  command.add_option("-c,--count", options->request.most_packets, "Stop after this many packets")
      ->check(CLI::PositiveNumber);
  command.add_option("--duration", options->duration, "Stop after this long, such as 2s");
  command
      .add_option("-s,--snap", options->request.most_bytes,
                  "Keep only this many bytes of each packet; 96 leaves out the payload")
      ->check(CLI::Range(40, 65535));
  command.add_flag("--json", options->json, "Print the summary as JSON");
  command.footer("Read it with: tshark -X lua_script:tools/wireshark/weft.lua -r weft.pcapng");
  return [options] {
    const Result<CaptureSummary> summary = run(*options);
    if (!summary) return report(summary.error());
    const nlohmann::json json{
        {"file", options->output}, {"packets", summary->packets}, {"missed", summary->missed}};
    fmt::print(options->output == "-" ? stderr : stdout, "{}\n",
               options->json
                   ? json.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace)
                   : fmt::format("{} packets in {}; {} more arrived too fast to be recorded.",
                                 summary->packets, options->output, summary->missed));
    return kSucceeded;
  };
}

const Command kCapture("capture", "Record the packets on links, for tshark or Wireshark", declare);

}  // namespace
}  // namespace weft::cli::capture_command
