#include "core/control/cable_tests.h"

#include <fmt/format.h>

#include <algorithm>

#include "core/control/last_paths.h"
#include "core/control/leader_term.h"

namespace weft {

void CableTests::take_results(const pb::CableTest& passed, const Shape& shape) {
  if (passed.id() != id_) return;
  for (const uint32_t bits : passed.cables()) {
    if (shape.contains(Link::from_bits(bits))) passed_.insert(bits);
  }
}

std::vector<CableTests::Owed> CableTests::owed(const LeaderTerm& term, const Topology& cabling,
                                               const std::set<Drain>& drains, Instant now) const {
  const std::vector<Link> drained = links_of(drains, term.shape());
  const std::set<Link> dead = failed_links(term, /*lossy_will_do=*/true);
  const auto is_out = [&](Link link) {
    return dead.contains(link) || std::ranges::binary_search(drained, link);
  };
  std::vector<bool> can_test(term.shape().hosts());
  for (const NodeId host : term.poller().hosts()) {
    can_test[host.index()] = term.may_be_member(host) && !term.liveness(host).is_silent(now) &&
                             cabling.has_same_node(term.topology(), host);
  }

  std::vector<Owed> owed;
  for (const NodeId leaf : cabling.leaves()) {
    std::vector<NodeId> uplinks;
    std::vector<NodeId> proved;  // Hosts whose own cable has passed.
    std::vector<NodeId> unproved;
    for (const NodeId other : cabling.neighbours(leaf)) {
      const Link cable{leaf, other};
      if (is_out(cable) && is_out(cable.reversed())) continue;
      if (!other.is_host()) {
        uplinks.push_back(other);
      } else if (can_test[other.index()] && has_passed(cable)) {
        proved.push_back(other);
      } else if (can_test[other.index()]) {
        unproved.push_back(other);
        owed.push_back({cable, other});
      }
    }
    // A host's own cable is on each of its loops, and must not spoil the test of an uplink.
    const std::vector<NodeId>& testers = proved.empty() ? unproved : proved;
    for (size_t turn = 0; turn < uplinks.size() && !testers.empty(); ++turn) {
      const Link cable{leaf, uplinks[turn]};
      if (!has_passed(cable)) owed.push_back({cable, testers[turn % testers.size()]});
    }
  }
  return owed;
}

std::string describe_unproved(const std::set<Link>& cables, const Topology& cabling) {
  constexpr size_t kMostNamed = 8;
  if (cables.empty()) return "";
  std::vector<std::string> names;
  for (const Link cable : cables) {
    if (names.size() == kMostNamed) {
      names.push_back(fmt::format("and {} more", cables.size() - kMostNamed));
      break;
    }
    names.push_back(cabling.label_of(cable.from).name + "-" + cabling.label_of(cable.to).name);
  }
  return fmt::format("No test data came back over {}. ", fmt::join(names, ", "));
}

}  // namespace weft
