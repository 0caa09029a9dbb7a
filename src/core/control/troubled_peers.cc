#include "core/control/troubled_peers.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

namespace weft {
namespace {

// Beyond these the trouble is everywhere, and more names would say nothing.
constexpr int kMostTroubledEnds = 8;

using EndOfPair = HostId TroubledPair::*;

// A host or a rack, at one end of some pairs.
struct SharedEnd {
  bool is_rack;
  bool is_sender;
  int number;

  auto operator<=>(const SharedEnd&) const = default;
};

std::array<SharedEnd, 4> ends_of(const TroubledPair& pair, const Shape& shape) {
  return {{{false, true, pair.from},
           {false, false, pair.to},
           {true, true, shape.rack_of(pair.from)},
           {true, false, shape.rack_of(pair.to)}}};
}

// A host wins over its rack, unless that explains more.
SharedEnd commonest_end(std::span<const TroubledPair> pairs, const Shape& shape) {
  std::map<SharedEnd, int> counts;
  for (const TroubledPair& pair : pairs) {
    for (const SharedEnd& end : ends_of(pair, shape)) ++counts[end];
  }
  return std::ranges::max_element(counts, {}, &decltype(counts)::value_type::second)->first;
}

// Such as "host3", "leaf1" or "12 hosts".
std::string name_of_end(std::span<const TroubledPair> pairs, EndOfPair end, const Shape& shape) {
  std::set<HostId> hosts;
  for (const TroubledPair& pair : pairs) hosts.insert(pair.*end);
  if (hosts.size() == 1) return host_name(*hosts.begin());
  const int rack = shape.rack_of(*hosts.begin());
  if (rack == shape.rack_of(*hosts.rbegin())) return NodeId::leaf(rack).name();
  return fmt::format("{} hosts", hosts.size());
}

Problem problem_of(std::span<const TroubledPair> pairs, bool is_at_sender, const Shape& shape) {
  const std::string from = name_of_end(pairs, &TroubledPair::from, shape);
  const std::string to = name_of_end(pairs, &TroubledPair::to, shape);
  const std::string& subject = is_at_sender ? from : to;
  int silent = 0;
  int loss = 0;
  for (const TroubledPair& pair : pairs) {
    silent += pair.silent_paths;
    loss = std::max(loss, pair.loss_in_ten_thousand);
  }
  if (loss > 0) {
    return {ProblemKind::kLossyLink, subject,
            fmt::format("paths from {} to {} lose up to {:.1f}% of their packets: check the cables "
                        "of {}",
                        from, to, loss / 100.0, subject)};
  }
  return {
      ProblemKind::kFailedLink, subject,
      fmt::format("{} of the paths from {} to {} deliver{} nothing, and others are in use: check "
                  "the links between their switches, and their MTUs",
                  silent, from, to, silent == 1 ? "s" : "")};
}

}  // namespace

std::vector<TroubledPair> troubled_pairs(const LeaderTerm& term, Instant now) {
  std::vector<TroubledPair> pairs;
  for (const NodeId host : term.poller().hosts()) {
    if (term.liveness(host).is_silent(now)) continue;
    for (const auto& peer : term.telemetry().node(host).telemetry.troubled_peers()) {
      if (std::cmp_greater_equal(peer.host(), term.shape().hosts())) continue;
      pairs.push_back({host.index(), static_cast<HostId>(peer.host()),
                       static_cast<uint16_t>(peer.silent_paths()),
                       static_cast<uint16_t>(peer.loss_in_ten_thousand())});
    }
  }
  return pairs;
}

void find_troubled_ends(std::span<const TroubledPair> pairs, const Shape& shape,
                        std::vector<Problem>& problems) {
  std::vector<TroubledPair> left(pairs.begin(), pairs.end());
  for (int named = 1; !left.empty(); ++named) {
    const SharedEnd end = commonest_end(left, shape);
    const auto explained = std::partition(left.begin(), left.end(), [&](const TroubledPair& pair) {
      return named < kMostTroubledEnds && std::ranges::count(ends_of(pair, shape), end) == 0;
    });
    problems.push_back(problem_of({explained, left.end()}, end.is_sender, shape));
    left.erase(explained, left.end());
  }
}

}  // namespace weft
