#include "check/check.h"

#include <fmt/core.h>

#include <algorithm>

#include "check/diagnosis.h"
#include "check/protocol.h"
#include "check/route_finder.h"
#include "core/wire/packet.h"

namespace weft::check {
namespace {

// Light enough to meet no full queue. One packet of a probe is enough, and a step that is still in
// doubt is tried twice more, by other routes too.
constexpr double kProbingShare = 0.2;
constexpr int kPacketsInProbe = 2;
constexpr int kSecondTries = 2;
constexpr size_t kRoutesWhenInDoubt = 6;

// Two streams at this share of a link meet at one port, and queue nowhere else.
constexpr double kStreamShare = 0.8;
constexpr Duration kStreamTime = 40ms;
constexpr int kLeastPacketsInStream = 48;
constexpr int kPriorityPeriod = 6;

// A shorter wait does not show that the port had a queue.
constexpr int kLeastPacketsQueued = 6;
constexpr Duration kLeastQueueing = 100us;

// A stall of a host can look like a port without classes, but hardly this often in a row.
constexpr int kPriorityTries = 3;

// After this many ports that hosts could not fill, and none that they could, they are too slow.
constexpr int kPortsBeforeGivingUp = 3;

class Check {
 public:
  Check(const ClusterPlan& plan, Network& network)
      : plan_(plan),
        topology_(plan.cabling.topology),
        network_(network),
        hosts_(network.hosts_that_answer(topology_.hosts())),
        routes_(topology_, hosts_, evidence_) {}

  // Hosts' cables come first, so that the rest is probed from hosts that are known to be sound.
  Status probe_cables() {
    Status status = probe(1, [](Link link) { return link.touches_host(); });
    if (status) status = probe(1, [](Link link) { return !link.touches_host(); });
    for (int tries = 0; status && tries < kSecondTries; ++tries) {
      status = probe(kRoutesWhenInDoubt, [](Link) { return true; });
    }
    report_.findings = diagnose(plan_, hosts_, evidence_);
    for (const Link cable : topology_.cables()) {
      ++report_.cables;
      report_.cables_proven +=
          evidence_.doubts_about(Step{cable}) + evidence_.doubts_about(Step{cable.reversed()}) == 0;
    }
    return status;
  }

  Status test_priority(bool every_port) {
    for (const NodeId node : topology_.switches()) {
      std::vector<std::string> without;
      std::set<bool> tested;  // By whether the port leads to a host.
      for (const NodeId far : topology_.neighbours(node)) {
        if (!every_port && tested.contains(far.is_host())) continue;
        const std::vector<Probe> streams = streams_to_fill({node, far});
        if (streams.empty()) continue;
        tested.insert(far.is_host());
        const Result<Order> order = find_order(streams);
        if (!order) return order.error();
        report_.ports_with_priority += *order == Order::kPriorityFirst;
        report_.ports_not_filled += *order == Order::kUnknown;
        if (*order == Order::kByArrival) {
          without.push_back(name_of_port(plan_.cabling, {node, far}));
        }
      }
      if (without.empty()) continue;
      report_.findings.push_back(
          {"no_priority", without,
           fmt::format("Priority packets wait behind data at {}.", listed(without)),
           fmt::format(
               "Give DSCP {} a queue of its own that is served first, on all of {}'s ports.",
               kPriorityDscp, node.name())});
    }
    return {};
  }

  const Report& report() const { return report_; }

 private:
  enum class Order { kUnknown, kByArrival, kPriorityFirst };

