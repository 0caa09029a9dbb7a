#include "check/diagnosis.h"

#include <fmt/format.h>

#include <algorithm>
#include <span>

#include "core/wire/packet.h"

namespace weft::check {
namespace {

constexpr size_t kMostListed = 8;

class Diagnosis {
 public:
  Diagnosis(const ClusterPlan& plan, const std::set<NodeId>& hosts, const Evidence& evidence)
      : cabling_(plan.cabling),
        topology_(plan.cabling.topology),
        full_size_(plan.settings.payload_bytes + kHeaderBytes),
        hosts_(hosts),
        evidence_(evidence) {}

  std::vector<Finding> run() {
    find_silent_hosts();
    for (const Trait trait : kTraits) {
      find_switches(trait);
      if (trait == Trait::kSmall) {
        find_swaps(topology_.hosts());
        find_swaps(topology_.switches());
      }
      find_cables(trait);
    }
    find_refused_turns();
    find_unproven();
    return std::move(findings_);
  }

 private:
  std::string port(Link link) const { return name_of_port(cabling_, link); }

  std::vector<std::string> ports(const std::vector<Link>& links) const {
    std::vector<std::string> names;
    for (const Link link : links) names.push_back(port(link));
    return names;
  }

  // The links that leave a node and meet a condition.
  template <typename Condition>
  std::vector<Link> links_from(NodeId node, Condition is_wanted) const {
    std::vector<Link> links;
    for (const NodeId far : topology_.neighbours(node)) {
      if (is_wanted(Link{node, far})) links.push_back({node, far});
    }
    return links;
  }

  bool passes(NodeId node, Trait trait) const {
    return !links_from(node, [&](Link link) { return evidence_.is_proven(link, trait); }).empty();
  }

  bool is_guilty(Link link, Trait trait) const {
    return !explained_.contains(link) && evidence_.is_to_blame({link}, trait) &&
           (trait == Trait::kSmall || evidence_.is_proven(link, Trait::kSmall));
  }

  void explain_cable(Link link) { explained_.insert({link, link.reversed()}); }

  void explain_node(NodeId node) {
    for (const NodeId far : topology_.neighbours(node)) explain_cable({node, far});
  }

  void find_silent_hosts() {
    std::vector<std::string> names;
    for (const NodeId host : topology_.hosts()) {
      if (hosts_.contains(host)) continue;
      names.push_back(host.name());
      explain_node(host);
    }
    if (names.empty()) return;
    findings_.push_back(
        {"silent_host", names, "No answer on the management network from " + listed(names) + ".",
         "Start weftd there, with a copy of this directory. If it exits, it says why."});
  }

  // A switch is blamed if nothing has passed it, though packets that could have were sent to it.
  void find_switches(Trait trait) {
    for (const NodeId node : topology_.switches()) {
      const auto has_brought_probes = [&](Link link) {
        return evidence_.was_tried(link.reversed()) &&
               (link.to.is_host() || passes(link.to, trait));
      };
      if (passes(node, trait) || links_from(node, has_brought_probes).empty()) continue;
      if (trait != Trait::kSmall && !passes(node, Trait::kSmall)) continue;
      findings_.push_back(about_switch(node.name(), trait));
      explain_node(node);
    }
  }

  Finding about_switch(const std::string& name, Trait trait) const {
    if (trait == Trait::kFull) {
      return {"mtu",
              {name},
              fmt::format("{} passes small packets, but none of {} bytes.", name, full_size_),
              fmt::format("Give its ports an MTU of {} or more.", full_size_)};
    }
    if (trait == Trait::kMarked) {
      return {"remarked",
              {name},
              fmt::format("Packets that pass {} lose their DSCP of {}.", name, kPriorityDscp),
              "Have it trust DSCP, and not rewrite it."};
    }
    return {"no_forwarding",
            {name},
            fmt::format(
                "No packet passes {}, by any of its cables. It does not shift segments, or is off.",
                name),
            fmt::format("See that it has its SID, with the behaviour uN, and its routes: load what "
                        "`weft export` prints for {}.",
                        name)};
  }

  // A neighbour sends to the switch's own address, which is right on any port. So a switch still
  // receives by cables that are in each other's ports, but what it sends goes to the wrong
  // neighbour. The same goes for a host with several ports.
  void find_swaps(const std::vector<NodeId>& nodes) {
    for (const NodeId node : nodes) {
      const std::vector<Link> links = links_from(node, [&](Link link) {
        return is_guilty(link, Trait::kSmall) &&
               evidence_.is_proven(link.reversed(), Trait::kSmall);
      });
      if (links.size() < 2) continue;
      std::vector<std::string> neighbours;
      std::vector<std::string> planned;
      for (const Link link : links) {
        neighbours.push_back(link.to.name());
        planned.push_back(
            fmt::format("{} to {}", cabling_.end_of(link), cabling_.end_of(link.reversed())));
        explain_cable(link);
      }
      findings_.push_back(
          {"swapped", ports(links),
           fmt::format("{} receives from {}, but what it sends them is lost. Their "
                       "cables seem to be swapped at {}.",
                       node.name(), listed(neighbours), node.name()),
           fmt::format("Join {}. If they are joined so, check {}'s {}.", listed(planned),
                       node.name(),
                       node.is_host() ? "order of interfaces in `weft setup`" : "routes")});
    }
  }

