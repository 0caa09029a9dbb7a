#include "check/ip_check.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "check/diagnosis.h"

namespace weft::check {
namespace {

constexpr double kShareOfLink = 0.05;  // Jobs may be running.

// Each takes a route of its own, so one faulty link is not taken for a firewall.
constexpr int kRoutesOfProbe = 4;

// The sizes that are tried where a full packet is lost: those of common networks and tunnels.
constexpr int kUsualMtus[] = {1280, 1380, 1400, 1420, 1450, 1460,
                              1500, 4200, 8500, 8896, 8950, 9000};

// From a host to another.
using Pair = std::pair<NodeId, NodeId>;

// Each host probes those 1, 2, 4... places after it, and the one before. So the work grows little
// faster than the hosts, and still crosses every boundary between groups of them.
std::set<Pair> choose_pairs(const std::vector<NodeId>& hosts) {
  std::set<Pair> pairs;
  for (size_t from = 0; from < hosts.size(); ++from) {
    for (size_t step = 1; step < hosts.size(); step *= 2) {
      const NodeId to = hosts[(from + step) % hosts.size()];
      pairs.emplace(hosts[from], to);
      if (step == 1) pairs.emplace(to, hosts[from]);
    }
  }
  return pairs;
}

// Who is to blame for the pairs that failed.
struct Blame {
  std::vector<NodeId> receivers;  // Every probe to them failed.
  std::vector<NodeId> senders;  // Every probe from them failed, and a receiver does not explain it.
  std::vector<Pair> others;
};

Blame lay_blame(const std::set<Pair>& tried, const std::set<Pair>& failed) {
  std::set<NodeId> hear;
  std::set<NodeId> are_heard;
  for (const Pair& pair : tried) {
    if (failed.contains(pair)) continue;
    are_heard.insert(pair.first);
    hear.insert(pair.second);
  }
  std::set<NodeId> receivers;
  std::set<NodeId> senders;
  Blame blame;
  for (const auto& [from, to] : failed) {
    if (!hear.contains(to)) {
      receivers.insert(to);
    } else if (!are_heard.contains(from)) {
      senders.insert(from);
    } else {
      blame.others.emplace_back(from, to);
    }
  }
  blame.receivers.assign(receivers.begin(), receivers.end());
  blame.senders.assign(senders.begin(), senders.end());
  return blame;
}

class IpCheck {
 public:
  IpCheck(const Cluster& cluster, Network& network)
      : cluster_(cluster),
        network_(network),
        header_bytes_(ip_header_bytes(cluster.launcher_address(0).family())),
        full_bytes_(header_bytes_ + cluster.settings().payload_bytes) {}

  Result<IpReport> run(const std::vector<NodeId>& hosts) {
    const std::set<NodeId> answering = network_.hosts_that_answer(hosts);
    for (const NodeId host : hosts) {
      if (!answering.contains(host)) note_silence(host);
    }
    std::set<Pair> pairs = choose_pairs({answering.begin(), answering.end()});
    Status status = find_blocked_ports(pairs);
    if (status) status = find_small_mtus(pairs);
    if (!status) return status.error();
    report_.hosts_proven = static_cast<int>(hosts.size() - suspects_.size());
    return report_;
  }

 private:
  struct Trial {
    int lane = 0;
    int ip_bytes = 0;  // 0 for the smallest.
  };

  // For each trial, the pairs for which no packet arrived.
  Result<std::vector<std::set<Pair>>> find_failures(const std::set<Pair>& pairs,
                                                    const std::vector<Trial>& trials) {
    std::vector<Probe> probes;
    for (const auto& [from, to] : pairs) {
      for (const auto [lane, ip_bytes] : trials) {
        probes.push_back(
            {.route = {from, to}, .packets = kRoutesOfProbe, .lane = lane, .ip_bytes = ip_bytes});
      }
    }
    const Result<std::vector<Fate>> fates = network_.send(probes, kShareOfLink);
    if (!fates) return fates.error();
    std::vector<std::set<Pair>> failed(trials.size());
    for (size_t index = 0; index < probes.size(); ++index) {
      const Route& route = probes[index].route;
      if ((*fates)[index].packets == 0) failed[index % trials.size()].emplace(route[0], route[1]);
    }
    return failed;
  }

