#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "config/cabling.h"
#include "config/fabric_table.h"
#include "core/base/result.h"
#include "core/settings/settings.h"
#include "core/wire/key_ring.h"
#include "io/address.h"

namespace weft {

// Below the ports that the kernel hands out by itself, with room for 2,048 hosts on one machine.
inline constexpr int kDefaultPort = 17000;

// The first port of a host that a cabling plan gives an address. A controller may share its
// machine.
inline constexpr int kPlannedHostPort = kDefaultPort + 100;

// On an IP network a datagram begins with its source's number, since an address may have several
// hosts, and NAT may change it.
inline constexpr int kSourceBytes = 2;

// All that goes before a payload there, with such addresses.
int ip_header_bytes(int family);

// One machine of a fabric, and its nodes. It listens on one run of ports, from its address's on:
// first its launcher's, then for each node in turn one for management and one for each link. On an
// IP network a host has, in place of those for links, one for each lane and then its source ports.
struct Machine {
  Address address;
  std::vector<NodeId> nodes;

  int ports_needed(const Shape& shape) const;
};

// The nodes that are processes: the switches if they are, the controllers and the hosts, in that
// order.
std::vector<NodeId> all_nodes(const Settings& settings, SwitchKind switches = SwitchKind::kProcess);

// How a daemon reaches its ports.
enum class NicKind : uint8_t { kSockets, kDpdk };
inline constexpr std::string_view kNicKindNames[] = {"sockets", "dpdk"};

// How packets cross the real network. The protocol never sees these, and `weftd` ignores
// those that concern emulated links: the ticks and max_lag.
struct NetworkOptions {
  bool shaped = true;     // If not, link_rate only sizes the windows.
  bool offload = true;    // Use GSO and GRO where the kernel has them.
  bool bundling = true;   // Put several packets in one datagram where they fit.
  int run_length = 0;     // Packets that a native NIC sends as one. 0 goes by its thread's load.
  int mtu = 0;            // Of the network between the machines. 0 asks the kernel.
  Duration tick = 400us;  // How often a busy node wakes, if links are shaped.

  // How long a switch waits for a late process, whose packets would otherwise come as a burst. With
  // it run-timing's longest overloads were 0.9 to 1.8 ms; none is recorded with no waiting at all,
  // so the gain itself was not measured. Off, since it made rings that are bound by latency 20 to
  // 22% slower. The planner sets it on fast links, which have bursts. See journal/one-watermark.md.
  Duration max_lag{};

  // How often a switch sends a part-filled datagram on a busy link to another machine. Off, since
  // it delays packets. The planner sets it on crowded machines, where a datagram costs more than
  // its bytes. See journal/a-leaf-that-keeps-up.md.
  Duration far_tick{};

  // How seldom a host may wake deep in a long call. Three ticks save a fifth of its processor time.
  // Off, since its packets and news of links wait that long. The planner sets it on crowded
  // machines. See journal/what-a-wake-costs.md.
  Duration bulk_tick{};

  // Over shared memory, DPDK moves half as much again on each core. Off, since it needs huge
  // pages, privileges and a ConnectX, and has met no physical adapter. Turn it on where the
  // daemon's cores are the limit. See journal/dpdk.md.
  NicKind nic = NicKind::kSockets;
  std::vector<std::string> dpdk_eal = {"--in-memory"};
  std::string dpdk_device = "{pci}";  // Each port's {pci} address or {interface} is filled in.
};

// What a cluster file says: a fabric's settings, and which nodes run on which machines.
struct ClusterPlan {
  // Drawn with the fabric. Empty in a file that was written by hand, or by a release up to 0.3.
  std::string id;

  Settings settings;
  std::vector<std::pair<std::string, double>> tuning;  // Applied to `settings` on loading.
  SwitchKind switches = SwitchKind::kProcess;
  NetworkOptions network;
  std::vector<Machine> machines;

  // From cabling.toml. A Cluster fills in the full grid if there is no such file.
  Cabling cabling;

  // Endpoints. With them a standby can take over once a lease of 2 s ends; what that gains was not
  // measured. Off, since etcd is one more service to run, jobs go on without a controller, and one
  // controller can use SQLite. Name them if drains and the metrics must outlive its machine. See
  // journal/bugs/h19-a-useless-leader.md and journal/bugs/w16-a-late-save-in-etcd.md.
  std::vector<std::string> etcd;

  Duration telemetry_period = 1s;

  // Whether, on an IP network, the controller shows status and metrics to other machines that lack
  // the token. Off, since such a network has strangers on it. Turn it on where it has none, for a
  // browser that cannot use a tunnel. See journal/plain-ip-sockets.md.
  bool has_public_page = false;

  // Where the nodes keep their state, logs and sockets. Empty means the fabric's directory.
  std::filesystem::path state_root;

  // Whether daemons serve every user of their machine, and not only their own and root. Jobs can
  // then run as users who cannot read the key, each with its own names, files and share. Neither
  // that gain nor its cost was measured. Off, since it opens the socket to everybody. Turn it on
  // where jobs do not run as the fabric's user. See journal/tenants.md.
  bool is_shared = false;

  // Whether hosts put their packets straight on an interface, and not in a tunnel to a process.
  bool is_native() const { return switches != SwitchKind::kProcess; }

  // Whether that interface is one of their kernel's.
  bool has_interfaces() const { return is_native() && switches != SwitchKind::kMemory; }

