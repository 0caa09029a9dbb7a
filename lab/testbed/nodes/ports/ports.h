#pragma once

#include <memory>
#include <queue>
#include <vector>

#include "io/event_loop.h"
#include "lab/network/node_links.h"
#include "lab/testbed/nodes/capture/tap.h"
#include "lab/testbed/nodes/ports/far_clock.h"
#include "lab/testbed/nodes/ports/link_socket.h"
#include "lab/testbed/nodes/ports/receive_pool.h"

namespace weft {

struct Arrival {
  Instant time;  // On the link: earlier than the clock, by as much as processes woke late.
  Port port = 0;
  Packet packet;
};

// All the cables of one host or switch: sockets beneath, and the link layer's shaping, faults and
// meters above. Links run in virtual time, which trails the clock and never leads it.
class Ports {
 public:
  static Result<std::unique_ptr<Ports>> open(EventLoop& loop, const Cluster& cluster, NodeId self);

  Port count() const { return static_cast<Port>(ends_.size()); }

  // Reads once from each socket that has something, and returns whether any had.
  bool receive(std::vector<Arrival>& arrivals);

  // How often to call it before sending anything. Shaped links are read dry. Unshaped ones never
  // run dry, and are passed on in pieces that stay in the cache.
  int reads_per_wake() const { return is_shaped_ ? 1024 : 4; }

  // Makes receive() try a socket although the event loop has not seen it ready.
  void expect(Port port);

  // When a packet that has waited since `since` can start to leave. kNever while the socket is
  // full.
  Instant next_start(Port port, Instant since) const;

  void send(Port port, const Packet& packet, Instant start);

  // Hands the kernel the packets that have crossed their links by now. Borrowed payloads must last
  // until this call.
  void flush();

  // Ports on which flush() has sent news of a link. The caller clears the list.
  std::vector<Port>& ports_with_news() { return ports_with_news_; }

  // When flush() will next have something to do.
  Instant deadline() const { return deadline_; }

  // For the load meter: a switch is about to be given this packet for `egress`.
  void offer(Port egress, const Packet& packet, Instant time);

  NodeLinks& links() { return links_; }
  LinkMeasures measures();
  uint64_t forged_packets() const { return forged_packets_; }
  uint64_t socket_overflows() const;

 private:
  struct End {
    LinkSocket socket;
    std::unique_ptr<Watch> watch;
    std::optional<FarClock> far_clock;  // Only for a neighbour on another machine.
    std::vector<Frame> crossing;        // In order of arrival.
    Instant last_arrival{};
    bool is_readable = false;
    bool is_full = false;
  };

  struct Offer {
    Instant time;
    Port port;
    int link_bytes;

    bool operator<(const Offer& other) const { return time > other.time; }
  };

  Ports(EventLoop& loop, const Cluster& cluster, NodeId self, const FabricKey& key);

  bool receive_from(Port port, std::vector<Arrival>& arrivals);
  bool read(std::span<const std::byte> bytes, Packet& packet);
  Frame encode(const Packet& packet, const Passage& passage);
  void flush(Port port, Instant now);
  void meter_offers();
  Instant horizon() const { return loop_.now() - longest_lag_; }

  EventLoop& loop_;
  NodeId self_;
  bool is_shaped_;
  bool meters_load_;
  Duration longest_lag_;
  Codec codec_;
  NodeLinks links_;
  ReceivePool pool_;
  Tap tap_;
  std::vector<End> ends_;
  std::vector<Port> readable_;
  std::vector<Port> ports_with_news_;
  std::priority_queue<Offer> offers_;  // Since the horizon: an earlier one may yet come.
  Instant deadline_ = kNever;
  uint64_t forged_packets_ = 0;
};

}  // namespace weft