  // Sends probes for each step that is in doubt on the wanted cables.
  Status probe(size_t routes_each, bool (*is_wanted)(Link)) {
    std::set<Route> routes;
    for (const Link cable : topology_.cables()) {
      const Link up = cable.to.is_host() ? cable.reversed() : cable;
      for (const Step step : {Step{up}, Step{up.reversed()}, Step{up, /*is_turn=*/true}}) {
        if (!is_wanted(cable) || evidence_.doubts_about(step) == 0) continue;
        for (Route& route : routes_.routes_for(step, routes_each)) routes.insert(std::move(route));
      }
    }
    std::vector<Probe> probes;
    for (const Route& route : routes) {
      for (const Trait trait : kTraits) {
        probes.push_back(
            {route, trait == Trait::kFull, kPacketsInProbe, trait == Trait::kMarked ? 1 : 0});
      }
    }
    const Result<std::vector<Fate>> fates = network_.send(probes, kProbingShare);
    if (!fates) return fates.error();
    for (size_t index = 0; index < probes.size(); ++index) {
      const Trait trait = kTraits[index % kTraits.size()];
      const Fate& fate = (*fates)[index];
      evidence_.add(probes[index].route, trait,
                    (trait == Trait::kMarked ? fate.priority_packets : fate.packets) > 0);
    }
    return {};
  }

  // Empty unless there are routes for that over what is proven. An uplink is filled by one stream
  // that crosses it twice. Any other port gets a loop from beyond it, and a stream from elsewhere.
  std::vector<Probe> streams_to_fill(Link port) const {
    const NodeId leaf = port.from.is_leaf() ? port.from : port.to;
    const NodeId host = port.to.is_host() ? port.to : routes_.host_on(leaf, 0, true);
    if (!hosts_.contains(host)) return {};
    std::vector<Route> routes;
    if (port.to.is_spine()) {
      routes = {{host, leaf, port.to, leaf, port.to, leaf, host}};
    } else {
      const Route loop =
          port.to.is_host() ? Route{host, leaf, host} : Route{host, leaf, port.from, leaf, host};
      const std::vector<Route> others = routes_.routes_for({port}, kRoutesWhenInDoubt);
      const auto other = std::ranges::find_if(others, [&](const Route& route) {
        return route.front() != route.back() && route.front() != host;
      });
      if (other == others.end()) return {};
      routes = {loop, *other};
    }
    const auto packets = static_cast<int>(std::clamp<int64_t>(
        kStreamTime / plan_.settings.packet_time(), kLeastPacketsInStream, kMostPacketsInProbe));
    std::vector<Probe> streams;
    for (const Route& route : routes) {
      const auto is_sound = [&](Step step) {
        return (step.is_turn && step.link.from.is_spine()) || evidence_.doubts_about(step) == 0;
      };
      if (!std::ranges::all_of(steps_of(route), is_sound)) return {};
      streams.push_back({route, true, packets, kPriorityPeriod});
    }
    return streams;
  }

  Result<Order> find_order(const std::vector<Probe>& streams) {
    if (!has_filled_a_port_ && report_.ports_not_filled >= kPortsBeforeGivingUp) {
      return Order::kUnknown;
    }
    const Duration least =
        std::max(kLeastPacketsQueued * plan_.settings.packet_time(), kLeastQueueing);
    int by_arrival = 0;
    for (int unknown = 0; by_arrival < kPriorityTries && unknown < kPriorityTries;) {
      const Result<std::vector<Fate>> fates = network_.send(streams, kStreamShare);
      if (!fates) return fates.error();
      const Fate& fate = fates->front();
      if (fate.data_queueing < least || fate.priority_packets == 0) {
        ++unknown;
        continue;
      }
      has_filled_a_port_ = true;
      if (fate.priority_queueing < fate.data_queueing / 2) return Order::kPriorityFirst;
      ++by_arrival;
    }
    return by_arrival == kPriorityTries ? Order::kByArrival : Order::kUnknown;
  }

  const ClusterPlan& plan_;
  const Topology& topology_;
  Network& network_;
  const std::set<NodeId> hosts_;
  Evidence evidence_;
  const RouteFinder routes_;
  bool has_filled_a_port_ = false;
  Report report_;
};

}  // namespace

Result<Report> check_network(const ClusterPlan& plan, Network& network, PriorityTest priority) {
  Check check(plan, network);
  Status status = check.probe_cables();
  if (status && priority != PriorityTest::kNone) {
    status = check.test_priority(priority == PriorityTest::kEveryPort);
  }
  if (!status) return status.error();
  return check.report();
}

}  // namespace weft::check