  // Whether hosts' addresses are in the cabling plan, so that the cluster file lists no hosts.
  bool has_hosts_in_cabling() const {
    return switches == SwitchKind::kExternal && cabling.is_planned();
  }
};

// What `weft init` writes for a network of real switches, and what the simulator assumes unless a
// scenario says otherwise: a microsecond of cable, and an eighth of the two hosts' half
// microseconds. The hosts measure the rest, and no such switch stalls.
inline void suit_to_hardware(Settings& settings) {
  settings.hop_delay = 1125ns;
  settings.auto_measures = true;
  settings.stall_allowance = 0s;
}

std::string name_of_fabric(uint64_t fabric_id);

Result<KeyRing> read_key_file(const std::filesystem::path& path);

// A fabric, as every command and node finds it: a directory with cluster.toml, the key, the
// operator's token and perhaps cabling.toml. Each machine has a copy, or all share one.
class Cluster {
 public:
  // The fabric that commands use when not given --fabric: $WEFT_FABRIC, or one for each user.
  static std::filesystem::path default_directory();

  // Writes the directory, with a new id, and new secrets that only their owner can read. The files
  // of a fabric that was there are kept in .fabric-NAME.
  static Result<Cluster> create(const std::filesystem::path& directory, ClusterPlan plan);

  // Also puts the cabling plan's names in use, throughout the process.
  static Result<Cluster> load(const std::filesystem::path& directory,
                              const std::filesystem::path& cabling_directory = {},
                              CablingDetail detail = CablingDetail::kWhole);

  // Itself, but loaded again if that was without the cabling's nodes and cables.
  Result<Cluster> with_cables() const {
    return detail_ == CablingDetail::kWhole ? *this : load(directory_);
  }

  // What cabling.toml says now. If there is none, the result is not planned.
  Result<Cabling> read_cabling() const { return read_cabling(directory_, plan_, salts_id_); }

  // Replaces cabling.toml, if the rest of the fabric agrees with it. This object stays as it was.
  Status save_cabling(const Cabling& cabling) const;

  // Likewise both files, for a plan that has gained hosts or lost some.
  Status save_hosts(const ClusterPlan& changed) const;

  // Puts the cabling that this was loaded with where a later load() can find it.
  Status copy_cabling_to(const std::filesystem::path& directory) const;

  const std::filesystem::path& directory() const { return directory_; }
  const ClusterPlan& plan() const { return plan_; }
  const Settings& settings() const { return plan_.settings; }
  const Topology& topology() const { return plan_.cabling.topology; }
  const std::vector<Machine>& machines() const { return plan_.machines; }

  // Both refuse a file that others can read.
  Result<KeyRing> read_keys() const { return read_key_file(key_file()); }
  Result<std::string> read_token() const;

  // Replaces the key file all at once, and durably.
  Status write_keys(const KeyRing& keys) const;
  std::filesystem::path key_file() const { return directory() / "key"; }

  // Unlike the key it never changes, since tenants' names and fabric_name() depend on it.
  Result<FabricKey> read_salt() const;

  // Fails if a salt that cannot be read leaves fabric_name() in doubt.
  Status check_salt() const;

  // What its records are kept under: a digest of `id` and the salt, so either makes a fabric new.
  std::string fabric_name() const { return name_of_fabric(settings().fabric_id); }

  // The `id` that was drawn with the salt. Without a salt, the one in the cluster file.
  const std::string& salts_id() const { return salts_id_; }

  // A file that exists until a controller has saved its first record. It holds the salts_id() that
  // it was made for, or nothing.
  std::filesystem::path new_fabric_mark() const { return directory() / "new-fabric"; }

  bool contains(NodeId node) const { return places_.contains(node); }
  int machine_of(NodeId node) const { return places_.at(node).machine; }

  // The machines whose addresses belong to the one we run on.
  std::vector<int> machines_here() const;

  Address launcher_address(int machine) const { return plan_.machines[machine].address; }  // TCP.
  Address management_address(NodeId node) const;                                           // UDP.
  Address link_address(NodeId node, Port port) const;                                      // UDP.
  Address api_address(NodeId controller) const { return management_address(controller); }  // TCP.

  // On an IP network: where a host's lane receives, and where the host sends from. Both are UDP.
  Address lane_address(NodeId host, int lane) const { return link_address(host, lane); }
  Address source_address(NodeId host, int source_port) const;

  // Where a host listens whose label has this address.
  static Result<Address> management_address(const Label& label);

  // On real switches, where the cluster file puts a host, if it lists it. A daemon that started
  // before its machine had a cabling plan listens there until it stops.
  std::optional<Address> address_before_plan(NodeId host) const;

  // A node's disk: what a restart keeps, and what `disk = "empty"` takes away.
  std::filesystem::path state_directory(NodeId node) const;
  std::filesystem::path log_file(NodeId node) const;
  std::filesystem::path client_socket(HostId host) const;

  // Holds all three, and whatever else belongs to one node.
  std::filesystem::path node_directory(NodeId node) const;
  std::filesystem::path state_root() const;

 private:
  struct Place {
    int machine = 0;
    int first_port = 0;
  };

  static Result<Cabling> read_cabling(const std::filesystem::path& directory,
                                      const ClusterPlan& plan, const std::string& salts_id,
                                      CablingDetail detail = CablingDetail::kWhole);
  static Result<Cluster> arrange(const std::filesystem::path& directory, ClusterPlan plan);

  std::filesystem::path directory_;
  ClusterPlan plan_;
  CablingDetail detail_ = CablingDetail::kWhole;
  std::string salts_id_;  // The `id` that was drawn with the salt.
  std::map<NodeId, Place> places_;
  std::map<NodeId, Address> addresses_before_plan_;
};

}  // namespace weft
