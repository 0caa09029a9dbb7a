#pragma once

#include <filesystem>
#include <list>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "config/cluster.h"
#include "io/event_loop.h"

namespace weft {

// What a watcher says once it has connected. The tail has a byte for each port: 1 to watch it.
// The tap sends the request back, and shows every packet that it reads after that.
struct TapRequest {
  uint32_t most_bytes = 0;  // Of each packet.
};

// What it is sent for each packet. The tail is the start of the packet.
struct TapRecord {
  Instant time;
  uint64_t missed = 0;  // So far, because the watcher was too slow.
  uint32_t port = 0;
  uint32_t size = 0;
};

// Shows the fabric's owner what arrives at one node, before any check: forged and damaged packets
// too. It never waits for a watcher, and costs one comparison a packet while there is none.
class Tap {
 public:
  static std::filesystem::path socket_of(const Cluster& cluster, NodeId node);

  // If its socket cannot be made, such as on a full disk, the node runs without.
  Tap(EventLoop& loop, const Cluster& cluster, NodeId self);

  bool is_watched() const { return !watchers_.empty(); }

  void show(Port port, std::span<const std::byte> packet, Instant time) {
    for (Watcher& watcher : watchers_) watcher.show(port, packet, time);
  }

 private:
  struct Watcher {
    Descriptor socket;
    std::unique_ptr<Watch> watch;
    TapRequest request;
    std::string ports;
    uint64_t missed = 0;

    void show(Port port, std::span<const std::byte> packet, Instant time);
  };

  void accept_watchers();
  void hear(std::list<Watcher>::iterator watcher);

  EventLoop& loop_;
  Descriptor listener_;
  std::optional<Watch> watch_;
  std::list<Watcher> watchers_;
};

}  // namespace weft
