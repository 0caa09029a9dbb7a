#pragma once

#include <algorithm>
#include <functional>
#include <memory>
#include <vector>

#include "core/health/gossip.h"
#include "core/topology/planner.h"

namespace weft {

// Hosts that do nothing but gossip. Every packet takes half a round trip, unless it is dropped.
class GossipNetwork {
 public:
  struct Host {
    Host(const Timing& timing, const Shape& shape, HostId id, uint64_t seed)
        : random(seed),
          paths(plan_paths(shape, id)),
          links(timing, NodeId::host(id), observer),
          map(id, links, random),
          gossip(timing, map, links, random) {
      map.install(paths);
    }

    Observer observer;
    Random random;
    PathSet paths;
    LinkTable links;
    FabricMap map;
    Gossip gossip;
  };

  GossipNetwork(const Shape& shape, uint64_t seed)
      : settings_{.shape = shape, .link_rate = Rate::from_bits_per_second(400e9)},
        timing_(settings_),
        seeds_(seed),
        hosts_(shape.hosts()) {
    for (int id = 0; id < shape.hosts(); ++id) start(id);
  }

  const Timing& timing() const { return timing_; }
  Instant now() const { return now_; }
  Host& host(HostId id) { return *hosts_[id]; }

  // With an empty table, as after a restart.
  void start(HostId id) {
    hosts_[id] = std::make_unique<Host>(timing_, settings_.shape, id, seeds_.next());
    hosts_[id]->gossip.start(now_);
  }
  void kill(HostId id) { hosts_[id].reset(); }

  // Enters a verdict in the prober's own table, and tells nobody.
  LinkState judge(HostId prober, Link link, Condition condition = Condition::kBlackholed) {
    return host(prober).links.judge({.link = link, .condition = condition}, now_);
  }

  void announce(HostId prober, const std::vector<Link>& links,
                Condition condition = Condition::kBlackholed) {
    std::vector<LinkState> verdicts;
    verdicts.reserve(links.size());
    for (const Link link : links) verdicts.push_back(judge(prober, link, condition));
    host(prober).gossip.announce(verdicts, now_);
  }

  // Delivers all that has been sent, and then runs the timers that are due.
  void run_one_way() {
    now_ += timing_.round_trip / 2;
    std::vector<Packet> packets;
    for (const auto& each : hosts_) {
      while (auto packet = each ? each->map.transmit() : std::nullopt) packets.push_back(*packet);
    }
    for (const Packet& packet : packets) deliver(packet);
    for (const auto& each : hosts_) {
      if (!each) continue;
      if (!each->links.take_changes().empty()) each->gossip.link_changed(now_);
      if (now_ >= each->gossip.deadline()) each->gossip.expire(now_);
    }
  }

  void run_for(Duration duration) {
    for (const Instant end = now_ + duration; now_ < end;) run_one_way();
  }

  // The living hosts whose tables do not have the link as failed.
  std::vector<HostId> hosts_using(Link link) const {
    std::vector<HostId> using_it;
    for (size_t id = 0; id < hosts_.size(); ++id) {
      if (hosts_[id] && !hosts_[id]->links.has_failed(link)) using_it.push_back(id);
    }
    return using_it;
  }

  // Sees every packet that is sent.
  std::function<bool(const Packet&, const Notice&)> drops = [](auto&, auto&) { return false; };

 private:
  void deliver(const Packet& packet) {
    const Notice notice = Notice::from(packet).value();
    if (drops(packet, notice)) return;
    if (const auto& to = hosts_[packet.destination.index()]) {
      to->gossip.receive(notice, packet.source.index(), now_);
    }
  }

  Settings settings_;
  Timing timing_;
  Random seeds_;
  Instant now_;
  std::vector<std::unique_ptr<Host>> hosts_;
};

inline bool crosses(const Packet& packet, Link link) {
  const std::array ends{link.from, link.to};
  const auto& nodes = packet.segments.nodes;
  return std::search(nodes.begin(), nodes.end(), std::begin(ends), std::end(ends)) != nodes.end();
}

}  // namespace weft
