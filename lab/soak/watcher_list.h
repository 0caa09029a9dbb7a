#pragma once

#include <vector>

#include "lab/sim/watcher.h"

namespace weft::soak {

// Passes each event on to several watchers. A packet or message goes through only if all agree.
class WatcherList final : public sim::Watcher {
 public:
  void add(Watcher& watcher) { watchers_.push_back(&watcher); }

  void fabric_up(Instant origin) override { tell(&Watcher::fabric_up, origin); }
  void node_started(NodeId node, Instant now) override { tell(&Watcher::node_started, node, now); }
  void node_killed(NodeId node, Instant now) override { tell(&Watcher::node_killed, node, now); }

  bool packet_sent(Link link, const Packet& packet, const Passage& passage, Instant now) override {
    return ask(&Watcher::packet_sent, link, packet, passage, now);
  }
  bool control_sent(const ControlMessage& message, Instant now) override {
    return ask(&Watcher::control_sent, message, now);
  }

  void link_judged(NodeId node, const LinkState& state, Instant now) override {
    tell(&Watcher::link_judged, node, state, now);
  }
  void link_changed(NodeId node, const LinkState& state, Instant now) override {
    tell(&Watcher::link_changed, node, state, now);
  }
  void packet_admitted(NodeId host, const Packet& packet, Instant now) override {
    tell(&Watcher::packet_admitted, host, packet, now);
  }
  void stream_acknowledged(HostId host, const OperationId& operation, int stream, uint64_t offset,
                           Instant now) override {
    tell(&Watcher::stream_acknowledged, host, operation, stream, offset, now);
  }
  void stream_started(HostId host, const OperationId& operation, int stream, uint64_t offset,
                      Instant now) override {
    tell(&Watcher::stream_started, host, operation, stream, offset, now);
  }
  void file_renamed(HostId host, const MemoryDisk::Renaming& renaming, Instant now) override {
    tell(&Watcher::file_renamed, host, renaming, now);
  }
  void grown(HostId host, const OperationId& id, const Schedule& schedule,
             const ChangedStreams& changed) override {
    tell(&Watcher::grown, host, id, schedule, changed);
  }
  void replanned(HostId host, const OperationId& operation, Instant now) override {
    tell(&Watcher::replanned, host, operation, now);
  }
  void submitted(HostId host, const Request& request, Instant now) override {
    tell(&Watcher::submitted, host, request, now);
  }

 private:
  template <typename Method, typename... Values>
  void tell(Method method, const Values&... values) {
    for (Watcher* watcher : watchers_) (watcher->*method)(values...);
  }

  template <typename Method, typename... Values>
  bool ask(Method method, const Values&... values) {
    bool all_agree = true;
    for (Watcher* watcher : watchers_) all_agree &= (watcher->*method)(values...);
    return all_agree;
  }

  std::vector<Watcher*> watchers_;
};

}  // namespace weft::soak
