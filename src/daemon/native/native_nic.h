#pragma once

#include <algorithm>
#include <atomic>
#include <memory>
#include <optional>

#include "config/cluster.h"
#include "config/key_watch.h"
#include "daemon/arrival_batch.h"
#include "daemon/native/receive_batch.h"
#include "daemon/native/send_queue.h"
#include "daemon/nic.h"
#include "io/event_loop.h"
#include "srv6/interface_binding.h"

namespace weft {

// A NIC for a real SRv6 network: one ordinary UDP socket, on an interface that `weft setup` has
// prepared. Each packet is sent to the address that spells its path.
//
// A process cannot wake in time for every packet, so it keeps a short queue in the kernel, and
// works out from the link's rate how long that queue is.
class NativeNic final : public Nic {
 public:
  using Set = std::vector<std::unique_ptr<NativeNic>>;  // One lane's, by port.

  // The sockets belong to the calling thread's network namespace. Needs no privilege.
  static Result<Set> open(EventLoop& loop, const Cluster& cluster, NodeId self);

  // More sockets on the same links, for a side lane. The result may be used on another thread.
  Result<Set> open_lane(EventLoop& loop, const Cluster& cluster, int lane) const;

  LaneOpener lane_opener(const Cluster& cluster) const override;
  void receive(const Receiver& receiver) override;
  Instant next_start(Instant ready_at) const override;
  void send(const Burst& burst, Instant start) override;
  Instant flush() override;
  bool is_backed_up() const override { return is_blocked_; }
  bool is_dark() const override { return is_dark_; }
  int packets_per_message() const override { return packets_per_message_; }
  std::string device() const override { return binding_.device(socket_); }
  int fixed_run_length() const override { return fixed_run_length_; }
  int receive_capacity() const override { return receive_capacity_; }
  Discards discards() const override;

  int lane() const { return lane_; }
  Port port() const { return port_; }

  // When a packet that is sent now will have waited out the kernel's queue.
  Instant next_departure() const {
    return std::max((*links_drained_at_)[port_].load(), loop_.now());
  }

  // Whether hosts may hand the kernel several packets as one.
  static bool may_group(const ClusterPlan& plan);

  // Whether they do so even if the plan sets no length of run.
  static bool groups_by_itself(const ClusterPlan& plan);

 private:
  // By port: when its link will have sent all that any lane has given it.
  using DrainTimes = std::shared_ptr<std::array<std::atomic<Instant>, Shape::kMostPlanes>>;

  NativeNic(EventLoop& loop, const ClusterPlan& plan, NodeId self, int lane, KeyWatch keys,
            Descriptor socket, srv6::InterfaceBinding binding);
  static Result<Set> open(EventLoop& loop, const Cluster& cluster, NodeId self, int lane,
                          const DrainTimes& drain_times);

  Instant take_link_for(Duration time);

  size_t decode(const ReceiveBatch::Message& message);
  void complain(int refusal);

  EventLoop& loop_;
  NodeId self_;
  int lane_;
  Port port_ = 0;
  KeyWatch keys_;
  Codec codec_;
  Codec* decoder_ = nullptr;  // The first port's, so that no packet can be replayed at another.
  Descriptor socket_;
  srv6::InterfaceBinding binding_;
  Watch wake_on_arrival_;
  ReceiveBatch incoming_;
  ArrivalBatch arrivals_;
  SendQueue outgoing_;
  int packets_per_message_;
  int fixed_run_length_;
  int receive_capacity_;

  std::optional<Rate> rate_;  // Empty if the link is unshaped.
  Duration longest_queue_;
  DrainTimes links_drained_at_;
  Instant drained_at_{};  // The same, for what this lane has given it.
  Instant last_start_{};
  bool is_blocked_ = false;  // The socket is full: the link is slower than its rate.
  Instant blocked_at_{};     // When it was last found so.
  Instant blocked_since_{};
  bool is_dark_ = false;

  Instant last_arrival_{};
  Instant next_complaint_{};
  uint64_t from_strangers_ = 0;  // Packets from an address that is no node's.
};

Result<Nics> as_nics(Result<NativeNic::Set> nics);

}  // namespace weft