  // Leaves in `pairs` those whose first lanes hear each other.
  Status find_blocked_ports(std::set<Pair>& pairs) {
    std::vector<Trial> trials(cluster_.settings().lanes);
    for (int lane = 0; Trial & trial : trials) trial.lane = lane++;
    const auto failed = find_failures(pairs, trials);
    if (!failed) return failed.error();
    std::set<Pair> failed_on_any;
    std::map<NodeId, std::set<int>> ports;  // By receiver.
    for (const Trial& trial : trials) {
      for (const Pair& pair : (*failed)[trial.lane]) {
        failed_on_any.insert(pair);
        ports[pair.second].insert(cluster_.lane_address(pair.second, trial.lane).port());
      }
    }
    note("blocked_port", lay_blame(pairs, failed_on_any), [&](NodeId host) {
      const std::set<int>& blocked = ports[host];
      return std::pair(blocked.empty() ? "No packet arrives"
                                       : fmt::format("No packet arrives at UDP port {}",
                                                     fmt::join(blocked, ", ")),
                       fmt::format("Let UDP ports {} through every firewall between the hosts.",
                                   range_of(host)));
    });
    for (const Pair& pair : failed->front()) pairs.erase(pair);
    return {};
  }

  Status find_small_mtus(const std::set<Pair>& pairs) {
    const auto full = find_failures(pairs, {{.ip_bytes = full_bytes_}});
    if (!full) return full.error();
    const std::set<Pair>& too_small = full->front();
    std::vector<Trial> trials;
    for (const int mtu : kUsualMtus) {
      if (mtu < full_bytes_) trials.push_back({.ip_bytes = mtu});
    }
    const auto failed = find_failures(too_small, trials);
    if (!failed) return failed.error();
    const auto first_to_fail = std::ranges::find_if_not(*failed, &std::set<Pair>::empty);
    const int fits =
        first_to_fail == failed->begin() ? 0 : trials[first_to_fail - failed->begin() - 1].ip_bytes;
    note("wrong_mtu", lay_blame(pairs, too_small), [&](NodeId /*host*/) {
      return std::pair(
          fmt::format("The MTU is too small: packets of {} bytes are lost", full_bytes_),
          fits == 0 ? fmt::format("Raise the MTU on that way to {}.", full_bytes_)
                    : fmt::format("Packets of {} bytes arrive. Raise the MTU on that way, or write "
                                  "payload = \"{}B\" under [fabric] in every copy of cluster.toml.",
                                  fits, (fits - header_bytes_) / 8 * 8));
    });
    return {};
  }

  // `explain` gives the symptom and the advice for a host.
  template <typename Explain>
  void note(const char* kind, const Blame& blame, Explain explain) {
    const auto add = [&](NodeId host, std::vector<std::string> subjects, const std::string& way) {
      const auto [symptom, advice] = explain(host);
      report_.findings.push_back(
          {kind, std::move(subjects), fmt::format("{} {}.", symptom, way), advice});
      suspects_.insert(host);
    };
    for (const NodeId host : blame.receivers) {
      add(host, {host.name()}, "on the way to " + describe(host));
    }
    for (const NodeId host : blame.senders) {
      add(host, {host.name()}, "on the way from " + describe(host));
    }
    std::map<NodeId, std::vector<std::string>> senders_by_receiver;
    for (const auto& [from, to] : blame.others) senders_by_receiver[to].push_back(from.name());
    for (auto [to, names] : senders_by_receiver) {
      const std::string way = fmt::format("on the way from {} to {}", listed(names), describe(to));
      names.insert(names.begin(), to.name());
      add(to, names, way);
    }
  }

  void note_silence(NodeId host) {
    report_.findings.push_back(
        {"silent_host",
         {host.name()},
         fmt::format("{} does not answer.", describe(host)),
         fmt::format("Start its daemon with this fabric's files, and let UDP ports {} through.",
                     range_of(host))});
    suspects_.insert(host);
  }

  std::string describe(NodeId host) const {
    return fmt::format("{} ({})", host.name(), cluster_.management_address(host).ip());
  }

  std::string range_of(NodeId host) const {
    const Machine& machine = cluster_.machines()[cluster_.machine_of(host)];
    const int first = machine.address.port();
    return fmt::format("{} to {}", first,
                       first + machine.ports_needed(cluster_.settings().shape) - 1);
  }

  const Cluster& cluster_;
  Network& network_;
  const int header_bytes_;
  const int full_bytes_;
  std::set<NodeId> suspects_;
  IpReport report_;
};

}  // namespace

Result<IpReport> check_ip_network(const Cluster& cluster, const std::vector<NodeId>& hosts,
                                  Network& network) {
  return IpCheck(cluster, network).run(hosts);
}

}  // namespace weft::check
