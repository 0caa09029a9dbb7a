#include "lab/testbed/kernel/kernel_faults.h"

#include <bpf/bpf.h>
#include <fmt/core.h>

#include <ranges>

#include "daemon/native/native_nic.h"
#include "io/shell.h"
#include "lab/testbed/kernel/filters.h"
#include "srv6/switch_config.h"

namespace weft {
namespace {

constexpr int kUsualMostSegments = 65535;

bool is_for_kernel(const Fault& fault) {
  using enum FaultKind;
  if (fault.kind == kLoss) return !fault.by_size && fault.burst == 0s;
  if (fault.data_only) return false;
  return fault.kind == kDown || fault.kind == kFlap || fault.kind == kBlackhole ||
         fault.kind == kDegrade || fault.kind == kKill;
}

bool is_same(const InjectedFault& one, const InjectedFault& other) {
  return one.fault == other.fault && one.at == other.at && one.until == other.until;
}

}  // namespace

Status check_fault_suits(const Fault& fault, SwitchKind switches, bool is_shaped) {
  const auto refuse = [&](std::string_view why) {
    return Error{
        ErrorCode::kInvalid,
        fmt::format("the fault \"{}{}{}\" cannot be made: {}; remove it, or use switches = "
                    "\"process\"",
                    name_of(fault.kind), fault.where().empty() ? "" : " ", fault.where(), why)};
  };
  if ((switches == SwitchKind::kExternal || switches == SwitchKind::kIp) &&
      (fault.is_on_link() || fault.node.is_switch() || fault.node.is_plane())) {
    return refuse("Weft has no control over external switches and their links");
  }
  if (switches != SwitchKind::kProcess &&
      std::ranges::any_of(fault.starved_nodes(), &NodeId::is_switch)) {
    return refuse("only switches that are processes can be starved");
  }
  if (switches != SwitchKind::kKernel) return {};
  if (!is_for_kernel(fault)) {
    return refuse(
        "kernel switches take only down, flap, blackhole without data_only, degrade, kill, and "
        "loss without by_size or burst");
  }
  if (fault.kind == FaultKind::kDegrade && !is_shaped) return refuse("unshaped links have no rate");
  return {};
}

Result<std::unique_ptr<KernelFaults>> KernelFaults::open(const Cluster& cluster,
                                                         const KernelFabric& fabric,
                                                         int most_faults) {
  const int map = bpf_map_create(BPF_MAP_TYPE_ARRAY, "weft_hits", sizeof(int), sizeof(uint64_t),
                                 packets_hit_entry(most_faults), nullptr);
  if (map < 0) return system_error("cannot make a BPF map", ErrorCode::kUnavailable, -map);
  std::unique_ptr<KernelFaults> faults(new KernelFaults(cluster, fabric));
  faults->counters_ = Descriptor(map);
  return faults;
}

std::vector<Link> KernelFaults::links_of(const InjectedFault& injected) const {
  std::vector<Link> links = injected.fault.directions(plan_.settings.shape);
  std::erase_if(
      links, [this](Link link) { return !plan_.cabling.topology.has_cable(link.from, link.to); });
  return links;
}

void KernelFaults::set(const InjectedFault& injected) {
  wanted_.erase(injected.id);
  if (links_of(injected).empty()) return;
  wanted_.emplace(injected.id, injected);
  counted_.insert(injected.id);
}

Status KernelFaults::apply(Instant now) {
  std::erase_if(wanted_, [now](const auto& entry) { return entry.second.until <= now; });
  Status status = apply_segmentation();
  if (status) status = apply_filters();
  return status ? apply_rates(now) : status;
}

Status KernelFaults::apply_filters() {
  // A fault that has only been given new times keeps its place, so that it never lapses.
  for (auto next = attached_.begin(); next != attached_.end();) {
    const auto old = next++;
    const auto wanted = wanted_.find(old->first);
    if (wanted != wanted_.end() && links_of(wanted->second) == links_of(old->second)) continue;
    if (Status detached = detach(old->second); !detached) return detached;
    attached_.erase(old);
  }
  for (const auto& [id, injected] : wanted_) {
    if (attached_.contains(id) && is_same(attached_.at(id), injected)) continue;
    attached_.insert_or_assign(id, injected);
    if (Status attached = attach(injected); !attached) return attached;
  }
  return {};
}

Status KernelFaults::attach(const InjectedFault& injected) {
  const Result<Descriptor> program = load_fault_program(injected, counters_);
  if (!program) return program.error();
  for (const Link link : links_of(injected)) {
    Status status = fabric_.namespace_of(link.to).enter(
        [&] { return fault_filter(injected.id, link).attach(*program); });
    if (!status) return status;
  }
  return {};
}

Status KernelFaults::detach(const InjectedFault& injected) {
  for (const Link link : links_of(injected)) {
    Status status = fabric_.namespace_of(link.to).enter([&] {
      fault_filter(injected.id, link).detach();
      return Status();
    });
    if (!status) return status;
  }
  return {};
}

// A veth carries a host's batch of packets whole, and a fault must meet them one by one.
Status KernelFaults::apply_segmentation() {
  if (!NativeNic::may_group(plan_)) return {};
  std::set<Link> faulty;
  for (const auto& [id, injected] : wanted_) {
    for (const Link link : links_of(injected)) faulty.insert(link);
  }
  std::vector<Link> changed;
  std::ranges::set_symmetric_difference(faulty, segmented_, std::back_inserter(changed));
  segmented_ = faulty;
  for (const Link link : changed) {
    Status status =
        run_at(link.from, fmt::format("ip link set dev {} gso_max_segs {}", link.to.numbered_name(),
                                      faulty.contains(link) ? 1 : kUsualMostSegments));
    if (!status) return status;
  }
  return {};
}

Status KernelFaults::apply_rates(Instant now) {
  std::map<Link, double> shares;
  for (const auto& [link, share] : shares_of_rate_) shares[link] = 1;
  for (const auto& [id, injected] : wanted_) {
    if (injected.fault.kind != FaultKind::kDegrade || !injected.is_active(now)) continue;
    for (const Link link : links_of(injected)) {
      shares.try_emplace(link, 1).first->second *= injected.fault.share;
    }
  }
  for (const auto& [link, share] : shares) {
    if (std::exchange(shares_of_rate_[link], share) == share) continue;
    const Rate rate = plan_.settings.link_rate * share;
    Status status = run_at(link.from, "tc -batch -",
                           srv6::rate_commands(plan_.settings, link.to.numbered_name(), rate));
    if (!status) return status;
  }
  return {};
}

Status KernelFaults::run_at(NodeId node, const std::string& command,
                            const std::string& input) const {
  return fabric_.namespace_of(node).enter([&] { return run_shell(command, input); });
}

void KernelFaults::add_hits(std::map<int, FaultRecord>& records) const {
  const auto read = [this](int entry) {
    uint64_t count = 0;
    bpf_map_lookup_elem(counters_.get(), &entry, &count);
    return count;
  };
  for (const int id : counted_) {
    records[id].packets_hit += read(packets_hit_entry(id));
    records[id].data_packets_hit += read(data_packets_hit_entry(id));
  }
}

void KernelFaults::reset() {
  const uint64_t zero = 0;
  for (const int id : std::exchange(counted_, {})) {
    for (const int entry : {packets_hit_entry(id), data_packets_hit_entry(id)}) {
      bpf_map_update_elem(counters_.get(), &entry, &zero, BPF_ANY);
    }
  }
}

}  // namespace weft
