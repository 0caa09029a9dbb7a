#pragma once

#include <list>

#include "lab/testbed/memory/frame_pool.h"
#include "lab/testbed/memory/plane.h"

namespace weft {

// The plane's end of every host's link in shared memory (daemon/bypass/memory_link.h). It does what
// the hosts' adapters would: it serves their send queues as fast as their cables allow, the
// priority class first, and steers what arrives to a lane by its UDP port. It waits for no host.
class HostPorts {
 public:
  static Result<std::unique_ptr<HostPorts>> open(EventLoop& loop, const Cluster& cluster,
                                                 int plane);

  // Gives the network the frames that can start to leave by `now`, and returns when the next can.
  Instant collect(PlaneNetwork& network, Instant now);

  // Hosts see these packets after the next flush().
  void deliver(HostId host, const Packet& packet, Instant time);
  void flush();

  // Whether a host has sent anything since collect().
  bool has_news() const;

  // Until the next collect(), a host that sends wakes the loop.
  void ask_for_wake_ups();

  size_t buffers_in_use() const;

 private:
  // One lane of one host, from when its socket is accepted.
  struct Lane {
    Descriptor socket;
    std::optional<Watch> watch;
    HostId host = 0;
    size_t number = 0;
    FramePool* pool = nullptr;  // Null until it has said who it is.
    bypass::LinkRings* rings = nullptr;
    uint32_t frames_seen = 0;
    bool has_sent = false;  // Since the last flush.
    std::array<std::vector<bypass::FrameSlot>, bypass::kClasses> arrived;

    uint32_t frames_sent() const {
      return rings->sent[bypass::kDataClass].written() +
             rings->sent[bypass::kPriorityClass].written();
    }
  };
  using Lanes = std::list<Lane>;

  // The first frame in one of a host's send queues.
  struct Head {
    Instant sent_at = kNever;
    Lane* lane = nullptr;
  };

  HostPorts(EventLoop& loop, const ClusterPlan& plan);

  void accept_lanes();
  void hear(Lanes::iterator lane);
  bool attach(Lane& lane, std::string_view hello);
  void detach(Lanes::iterator lane);
  void exchange_buffers(Lane& lane);
  Head oldest(HostId host, bypass::TrafficClass traffic_class) const;
  Instant collect_at_rate(HostId host, PlaneNetwork& network, Instant now);
  void collect_frames(Lane& lane, bypass::TrafficClass traffic_class, size_t most,
                      PlaneNetwork& network, Instant earliest);

  EventLoop& loop_;
  bool is_shaped_;
  Duration oldest_age_;
  Duration long_wait_;                             // For the link.
  std::vector<std::unique_ptr<FramePool>> pools_;  // By lane.
  Lanes lanes_;
  std::vector<Lane*> attached_;
  std::vector<std::vector<Lane*>> by_host_;  // And then by lane. Null for one that is away.
  std::vector<bypass::FrameSlot> slots_;     // Room to work in.
  bool wants_wake_ups_ = false;
  Descriptor listener_;
  std::optional<Watch> listening_;
};

}  // namespace weft
