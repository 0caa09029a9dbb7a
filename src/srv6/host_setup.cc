#include "srv6/host_setup.h"

#include <arpa/inet.h>
#include <fmt/core.h>
#include <ifaddrs.h>
#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include <memory>
#include <optional>

#include "core/wire/ip_header.h"
#include "io/shell.h"
#include "srv6/addresses.h"
#include "srv6/bpf_assembler.h"
#include "srv6/tc_filter.h"

namespace weft::srv6 {
namespace {

using enum BpfAssembler::Register;

TcFilter checksum_filter(const std::string& interface) {
  return {interface, TcFilter::kEgress, kUdpPort};
}

// The kernel sums the address that a packet is sent to, which is the whole segment list. The
// receiver sums what is left of it: the host's segment. So this takes the switches' segments back
// out of the checksum. It needs no table of paths (journal/native-checksum.md).
std::vector<bpf_insn> checksum_program() {
  constexpr int kDestinationPortAt = kUdpAt + 2;
  constexpr int kChecksumAt = kUdpAt + 6;
  BpfAssembler program;
  program.skip_rest_unless_in_block();
  program.load_from_packet(BPF_B, kNextHeaderAt);
  program.skip_rest_if(BPF_JNE, kResult, IPPROTO_UDP);
  program.load_from_packet(BPF_H, kDestinationPortAt);
  program.skip_rest_if(BPF_JLT, kResult, kCheckPort);
  program.skip_rest_if(BPF_JGE, kResult, port_of_lane(kMostLanes));

  program.apply(BPF_MOV, kSaved, 0);
  for (int segment = 0; segment < std::ssize(SegmentList().nodes); ++segment) {
    program.load_from_packet(BPF_H, kSegmentsAt + 2 * segment);
    program.unless(BPF_JGE, kResult, NodeId::host(0).bits(),
                   [&] { program.apply(BPF_ADD, kSaved, kResult); });
  }
  program.to_network_order(kSaved);
  program.apply(BPF_MOV, kArgument1, kPacket);
  program.apply(BPF_MOV, kArgument2, kChecksumAt);
  program.apply(BPF_MOV, kArgument3, kSaved);  // These four bytes were summed,
  program.apply(BPF_MOV, kArgument4, 0);       // and these should have been.
  program.apply(BPF_MOV, kArgument5, BPF_F_PSEUDO_HDR | BPF_F_MARK_MANGLED_0 | 4);
  program.call(BPF_FUNC_l4_csum_replace);
  return program.finish();
}

struct InterfaceState {
  int mtu = 0;
  bool is_up = false;
  std::string bus_address;
};

std::optional<InterfaceState> state_of(const std::string& interface) {
  const Descriptor socket(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ifreq request{};
  if (interface.size() >= IFNAMSIZ) return std::nullopt;
  interface.copy(request.ifr_name, IFNAMSIZ - 1);
  if (ioctl(socket.get(), SIOCGIFMTU, &request) != 0) return std::nullopt;
  const int mtu = request.ifr_mtu;
  if (ioctl(socket.get(), SIOCGIFFLAGS, &request) != 0) return std::nullopt;
  const bool is_up = (request.ifr_flags & IFF_UP) != 0;
  ethtool_drvinfo driver{.cmd = ETHTOOL_GDRVINFO};
  request.ifr_data = reinterpret_cast<char*>(&driver);
  ioctl(socket.get(), SIOCETHTOOL, &request);
  return InterfaceState{mtu, is_up, driver.bus_info};
}

struct LocalAddress {
  in6_addr address;
  NodeId host;  // In whose locator it lies.
  std::string interface;

  bool is(const in6_addr& other) const { return IN6_ARE_ADDR_EQUAL(&address, &other); }
  bool is_only_a_mark() const { return !is(address_of({{host}})); }
};

std::vector<LocalAddress> addresses_here() {
  std::vector<LocalAddress> found;
  ifaddrs* first = nullptr;
  if (getifaddrs(&first) != 0) return found;
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> owner(first, freeifaddrs);
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr == nullptr || entry->ifa_addr->sa_family != AF_INET6) continue;
    const in6_addr& address = reinterpret_cast<const sockaddr_in6*>(entry->ifa_addr)->sin6_addr;
    in6_addr unmarked = address;
    unmarked.s6_addr16[7] = 0;
    const std::optional<NodeId> node = node_at(unmarked);
    if (node && node->is_host()) found.push_back({address, *node, entry->ifa_name});
  }
  return found;
}

// A host that was set up while its fabric had one plane has no marks, and only its first port.
std::optional<std::string> interface_of(const Shape& shape, NodeId host, Port port) {
  std::vector<LocalAddress> own = addresses_here();
  std::erase_if(own, [host](const LocalAddress& local) { return local.host != host; });
  for (const LocalAddress& local : own) {
    if (local.is(mark_of_port(shape, host, port))) return local.interface;
  }
  if (port == 0 && own.size() == 1 && !own.front().is_only_a_mark()) return own.front().interface;
  return std::nullopt;
}

// A host that has moved would keep the route of its old number, whose next hop is gone, and which
// the kernel prefers if that number was the lower. Nor may two interfaces be marked as one port, or
// one as two.
Status forget_earlier_uses(NodeId host, const in6_addr& mark, const std::string& interface) {
  std::string commands;
  for (const LocalAddress& local : addresses_here()) {
    const bool is_outdated =
        local.interface == interface ? local.host != host ||
                                           (local.is_only_a_mark() && !local.is(mark))
                                     : local.is(mark);
    if (!is_outdated) continue;
    commands += fmt::format(
        "route flush exact {1} via {2} dev {0}\n"
        "address flush dev {0} to {3}/128\n"
        "address flush dev {0} to {4}\n",
        local.interface, block_prefix(), gateway_of(local.host), link_local(local.host),
        locator(local.host));
  }
  return commands.empty() ? Status() : run_shell("ip -6 -batch -", commands);
}

std::string text_of(const in6_addr& address) {
  std::array<char, INET6_ADDRSTRLEN> text{};
  return inet_ntop(AF_INET6, &address, text.data(), text.size());
}

// Only a route by that interface counts: a default route to the management network would not do.
bool has_route(NodeId host, NodeId leaf, int interface) {
  const Descriptor socket(::socket(AF_INET6, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  setsockopt(socket.get(), SOL_SOCKET, SO_BINDTOIFINDEX, &interface, sizeof(interface));
  const sockaddr_in6 loop{.sin6_family = AF_INET6,
                          .sin6_port = htons(kUdpPort),
                          .sin6_addr = address_of({{leaf, host}})};
  return connect(socket.get(), reinterpret_cast<const sockaddr*>(&loop), sizeof(loop)) == 0;
}

}  // namespace

Status set_up_port(const ClusterPlan& plan, NodeId host, Port port, const std::string& interface) {
  const std::optional<InterfaceState> state = state_of(interface);
  if (!state) {
    return Error{ErrorCode::kInvalid,
                 fmt::format("there is no interface {}; `ip link` lists them", interface)};
  }
  const Result<Descriptor> program = load_tc_program("weft_checksum", checksum_program());
  if (!program) return program.error();

  const in6_addr mark = mark_of_port(plan.settings.shape, host, port);
  if (Status forgotten = forget_earlier_uses(host, mark, interface); !forgotten) return forgotten;

  // Each port of each host has a metric of its own, so that their routes can stand together.
  constexpr int kUsualMetric = 1024;
  const std::string commands = fmt::format(
      "link set dev {0} mtu {1} up\n"
      "address replace {2}/64 dev {0} nodad\n"
      "address replace {3}/128 dev {0} nodad\n"
      "address replace {7}/128 dev {0} nodad\n"
      "route replace {4} via {5} dev {0} metric {6}\n",
      interface, std::max(state->mtu, port_mtu(plan)), link_local(host), address_text(host),
      block_prefix(), gateway_of(host), kUsualMetric + port * NodeId::kMostHosts + host.index(),
      text_of(mark));
  if (Status done = run_shell("ip -batch -", commands); !done) return done;
  return checksum_filter(interface).attach(*program);
}

Status check_port(const Cluster& cluster, NodeId host, Port port) {
  const Shape& shape = cluster.settings().shape;
  const in6_addr mark = mark_of_port(shape, host, port);
  const std::optional<std::string> interface = interface_of(shape, host, port);
  const auto refuse = [&](const std::string& lack, const std::string& other_mend = "") {
    return Error{ErrorCode::kUnavailable,
                 fmt::format("{}; as root, run `weft setup {} --interface {} --fabric {}`{}", lack,
                             host.name(), shape.planes > 1 ? "NAMES" : interface.value_or("NAME"),
                             cluster.directory().string(), other_mend)};
  };
  if (!interface) {
    return refuse(fmt::format("no interface has the address of {}, {}", host.name(), text_of(mark)),
                  shape.planes > 1 ? ", with the names of those that are cabled to its leaves"
                                   : ", with the name of the one that is cabled to its leaf");
  }
  const InterfaceState state = state_of(*interface).value_or(InterfaceState());
  if (!state.is_up) return refuse(*interface + " is down");
  if (const int needed = cluster.settings().payload_bytes + kHeaderBytes; state.mtu < needed) {
    return refuse(fmt::format("the MTU of {} is {}, and a full packet needs {}", *interface,
                              state.mtu, needed),
                  fmt::format(", or write payload = \"{}B\" in every copy of cluster.toml",
                              (state.mtu - kHeaderBytes) / 8 * 8));
  }
  const auto index = static_cast<int>(if_nametoindex(interface->c_str()));
  if (!has_route(host, shape.neighbour(host, port), index)) {
    return refuse(fmt::format("there is no route to {} by {}", block_prefix(), *interface));
  }
  if (!checksum_filter(*interface).is_attached()) {
    return refuse(
        *interface +
        " lacks the filter that corrects UDP checksums, so every packet would be dropped");
  }
  return {};
}

Result<Interface> find_port(const Cluster& cluster, NodeId host, Port port) {
  if (const Status ready = check_port(cluster, host, port); !ready) return ready.error();
  const std::string name = interface_of(cluster.settings().shape, host, port).value_or("");
  const InterfaceState state = state_of(name).value_or(InterfaceState());
  return Interface{name, static_cast<int>(if_nametoindex(name.c_str())), state.mtu,
                   state.bus_address};
}

}  // namespace weft::srv6