  void find_cables(Trait trait) {
    for (const Link cable : topology_.cables()) {
      const bool out = is_guilty(cable, trait);
      const bool back = is_guilty(cable.reversed(), trait);
      if (!out && !back) continue;
      findings_.push_back(about_cable(out ? cable : cable.reversed(), out && back, trait));
      explain_cable(cable);
    }
  }

  Finding about_cable(Link link, bool is_both_ways, Trait trait) const {
    const std::vector<std::string> ends = ports({link, link.reversed()});
    const std::string where = fmt::format(
        fmt::runtime(is_both_ways ? "between {} and {}" : "from {} to {}"), ends[0], ends[1]);
    if (trait == Trait::kFull) {
      return {"mtu", ends,
              fmt::format("Small packets pass {}, but none of {} bytes.", where, full_size_),
              fmt::format("Give both ports an MTU of {} or more.", full_size_)};
    }
    if (trait == Trait::kMarked) {
      return {"remarked", ends,
              fmt::format("Packets lose their DSCP of {} {}.", kPriorityDscp, where),
              "Have both ports trust DSCP, and not rewrite it."};
    }
    const std::string text = fmt::format("Nothing passes {}.", where);
    if (is_both_ways) {
      return {"dead_cable", ends, text,
              "See that both ports are up, and that one cable joins them. Two such cables may have "
              "been exchanged."};
    }
    return {"one_way", ends, text,
            link.from.is_host()
                ? "Run `weft setup` on the host. If its NIC computes checksums itself, try "
                  "`ethtool -K INTERFACE tx off`."
                : fmt::format("Check {}'s route and neighbour entry for {}, and then the optics.",
                              link.from.name(), link.to.name())};
  }

  void find_refused_turns() {
    for (const NodeId node : topology_.switches()) {
      const std::vector<Link> links = links_from(node, [&](Link link) {
        const Step turn{link.reversed(), /*is_turn=*/true};
        return evidence_.is_proven(link, Trait::kSmall) &&
               evidence_.is_to_blame(turn, Trait::kSmall) &&
               evidence_.is_proven(turn.link, Trait::kSmall);
      });
      if (links.empty()) continue;
      findings_.push_back(
          {"no_turn", ports(links),
           fmt::format("{} does not send a packet back out of the port that it came in by: {}.",
                       node.name(), listed(ports(links))),
           "Allow that (it may be called hairpin or same-interface forwarding). Hosts test links "
           "by such loops, and without them blame sound ones."});
    }
  }

  void find_unproven() {
    std::vector<std::string> names;
    for (const Link cable : topology_.cables()) {
      for (const Link link : {cable, cable.reversed()}) {
        if (!explained_.contains(link) && evidence_.doubts_about(Step{link}) > 0) {
          names.push_back(link.name());
        }
      }
    }
    if (names.empty()) return;
    findings_.push_back(
        {"unproven", names,
         fmt::format(
             "These are not proven, and probes cannot tell which of them is at fault, if any: {}.",
             listed(names)),
         "Mend whatever else is listed, and check again. If that is nothing, inspect these "
         "cables."});
  }

  const Cabling& cabling_;
  const Topology& topology_;
  const int full_size_;
  const std::set<NodeId>& hosts_;
  const Evidence& evidence_;
  std::set<Link> explained_;
  std::vector<Finding> findings_;
};

}  // namespace

std::vector<Finding> diagnose(const ClusterPlan& plan, const std::set<NodeId>& hosts,
                              const Evidence& evidence) {
  return Diagnosis(plan, hosts, evidence).run();
}

std::string name_of_port(const Cabling& cabling, Link link) {
  if (cabling.ports.contains(link)) return cabling.end_of(link);
  const bool is_only_port =
      link.from.is_host() && cabling.topology.neighbours(link.from).size() < 2;
  return is_only_port ? link.from.name()
                      : fmt::format("{}'s port to {}", link.from.name(), link.to.name());
}

std::string listed(const std::vector<std::string>& names) {
  const size_t shown = names.size() <= kMostListed ? names.size() - 1 : kMostListed;
  if (shown == 0) return names.front();
  return fmt::format("{} and {}", fmt::join(std::span(names).first(shown), ", "),
                     shown + 1 == names.size() && shown < kMostListed
                         ? names.back()
                         : fmt::format("{} more", names.size() - shown));
}

}  // namespace weft::check
