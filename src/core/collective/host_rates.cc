#include "core/collective/host_rates.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <set>

namespace weft {
namespace {

// A loss costs its repeat, and half as much again while what is gated behind it waits.
constexpr double kCostOfALoss = 1.5;

// Rates are not known more closely than this, in percent.
constexpr int kAsGoodAsFull = 95;

// One host's cables, each by its worse direction.
class Ports {
 public:
  explicit Ports(int planes) : shares_(planes, 1), lit_((1U << planes) - 1), in_use_(lit_) {}

  void note(int plane, const LinkState& state) {
    const double loss = state.loss_in_ten_thousand / 1e4;
    const double share = state.rate_in_percent / 100.0 * (1 - kCostOfALoss * loss);
    shares_[plane] = std::clamp(share, 0.01, shares_[plane]);
    if (state.failed()) in_use_ &= ~(1U << plane);
    if (state.condition == Condition::kBlackholed) lit_ &= ~(1U << plane);
  }

  // A bit for each plane in which anything gets through.
  unsigned planes() const { return lit_; }

  // In ports. A failed one is used only if there is no other.
  double rate() const {
    const unsigned used = in_use_ != 0 ? in_use_ : lit_;
    double rate = 0;
    for (size_t plane = 0; plane < shares_.size(); ++plane) {
      rate += (used >> plane & 1) * shares_[plane];
    }
    return rate;
  }

 private:
  std::vector<double> shares_;
  unsigned lit_;
  unsigned in_use_;
};

std::map<HostId, Ports> unwell_hosts(const Roster& roster, const Shape& shape, HostId self,
                                     std::span<const LinkState> links) {
  std::map<HostId, Ports> hosts;
  const auto note_if = [&](const auto& is_wanted) {
    for (const LinkState& state : links) {
      if (!state.link.touches_host() || state.condition == Condition::kHealthy) continue;
      const HostId host = state.link.host_end().index();
      const int plane = shape.plane_of(state.link.from.is_host() ? state.link.to : state.link.from);
      if (!is_wanted(host, plane) || roster.member_at(host) == Roster::kNoMember) continue;
      hosts.try_emplace(host, shape.planes).first->second.note(plane, state);
    }
  };
  // A host hears no news of a plane that it has lost, and cannot tell whether all others have lost
  // it too. So it leaves that plane to those who know, whose greater relief it then follows.
  note_if([&](HostId host, int) { return host == self; });
  const unsigned known = hosts.empty() ? ~0U : hosts.begin()->second.planes();
  note_if([&](HostId host, int plane) { return host != self && (known >> plane & 1) != 0; });

  // No plan helps a host that is cut off.
  std::erase_if(hosts, [](const auto& each) { return each.second.planes() == 0; });
  return hosts;
}

}  // namespace

std::vector<HostId> hosts_in_order(const Roster& roster) {
  std::vector<HostId> hosts;
  hosts.reserve(roster.members());
  for (const std::vector<int>& leaf : roster.by_leaf()) {
    for (const int member : leaf) hosts.push_back(roster.hosts()[member]);
  }
  return hosts;
}

std::optional<HostRates> find_host_rates(const Roster& roster, const Shape& shape, HostId self,
                                         std::span<const LinkState> links) {
  const std::map<HostId, Ports> unwell = unwell_hosts(roster, shape, self, links);
  if (unwell.empty()) return std::nullopt;

  std::set<unsigned> sets_of_planes;
  for (const auto& [host, ports] : unwell) sets_of_planes.insert(ports.planes());
  const auto is_apart = [&](const Ports& ports) {
    return std::ranges::any_of(sets_of_planes,
                               [&](unsigned other) { return (other & ports.planes()) == 0; });
  };

  // The full rate is what a quarter of the hosts reach, so the loss of a whole plane slows none.
  std::vector<double> sums(roster.members() - unwell.size(), shape.planes);
  for (const auto& [host, ports] : unwell) {
    if (!is_apart(ports)) sums.push_back(ports.rate());
  }
  if (sums.empty()) return std::nullopt;
  const auto full = sums.begin() + 3 * std::ssize(sums) / 4;
  std::ranges::nth_element(sums, full);

  const std::vector<HostId> hosts = hosts_in_order(roster);
  HostRates rates(hosts.size(), kFullRate);
  for (const auto& [host, ports] : unwell) {
    const auto percent = std::max<int64_t>(1, std::lround(kFullRate * ports.rate() / *full));
    uint8_t& rate = rates[std::ranges::lower_bound(hosts, host) - hosts.begin()];
    if (percent < kAsGoodAsFull) rate = static_cast<uint8_t>(percent);
    if (is_apart(ports)) rate = kApart;
  }
  return rates;
}

}  // namespace weft
