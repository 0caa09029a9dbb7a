#include "config/cluster.h"

#include <fmt/core.h>
#include <sys/stat.h>

#include <algorithm>
#include <boost/algorithm/string/trim.hpp>
#include <functional>

#include "config/cluster_file.h"
#include "config/text_file.h"
#include "config/version.h"
#include "core/base/hash.h"
#include "core/base/invalid.h"
#include "core/wire/codec.h"
#include "io/clock.h"
#include "io/udp_socket.h"

namespace weft {
namespace {

namespace fs = std::filesystem;

constexpr const char* kClusterFile = "cluster.toml";
constexpr const char* kCablingFile = "cabling.toml";

int ports_of(NodeId node, const Shape& shape) {
  if (node.is_controller()) return 1;
  return 1 + (shape.is_hashed() ? kMostLanes + shape.source_ports : shape.ports(node));
}

// Native links use no such ports. So nodes that differ in `planes` still find each other.
int ports_of(NodeId node, const ClusterPlan& plan) {
  Shape shape = plan.settings.shape;
  if (plan.is_native()) shape.planes = 1;
  return ports_of(node, shape);
}

bool is_missing(const fs::path& path) {
  return access(path.c_str(), F_OK) != 0 && (errno == ENOENT || errno == ENOTDIR);
}

FabricKey draw_secret() {
  FabricKey secret;
  fill_with_entropy(secret.bytes);
  return secret;
}

Status write_secret(const fs::path& path, const FabricKey& secret = draw_secret()) {
  return write_private_file(path, secret.to_text() + "\n");
}

std::string id_drawn_with(const FabricKey& salt) {
  return fmt::format("{:016x}", salt.hash("id"));
}

// A salt that was drawn with another id makes another fabric, as it did before there were ids.
uint64_t fabric_id_of(const std::string& id, const std::string& salts_id) {
  return hash_of(id + " " + salts_id);
}

template <typename Secret = FabricKey>
Result<Secret> read_secret(const fs::path& path) {
  const Result<std::string> text = read_text_file(path);
  if (!text) return invalid("{}. Copy it from where `weft init` wrote it", text.error().message);
  const std::optional<Secret> secret = Secret::parse(boost::trim_copy(*text));
  struct stat file {};
  if (!secret || stat(path.c_str(), &file) != 0) {
    return invalid(
        "{} is damaged: a secret is 64 hexadecimal digits, with no quotes or comments. Copy it "
        "from where `weft init` wrote it",
        path.string());
  }
  if ((file.st_mode & (S_IRWXG | S_IRWXO)) != 0) {
    return Error{
        ErrorCode::kInvalid,
        fmt::format("{0} is a secret, but others can read or change it; run `chmod 600 {0}`",
                    path.string())};
  }
  return *secret;
}

// In a place such as /tmp, somebody else may have made the directory first.
Status make_own_directory(const fs::path& directory) {
  std::error_code ignored;
  fs::create_directories(directory.parent_path(), ignored);
  struct stat found {};
  if ((mkdir(directory.c_str(), 0700) != 0 && errno != EEXIST) ||
      stat(directory.c_str(), &found) != 0) {
    return system_error("cannot make " + directory.string(), ErrorCode::kStorage);
  }
  if ((found.st_mode & S_ISVTX) != 0 && (found.st_mode & S_IWOTH) != 0) {
    return Error{ErrorCode::kInvalid,
                 fmt::format("{} is for all users; name a directory inside it with --fabric",
                             directory.string())};
  }
  if (found.st_uid == geteuid()) return {};
  return Error{ErrorCode::kInvalid,
               fmt::format("{} belongs to another user; choose another directory with --fabric",
                           directory.string())};
}

// Without these files a fabric that is replaced could never get its records back.
Status keep_earlier_fabrics_files(const fs::path& directory) {
  if (is_missing(directory / kClusterFile)) return {};
  const Result<Cluster> earlier = Cluster::load(directory);
  const std::string name = earlier ? earlier->fabric_name() : name_of_fabric(fresh_seed());
  const fs::path folder = directory / (".fabric-" + name);
  Status status = make_own_directory(folder);
  for (const char* file : {kClusterFile, kCablingFile, "key", "token", "salt"}) {
    // A damaged one may be the very reason for the new fabric.
    const Result<std::string> text = read_text_file(directory / file);
    if (status && text) status = write_private_file(folder / file, *text);
  }
  return status;
}

std::map<NodeId, Address> addresses_of_listed_hosts(const ClusterPlan& plan) {
  std::map<NodeId, Address> addresses;
  for (const Machine& machine : plan.machines) {
    int port = machine.address.port() + 1;
    for (const NodeId node : machine.nodes) {
      if (node.is_host()) addresses.emplace(node, machine.address.with_port(port));
      port += ports_of(node, plan);
    }
  }
  return addresses;
}

// Each such host is a machine of its own, whatever the cluster file said of it before.
Status add_hosts_of_cabling(ClusterPlan& plan) {
  for (Machine& machine : plan.machines) {
    std::erase_if(machine.nodes, std::mem_fn(&NodeId::is_host));
  }
  std::erase_if(plan.machines, [](const Machine& machine) { return machine.nodes.empty(); });
  for (const NodeId host : plan.cabling.topology.hosts()) {
    const Result<Address> address =
        Address::resolve(plan.cabling.topology.label_of(host).address, kPlannedHostPort);
    if (!address) return address.error();
    plan.machines.push_back({*address, {host}});
  }
  return {};
}

Status follow_cabling(ClusterPlan& plan) {
  Settings& settings = plan.settings;
  if (!plan.cabling.is_planned()) {
    plan.cabling = {.topology = Topology::fully_cabled(settings.shape), .fabric = plan.id};
    return {};
  }
  settings.planned_hosts.assign(settings.shape.hosts(), false);
  settings.host_keys.assign(settings.shape.hosts(), 0);
  for (const NodeId host : plan.cabling.topology.hosts()) {
    settings.planned_hosts[host.index()] = true;
    settings.host_keys[host.index()] = plan.cabling.topology.label_of(host).key();
  }
  return plan.has_hosts_in_cabling() ? add_hosts_of_cabling(plan) : Status();
}

Status check_switches(const ClusterPlan& plan) {
  const bool is_local =
      plan.switches == SwitchKind::kKernel || plan.switches == SwitchKind::kMemory;
  if (is_local && plan.machines.size() > 1) {
    return invalid(
        "{} switches join the hosts of one machine only; list one, or write switches = \"process\"",
        name_of(plan.switches));
  }
  const bool has_dpdk = plan.network.nic == NicKind::kDpdk;
  if (has_dpdk && (!plan.is_native() || plan.switches == SwitchKind::kIp)) {
    return invalid(R"(nic = "dpdk" needs switches = "external", or "memory" on one machine)");
  }
  const auto has_another_family = [&](const Machine& machine) {
    return machine.address.family() != plan.machines.front().address.family();
  };
  if (plan.switches == SwitchKind::kIp && std::ranges::any_of(plan.machines, has_another_family)) {
    return invalid("some machines have IPv4 addresses and some IPv6; give all the same kind");
  }
  if (!has_dpdk && plan.switches == SwitchKind::kMemory) {
    return invalid(R"(switches = "memory" needs nic = "dpdk" in [network])");
  }
  return {};
}

}  // namespace

int ip_header_bytes(int family) {
  return udp_overhead(family) + kSourceBytes + static_cast<int>(sizeof(OwnHeaderBytes));
}

int Machine::ports_needed(const Shape& shape) const {
  int ports = 1;
  for (const NodeId node : nodes) ports += ports_of(node, shape);
  return ports;
}

std::vector<NodeId> all_nodes(const Settings& settings, SwitchKind switches) {
  std::vector<NodeId> nodes = settings.shape.nodes();
  if (switches != SwitchKind::kProcess) std::erase_if(nodes, std::mem_fn(&NodeId::is_switch));
  for (int index = 0; index < settings.controllers; ++index) {
    nodes.push_back(NodeId::controller(index));
  }
  std::ranges::sort(nodes);
  return nodes;
}

fs::path Cluster::default_directory() {
  if (const char* named = getenv("WEFT_FABRIC")) return named;
  if (const char* home = getenv("HOME")) return fs::path(home) / ".local/state/weft/fabric";
  return fmt::format("/tmp/weft-{}", geteuid());
}

Result<Cluster> Cluster::create(const fs::path& directory, ClusterPlan plan) {
  const FabricKey salt = draw_secret();
  plan.id = plan.cabling.fabric = id_drawn_with(salt);
  // Through the text, so that the caller sees what every node will.
  const std::string text = format_cluster_file(plan);
  Result<ClusterPlan> parsed = parse_cluster_file(text, "");
  if (!parsed) return parsed.error();
  parsed->cabling = plan.cabling;
  parsed->settings.fabric_id = fabric_id_of(plan.id, plan.id);
  Result<Cluster> cluster = arrange(directory, std::move(*parsed));
  if (!cluster) return cluster;
  cluster->salts_id_ = plan.id;

  Status status = make_own_directory(cluster->directory_);
  if (status) status = keep_earlier_fabrics_files(directory);
  if (status) status = write_secret(directory / "key");
  if (status) status = write_secret(directory / "token");
  if (status) status = write_secret(directory / "salt", salt);
  // Hosts' sockets may lie inside. Each file there is private by its own mode.
  if (status && plan.is_shared && chmod(directory.c_str(), 0711) != 0) {
    status = system_error("cannot share " + directory.string(), ErrorCode::kStorage);
  }
  if (status) status = write_private_file(cluster->new_fabric_mark(), plan.id + "\n");
  if (status) status = write_private_file(directory / kClusterFile, text);
  if (status) unlink((directory / kCablingFile).c_str());
  if (status && plan.cabling.is_planned()) status = cluster->save_cabling(plan.cabling);
  if (!status) return status.error();
  use_names(cluster->topology().labels());
  return cluster;
}

Status Cluster::save_cabling(const Cabling& cabling) const {
  ClusterPlan changed = plan_;
  changed.cabling = cabling;
  if (const Result<Cluster> fits = arrange(directory_, std::move(changed)); !fits) {
    return fits.error();
  }
  return replace_private_file(directory_ / kCablingFile, format_cabling_file(cabling),
                              directory_ / kClusterFile);
}

// A host that only cluster.toml lists does no harm, so it comes there first and leaves there last.
Status Cluster::save_hosts(const ClusterPlan& changed) const {
  const Result<Cluster> next = arrange(directory_, changed);
  if (!next) return next.error();
  const fs::path path = directory_ / kClusterFile;
  const bool grows = next->places_.size() > places_.size();
  Status status = grows ? replace_private_file(path, format_cluster_file(changed), path) : Status();
  if (status && changed.cabling.is_planned()) status = next->save_cabling(changed.cabling);
  if (status && !grows) status = replace_private_file(path, format_cluster_file(changed), path);
  return status;
}

Status Cluster::copy_cabling_to(const fs::path& directory) const {
  unlink((directory / kCablingFile).c_str());
  if (!plan_.cabling.is_planned()) return {};
  return write_private_file(directory / kCablingFile, format_cabling_file(plan_.cabling));
}

Result<Cluster> Cluster::load(const fs::path& directory, const fs::path& cabling_directory,
                              CablingDetail detail) {
  const fs::path path = directory / kClusterFile;
  if (is_missing(path)) {
    return Error{ErrorCode::kInvalid,
                 fmt::format("there is no fabric in {}; start one with `weft up`, or name its "
                             "directory with --fabric",
                             directory.string())};
  }
  const Result<std::string> text = read_text_file(path);
  if (!text) return text.error();
  Result<ClusterPlan> plan = parse_cluster_file(*text, path.string());
  if (!plan) return plan.error();
  const Result<FabricKey> salt = read_secret(directory / "salt");
  const std::string salts_id = salt ? id_drawn_with(*salt) : plan->id;
  if (!plan->id.empty()) {
    plan->settings.fabric_id = fabric_id_of(plan->id, salts_id);
  } else if (salt) {
    plan->settings.fabric_id = salt->hash("fabric");  // As in the records of release 0.3.
  }
  Result<Cabling> cabling = read_cabling(cabling_directory.empty() ? directory : cabling_directory,
                                         *plan, salts_id, detail);
  if (!cabling) return cabling.error();
  plan->cabling = std::move(*cabling);
  use_names(plan->cabling.topology.labels());
  Result<Cluster> cluster = arrange(directory, std::move(*plan));
  if (!cluster) return cluster;
  cluster->salts_id_ = salts_id;
  if (cluster->plan_.cabling.is_planned()) cluster->detail_ = detail;
  return cluster;
}

Result<Cabling> Cluster::read_cabling(const fs::path& directory, const ClusterPlan& plan,
                                      const std::string& salts_id, CablingDetail detail) {
  const fs::path path = directory / kCablingFile;
  if (is_missing(path)) return Cabling();
  const Result<std::string> text = read_text_file(path);
  if (!text) return text.error();
  Result<Cabling> cabling = parse_cabling_file(*text, path.string(), plan.settings.shape, detail);
  // An operator may keep a cluster.toml of their own, and take all the rest from `weft init`.
  if (!cabling || cabling->fabric == plan.id || cabling->fabric == salts_id) return cabling;
  return invalid(
      "{} is another fabric's: its `fabric` is not the `id` in cluster.toml. Copy this fabric's "
      "over it, or move it away if this one has none",
      path.string());
}

Result<Cluster> Cluster::arrange(const fs::path& directory, ClusterPlan plan) {
  const auto refuse = [&](const std::string& why) {
    return Error{ErrorCode::kInvalid,
                 fmt::format("{}: {}", (directory / kClusterFile).string(), why)};
  };
  Cluster cluster;
  if (plan.switches == SwitchKind::kExternal) {
    cluster.addresses_before_plan_ = addresses_of_listed_hosts(plan);
  }
  if (const Status status = follow_cabling(plan); !status) return refuse(status.error().message);
  cluster.directory_ = fs::absolute(directory);
  for (int machine = 0; machine < std::ssize(plan.machines); ++machine) {
    int port = plan.machines[machine].address.port() + 1;
    for (const NodeId node : plan.machines[machine].nodes) {
      if (node.is_switch() && plan.is_native()) {
        return refuse(fmt::format("{} switches run on no machine; remove {} from `nodes`",
                                  name_of(plan.switches), node.name()));
      }
      if (!cluster.places_.emplace(node, Place{machine, port}).second) {
        return refuse(node.name() + " is listed twice; give it to one machine");
      }
      port += ports_of(node, plan);
    }
    if (port > 65536) {
      return refuse(
          fmt::format("machine {} needs ports up to {}; start from a lower port, or use "
                      "more machines",
                      machine, port));
    }
  }
  std::vector<NodeId> nodes = all_nodes(plan.settings, plan.switches);
  if (plan.has_hosts_in_cabling() || plan.switches == SwitchKind::kIp) {
    std::erase_if(nodes, [&](NodeId node) {
      return node.is_host() && !plan.cabling.topology.contains(node) && !cluster.contains(node);
    });
  }
  for (const NodeId node : nodes) {
    if (!cluster.contains(node)) return refuse(node.name() + " runs nowhere; add it to a machine");
  }
  if (nodes.size() != cluster.places_.size()) {
    return refuse("more controllers are listed than [fabric] has; raise `controllers`");
  }
  if (const Status fits = check_switches(plan); !fits) return refuse(fits.error().message);
  plan.settings.release = release();
  plan.settings.as_written = settings_as_written(plan);
  plan.settings.rate_is_nominal = !plan.network.shaped;
  plan.settings.management_stall = 100ms;  // Daemons and controllers share cores on any network.
  if (plan.switches == SwitchKind::kProcess && plan.machines.size() > 1) {
    plan.settings.spine_stall = 3s;
  }
  cluster.plan_ = std::move(plan);
  if (cluster.settings().fabric_id != 0) {
    cluster.plan_.settings.as_written[kFabricIdSetting] = cluster.fabric_name();
  }
  return cluster;
}

Result<KeyRing> read_key_file(const fs::path& path) {
  return read_secret<KeyRing>(path);
}

Status Cluster::write_keys(const KeyRing& keys) const {
  return replace_private_file(key_file(), keys.to_text(), key_file());
}

Result<FabricKey> Cluster::read_salt() const {
  return read_secret(directory_ / "salt");
}

Status Cluster::check_salt() const {
  const Result<FabricKey> salt = read_salt();
  if (salt || plan_.id.empty() || is_missing(directory_ / "salt")) return {};
  return salt.error();
}

std::string name_of_fabric(uint64_t fabric_id) {
  return fmt::format("{:016x}", fabric_id);
}

Result<std::string> Cluster::read_token() const {
  const Result<FabricKey> token = read_secret(directory_ / "token");
  if (!token) return token.error();
  return token->to_text();
}

std::vector<int> Cluster::machines_here() const {
  std::vector<int> here;
  for (int machine = 0; machine < std::ssize(plan_.machines); ++machine) {
    if (open_udp_socket(launcher_address(machine).with_port(0), 0)) here.push_back(machine);
  }
  return here;
}

Address Cluster::management_address(NodeId node) const {
  const Place& place = places_.at(node);
  return launcher_address(place.machine).with_port(place.first_port);
}

Result<Address> Cluster::management_address(const Label& label) {
  return Address::resolve(label.address, kPlannedHostPort + 1);
}

std::optional<Address> Cluster::address_before_plan(NodeId host) const {
  const auto found = addresses_before_plan_.find(host);
  return found == addresses_before_plan_.end() ? std::nullopt : std::optional(found->second);
}

Address Cluster::link_address(NodeId node, Port port) const {
  const Address first = management_address(node);
  return first.with_port(first.port() + 1 + port);
}

Address Cluster::source_address(NodeId host, int source_port) const {
  return link_address(host, kMostLanes + source_port);
}

fs::path Cluster::state_root() const {
  return plan_.state_root.empty() ? directory_ : directory_ / plan_.state_root;
}

fs::path Cluster::node_directory(NodeId node) const {
  return state_root() / topology().label_of(node).name;
}

fs::path Cluster::state_directory(NodeId node) const {
  return node_directory(node) / "state";
}

fs::path Cluster::log_file(NodeId node) const {
  return node_directory(node) / "log";
}

fs::path Cluster::client_socket(HostId host) const {
  return node_directory(NodeId::host(host)) / "socket";
}

}  // namespace weft
