#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "core/base/prefetcher.h"
#include "lab/network/light_sensor.h"
#include "lab/network/link_measures.h"
#include "lab/network/load_history.h"
#include "lab/network/load_meter.h"
#include "lab/network/reaction_meter.h"
#include "lab/network/shaped_link.h"

namespace weft {

// The links that leave one host or switch, with their faults and their meters. It belongs to the
// driver: the node's state machine never sees it.
class NodeLinks {
 public:
  // Faults may be added without end to a running fabric, so the oldest that are over make room.
  static constexpr size_t kMostFaults = 4096;

  NodeLinks(const Settings& settings, NodeId self, uint64_t seed);

  // Every node is given every fault, and heeds what concerns it. The fault's times count from
  // `origin`. It replaces any other of the same id.
  void inject(int id, const Fault& fault, Instant origin);
  void inject_all(std::span<const Fault> faults, Instant origin);  // Their ids count from 0.
  void heal(int id, Instant now);

  const ShapedLink& port(Port port) const { return ports_[port].link; }

  // Not the load meter's bins, which few packets touch.
  void prefetch(Port port) const {
    constexpr size_t kCountOfABin = 2 * sizeof(int64_t);
    fetch_ahead(&ports_[port], sizeof(MeteredLink) - sizeof(LoadMeter) + kCountOfABin);
  }

  // `start` must not be before port(port).free_at().
  Passage send(Port port, const Packet& packet, Instant start) {
    return send(port, packet, start, start);
  }

  // A driver that is catching up chooses packets after their `start`. Reactions are timed by that.
  Passage send(Port port, const Packet& packet, Instant start, Instant chosen) {
    if (self_.is_host()) {
      reaction_.note(packet, chosen);
      if (background_.next_arrival() <= start) start = send_background_until(port, start);
    }
    return ports_[port].link.send(packet, start);
  }

  // Only at a switch: see ShapedLink.
  Passage send_between(Port port, const Packet& packet, Instant start, Instant end) {
    return ports_[port].link.send_between(packet, start, end);
  }

  // For a host whose link is not this object's to run.
  void note_departure(const Packet& packet, Instant time) { reaction_.note(packet, time); }

  // A switch is about to be given a packet that it will queue or drop at `port`.
  void offer(Port port, const Packet& packet, Instant now) {
    offer(port, packet.link_bytes(), now);
  }
  void offer(Port port, int link_bytes, Instant now) {
    ports_[port].load.offer(link_bytes, now, ports_[port].link);
    if (ports_[port].history) ports_[port].history->offer(link_bytes, now);
  }

  // A switch's driver takes each packet from here when it is due, offers it and queues it. On a
  // host's link, which has no queue, send() lets those that came first go first.
  BackgroundTraffic& background() { return background_; }
  const BackgroundTraffic& background() const { return background_; }

  // A port has a history only from when one is asked for. Before that, history() is null.
  void keep_history(Port port) {
    ports_[port].history = std::make_unique<LoadHistory>(finest_bin_);
  }
  const LoadHistory* history(Port port) const { return ports_[port].history.get(); }

  // For Switch::set_light. To tell the switch late, ask about an earlier time.
  Instant next_light_change() const { return light_.next_change(); }
  std::optional<LightChange> take_light_change(Instant now) { return light_.take_change(now); }
  void forget_light() { light_.forget(); }

  LinkMeasures measures(Instant now);

 private:
  struct MeteredLink {
    ShapedLink link;
    std::unique_ptr<LoadHistory> history;
    LoadMeter load;
  };

  void add(int id, const Fault& fault, Instant origin);
  void spread_faults();
  Instant send_background_until(Port port, Instant time);

  NodeId self_;
  std::vector<MeteredLink> ports_;
  BackgroundTraffic background_;
  ReactionMeter reaction_;
  LightSensor light_;
  Shape shape_;
  Duration finest_bin_;
  InjectedFaults faults_;
};

}  // namespace weft
