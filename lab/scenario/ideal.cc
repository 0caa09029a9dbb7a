#include "lab/scenario/ideal.h"

#include <algorithm>
#include <limits>
#include <set>

namespace weft {
namespace {

// The bytes that a step puts on each cut. A host's links out, or a rack's, are the cut from it to
// no node, and those in the cut from no node to it. A rack goes by its leaf in the first plane.
class Traffic {
 public:
  explicit Traffic(const Shape& shape) : shape_(shape) {}

  void add_on_host_links(HostId from, HostId to, double bytes) {
    cuts_[{NodeId::host(from), NodeId()}] += bytes;
    cuts_[{NodeId(), NodeId::host(to)}] += bytes;
  }

  void add_between_leaves(LeafId from, LeafId to, double bytes) {
    if (from == to) return;
    cuts_[{NodeId::leaf(from), NodeId()}] += bytes;
    cuts_[{NodeId(), NodeId::leaf(to)}] += bytes;
    cuts_[{NodeId::leaf(from), NodeId::leaf(to)}] += bytes;
  }

  void add(HostId from, HostId to, double bytes) {
    add_on_host_links(from, to, bytes);
    if (shape_.planes > 1) cuts_[{NodeId::host(from), NodeId::host(to)}] += bytes;
    add_between_leaves(shape_.rack_of(from), shape_.rack_of(to), bytes);
  }

  // By leaves, since there are four million pairs of hosts at full size. Of the hosts in a rack
  // whose cables are sound, one stands for all in the cuts between pairs.
  void add_all_to_all(std::span<const HostId> hosts, double size, const std::set<HostId>& harmed) {
    std::vector<HostId> distinct;
    std::set<int> represented;
    std::map<LeafId, double> hosts_on;
    for (HostId host : hosts) {
      add_on_host_links(host, host, size);
      ++hosts_on[shape_.rack_of(host)];
      if (shape_.planes > 1 &&
          (harmed.contains(host) || represented.insert(shape_.rack_of(host)).second)) {
        distinct.push_back(host);
      }
    }
    const double part = size / static_cast<double>(hosts.size() - 1);
    for (const HostId from : distinct) {
      for (const HostId to : distinct) {
        if (from != to) cuts_[{NodeId::host(from), NodeId::host(to)}] += part;
      }
    }
    for (const auto& [from, senders] : hosts_on) {
      for (const auto& [to, receivers] : hosts_on) {
        add_between_leaves(from, to, senders * receivers * part);
      }
    }
  }

  void add_parts(const Workload& workload, int step, int group) {
    const std::span<const HostId> hosts = workload.group(group);
    for (int from = 0; from < std::ssize(hosts); ++from) {
      const std::vector<uint64_t> parts = workload.parts_sent(step, group, from);
      for (int to = 0; to < std::ssize(hosts); ++to) {
        if (parts[to] > 0) add(hosts[from], hosts[to], static_cast<double>(parts[to]));
      }
    }
  }

  void add_all_reduce(std::span<const HostId> ranks, Algorithm algorithm, double size) {
    const size_t count = ranks.size();
    const double sent = 2 * size * static_cast<double>(count - 1) / static_cast<double>(count);
    for (size_t rank = 0; rank < count; ++rank) {
      if (algorithm == Algorithm::kRing) {
        add(ranks[rank], ranks[(rank + 1) % count], sent);
      } else {
        for (size_t distance = 1; distance < count; distance *= 2) {
          add(ranks[rank], ranks[rank ^ distance], size / static_cast<double>(distance));
        }
      }
    }
  }

  const std::map<Link, double>& cuts() const { return cuts_; }

