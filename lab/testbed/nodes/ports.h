#pragma once

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "config/key_watch.h"
#include "core/base/ring.h"
#include "core/wire/arrival.h"
#include "daemon/udp/udp_link.h"
#include "lab/network/node_links.h"
#include "lab/testbed/nodes/capture/tap.h"

namespace weft {

struct PortArrival : Arrival {
  Port port = 0;
};

// All the cables of one host or switch: UDP links beneath, and shaping, faults, meters and capture
// above. Links run in virtual time, which trails the clock and never leads it.
class Ports {
 public:
  static Result<std::unique_ptr<Ports>> open(EventLoop& loop, const Cluster& cluster, NodeId self);

  Port count() const { return static_cast<Port>(ends_.size()); }

  // From now on callers hold `mutex`, which receive() and flush() let go of while the kernel copies
  // packets. Threads that are in them at the same time share the work out, port by port.
  void share_under(std::mutex& mutex);

  // Reads once from each socket that has something, and returns whether any had.
  bool receive(std::vector<PortArrival>& arrivals);

  // How often to call receive() before sending anything. Shaped links are read until they are
  // empty. Unshaped ones may never be, so their packets go on in batches that fit in the cache.
  int reads_per_wake() const { return is_shaped_ ? 1024 : 4; }

  // Reads once from one socket, even if the event loop has not seen it ready.
  bool receive(Port port, std::vector<PortArrival>& arrivals);

  // When the first datagram was sent of those read since the last call. kNever if there was none.
  Instant take_first_sending() { return std::exchange(first_sending_, kNever); }

  // When a packet that has waited since `since` can start to leave. kNever while the socket is
  // full.
  Instant next_start(Port port, Instant since) const;

  // A packet of the priority class may take its turn on the link before it was `offered_at`, lest
  // it overtake data that is late. It is then still delivered as if it had left at its true time.
  void send(Port port, const Packet& packet, Instant start, Instant offered_at = {});

  // For a packet that crosses in time that the link had left idle.
  void send_between(Port port, const Packet& packet, Instant start, Instant end) {
    deliver(port, packet, links_.send_between(port, packet, start, end));
  }

  // No packet can be dated earlier than this any more.
  Instant horizon() const { return loop_.now() - oldest_age_; }

  // Hands the kernel the packets that have crossed their links by now, and returns when to call it
  // again. Borrowed payloads must last until this call.
  Instant flush();

  // For the load meter: a switch is about to be given this packet for `egress`.
  void offer(Port egress, const Packet& packet, Instant time);

  // On a native fabric there are no ends here, and the host's NIC does this counting.
  void set_native_discards(int lane, Port port, const Discards& discards) {
    native_discards_[{lane, port}] = discards;
  }

  NodeLinks& links() { return links_; }
  LinkMeasures measures();
  Discards discards() const;
  int receive_capacity(Port port) const { return ends_[port].link.receive_capacity(); }

 private:
  struct End {
    UdpLink link;
    std::unique_ptr<Watch> watch;
    bool is_readable = false;
    Instant urgent_free_at{};  // When the last packet of that class would truly have left.
  };

  // What a link was offered in one of its load meter's bins.
  struct Offered {
    Instant bin_start;
    int link_bytes = 0;
  };

  Ports(EventLoop& loop, const Cluster& cluster, NodeId self);

  void expect(Port port);
  bool read(std::span<const std::byte> bytes, Block* block, Packet& packet);
  void deliver(Port port, const Packet& packet, const Passage& passage);
  Frame encode(const Packet& packet, const Passage& passage);
  void meter_offers();

  EventLoop& loop_;
  NodeId self_;
  bool is_shaped_;
  bool meters_load_;
  Duration load_bin_;
  Duration oldest_age_;
  std::optional<KeyWatch> keys_;
  std::optional<Codec> codec_;  // Only at a host: a switch holds no key for packets.
  NodeLinks links_;
  std::vector<std::unique_ptr<ReceivePool>> pools_;  // Those that no thread is reading into.
  Tap tap_;
  std::map<std::pair<int, Port>, Discards> native_discards_;
  std::vector<End> ends_;
  Ring<Port> readable_;  // But for those that are being read.
  // By port, in order, since the horizon: an earlier packet may yet come.
  std::vector<std::deque<Offered>> offered_;
  Instant first_sending_ = kNever;
  Discards discards_;  // Besides those that the codec and the links count.
};

}  // namespace weft
