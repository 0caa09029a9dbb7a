#include <fmt/format.h>
#include <linux/capability.h>
#include <sys/syscall.h>

#include <array>
#include <fstream>
#include <memory>
#include <set>

#include "cli/command.h"
#include "cli/fabric_option.h"
#include "config/node_main.h"
#include "core/base/invalid.h"
#include "io/udp_socket.h"
#include "srv6/addresses.h"
#include "srv6/host_setup.h"

namespace weft::cli::setup_command {
namespace {

struct Options {
  std::string directory;
  std::string host;
  std::vector<std::string> interfaces;
};

// Root in a container often may not, so the user's id does not tell.
bool may_configure_networks() {
  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> sets{};
  return syscall(SYS_capget, &header, sets.data()) == 0 &&
         (sets[0].effective & CAP_TO_MASK(CAP_NET_ADMIN)) != 0;
}

// A container cannot change these limits, and a daemon that finds them low says so in its log.
void allow_large_socket_buffers() {
  for (const char* path : {"/proc/sys/net/core/rmem_max", "/proc/sys/net/core/wmem_max"}) {
    int64_t limit = 0;
    if (std::ifstream(path) >> limit && limit < kLinkBufferBytes) {
      std::ofstream(path) << kLinkBufferBytes;
    }
  }
}

// By port, for each of the host's cables.
Result<std::map<Port, std::string>> choose_interfaces(const Cluster& cluster, NodeId host,
                                                      std::vector<std::string> names) {
  const std::vector<NodeId>& leaves = cluster.topology().neighbours(host);
  const std::map<Link, std::string>& planned = cluster.plan().cabling.ports;
  const bool follows_plan = names.empty();
  std::map<Port, std::string> interfaces;
  std::vector<std::string> leaf_names;
  for (const NodeId leaf : leaves) {
    if (follows_plan && planned.contains({host, leaf})) names.push_back(planned.at({host, leaf}));
    if (leaf_names.size() < names.size()) {
      interfaces[cluster.settings().shape.plane_of(leaf)] = names[leaf_names.size()];
    }
    leaf_names.push_back(leaf.name());
  }
  if (names.size() == leaves.size() &&
      std::set(names.begin(), names.end()).size() == names.size()) {
    return interfaces;
  }
  return invalid("--interface must name one interface for each cable of {}, in this order: to {}",
                 host.name(), fmt::join(leaf_names, ", to "));
}

Status set_up(const Options& options) {
  const Result<Cluster> cluster = Cluster::load(options.directory);
  if (!cluster) return cluster.error();
  if (cluster->plan().switches != SwitchKind::kExternal) {
    return Error{
        ErrorCode::kInvalid,
        fmt::format("a fabric of {} switches needs no set-up; for a real network, write one "
                    "with `weft init --switches external`",
                    name_of(cluster->plan().switches))};
  }
  const Result<NodeId> host = choose_node(*cluster, options.host, "host");
  if (!host) return host.error();
  const auto interfaces = choose_interfaces(*cluster, *host, options.interfaces);
  if (!interfaces) return interfaces.error();
  if (!may_configure_networks()) {
    return Error{
        ErrorCode::kUnavailable,
        "changing an interface needs root; run this again with sudo. The daemon needs none"};
  }
  // One broken adapter must not keep the host's other ports out of use.
  Status outcome;
  for (const auto& [port, interface] : *interfaces) {
    Status status = srv6::set_up_port(cluster->plan(), *host, port, interface);
    if (status) {
      allow_large_socket_buffers();
      status = srv6::check_port(*cluster, *host, port);
    }
    if (status) {
      fmt::print(
          "{} is ready for {}, as {}, until this machine restarts. Start weftd, as any user.\n",
          interface, host->name(), srv6::address_text(*host));
    }
    if (outcome) outcome = status;
  }
  return outcome;
}

Action declare(CLI::App& command) {
  const auto options = std::make_shared<Options>();
  declare_fabric_option(command, options->directory);
  command.add_option("host", options->host, "Such as host5 (default: found by its address)");
  command
      .add_option("--interface", options->interfaces,
                  "The one that is cabled to the leaf. With several planes, one for each cable, "
                  "between commas and in the order of the planes (default: as in the cabling plan)")
      ->delimiter(',')
      ->allow_extra_args(false);
  command.footer(
      "Gives each interface the host's addresses, a route to its leaf, a large enough MTU and a\n"
      "filter that corrects UDP checksums, and raises the limits on socket buffers to 4 MiB.\n"
      "It needs root, and may be run again at any time.");
  return [options] {
    const Status status = set_up(*options);
    return status ? kSucceeded : report(status.error());
  };
}

const Command command("setup", "Prepare this host's interfaces for a real SRv6 network", declare);

}  // namespace
}  // namespace weft::cli::setup_command