 private:
  Shape shape_;
  std::map<Link, double> cuts_;
};

double share_left_by(const Fault& fault) {
  if (fault.fails_links()) return 0;
  if (fault.kind == FaultKind::kDegrade) return fault.share;
  return fault.kind == FaultKind::kBackground ? 1 - fault.share : 1;
}

}  // namespace

Ideal::Ideal(const Scenario& scenario)
    : shape_(scenario.settings.shape), rate_(scenario.settings.link_rate) {
  std::set<Duration> changes = {Duration::zero(), kForever};
  for (const Fault& fault : scenario.faults) changes.insert({fault.at, fault.until});
  changes_.assign(changes.begin(), changes.end());

  for (const Fault& fault : scenario.faults) {
    const double strict = share_left_by(fault);
    if (strict == 1) continue;
    for (const Link link : fault.links) {
      if (link.touches_host()) with_harmed_cable_.insert(link.host_end().index());
    }
    const double lenient = fault.is_lossy() ? 1 - fault.share : strict;
    for (Link link : fault.directions(shape_)) {
      std::vector<Capacity>& capacities = harmed_[link];
      capacities.resize(changes_.size() - 1);
      for (size_t period = 0; period < capacities.size(); ++period) {
        if (!fault.is_active(changes_[period])) continue;
        capacities[period].strict *= strict;
        capacities[period].lenient *= lenient;
      }
    }
  }
}

Ideal::Loads Ideal::loads(const Workload& workload, int step, const std::set<HostId>& left) const {
  const Job& job = workload.job();
  const auto size = static_cast<double>(job.size);
  const bool has_fixed_pairs =
      job.algorithm == Algorithm::kRing || job.algorithm == Algorithm::kHalvingDoubling;
  if (job.has_tensor() && !has_fixed_pairs) return loads_of_any_algorithm(workload, left);
  Traffic traffic(shape_);
  for (int group = 0; group < job.groups; ++group) {
    if (job.kind == JobKind::kAllToAll) {
      traffic.add_all_to_all(workload.group(group), size, with_harmed_cable_);
    }
    if (job.kind == JobKind::kUnevenAllToAll) traffic.add_parts(workload, step, group);
    if (job.kind == JobKind::kAllReduce) {
      traffic.add_all_reduce(workload.group(group), job.algorithm, size);
    }
  }
  for (const Transfer& transfer : workload.transfers(step)) {
    traffic.add(transfer.from, transfer.to, static_cast<double>(transfer.bytes));
  }
  Loads loads;
  for (const auto& [cut, bytes] : traffic.cuts()) {
    double& most = loads[profile_of_cut(cut)];
    most = std::max(most, bytes);
  }
  return loads;
}

// What holds for a group's hosts holds for the leaves that it spans, whose uplinks all groups
// share.
Ideal::Loads Ideal::loads_of_any_algorithm(const Workload& workload,
                                           const std::set<HostId>& left) const {
  const Job& job = workload.job();
  const auto size = static_cast<double>(job.size);
  Loads loads;
  Parties leaves;
  for (int group = 0; group < job.groups; ++group) {
    std::map<NodeId, double> own_hosts;
    std::map<NodeId, double> own_leaves;
    for (const HostId host : workload.group(group)) {
      if (left.contains(host)) continue;
      ++own_hosts[NodeId::host(host)];
      ++own_leaves[NodeId::leaf(shape_.rack_of(host))];
    }
    if (own_hosts.size() < 2) continue;
    Parties hosts;
    hosts.add(job.kind, own_hosts, size);
    add_loads(loads, hosts);
    leaves.add(job.kind, own_leaves, size);
  }
  if (leaves.together > 0) add_loads(loads, leaves);
  return loads;
}

// In an all-gather each of N parties sends its own parts and receives the others, and all together
// carry the tensor N - 1 times. A reduce-scatter is that backwards, and an all-reduce is both.
void Ideal::Parties::add(JobKind kind, const std::map<NodeId, double>& hosts, double size) {
  if (hosts.size() < 2) return;
  double all = 0;
  for (const auto& [node, count] : hosts) all += count;
  for (const auto& [node, count] : hosts) {
    const double own = size * count / all;
    if (kind == JobKind::kAllReduce) {
      sent[node] += size;
      received[node] += size;
    } else {
      sent[node] += kind == JobKind::kAllGather ? own : size - own;
      received[node] += kind == JobKind::kAllGather ? size - own : own;
    }
  }
  together += (kind == JobKind::kAllReduce ? 2 : 1) * size * static_cast<double>(hosts.size() - 1);
}

void Ideal::add_loads(Loads& loads, const Parties& parties) const {
  const auto add = [&loads](const Profile& profile, double bytes) {
    double& most = loads[profile];
    most = std::max(most, bytes);
  };
  for (const bool is_sending : {true, false}) {
    Profile together(changes_.size() - 1);
    for (const auto& [node, bytes] : is_sending ? parties.sent : parties.received) {
      const Link up{node, NodeId()};
      const Profile profile = profile_of_cut(is_sending ? up : up.reversed());
      std::ranges::transform(together, profile, together.begin(), std::plus());
      add(profile, bytes);
    }
    add(together, parties.together);
  }
}

Ideal::Profile Ideal::profile_of_cut(Link cut) const {
  Capacities sum = constant(0);
  for (int plane = 0; plane < shape_.planes; ++plane) {
    widen(sum, cut.touches_host() ? between_hosts(cut, plane) : between_racks(cut, plane));
  }
  Profile profile;
  for (const auto& [strict, lenient] : sum) profile.push_back(strict > 0 ? strict : lenient);
  return profile;
}

double Ideal::seconds(const Loads& loads, Duration start) const {
  double longest = 0;
  for (const auto& [profile, bytes] : loads) {
    double left = bytes;
    double drained = std::numeric_limits<double>::infinity();
    for (size_t period = 0; period < profile.size(); ++period) {
      const Duration begin = std::max(changes_[period], start);
      const Duration end = changes_[period + 1];
      const double capacity = profile[period] * rate_.bytes_per_second();
      if (end <= begin || capacity == 0) continue;
      if (end == kForever || left <= capacity * to_seconds(end - begin)) {
        drained = to_seconds(begin - start) + left / capacity;
        break;
      }
      left -= capacity * to_seconds(end - begin);
    }
    longest = std::max(longest, drained);
  }
  return longest;
}

void Ideal::widen(Capacities& sum, const Capacities& beside) {
  for (size_t period = 0; period < sum.size(); ++period) {
    sum[period].strict += beside[period].strict;
    sum[period].lenient += beside[period].lenient;
  }
}

void Ideal::narrow(Capacities& least, const Capacities& behind) {
  for (size_t period = 0; period < least.size(); ++period) {
    least[period] = {std::min(least[period].strict, behind[period].strict),
                     std::min(least[period].lenient, behind[period].lenient)};
  }
}

// An end that is no node stands for anybody, so such a link is sound.
Ideal::Capacities Ideal::of_link(Link link) const {
  const auto found = harmed_.find(link);
  return found == harmed_.end() ? constant(1) : found->second;
}

Ideal::Capacities Ideal::between_hosts(Link cut, int plane) const {
  Capacities least = constant(1);
  if (cut.from.is_host()) narrow(least, of_link(shape_.link_from(cut.from, plane)));
  if (cut.to.is_host()) narrow(least, of_link(shape_.link_from(cut.to, plane).reversed()));
  if (cut.from.is_host() && cut.to.is_host()) {
    const Link racks{shape_.neighbour(cut.from, 0), shape_.neighbour(cut.to, 0)};
    if (racks.from != racks.to) narrow(least, between_racks(racks, plane));
  }
  return least;
}

const Ideal::Capacities& Ideal::between_racks(Link cut, int plane) const {
  const auto [known, is_new] = between_racks_.try_emplace({cut, plane}, constant(0));
  Capacities& sum = known->second;
  if (!is_new) return sum;
  const auto leaf_of = [&](NodeId rack) {
    return rack.is_none() ? rack : NodeId::leaf(shape_.leaf_at(plane, rack.index()));
  };
  for (int at = 0; at < shape_.spines; ++at) {
    const NodeId spine = NodeId::spine(shape_.spine_at(plane, at));
    Capacities route = of_link({leaf_of(cut.from), spine});
    narrow(route, of_link({spine, leaf_of(cut.to)}));
    widen(sum, route);
  }
  // One of several planes carries no more than the rack's ports in it.
  for (const NodeId rack : {cut.from, cut.to}) {
    if (rack.is_none() || shape_.planes == 1) continue;
    Capacities ports = constant(0);
    for (int position = 0; position < shape_.hosts_per_leaf; ++position) {
      const Link down = shape_.link_from(leaf_of(rack), position);
      widen(ports, of_link(rack == cut.to ? down : down.reversed()));
    }
    narrow(sum, ports);
  }
  return sum;
}

}  // namespace weft
