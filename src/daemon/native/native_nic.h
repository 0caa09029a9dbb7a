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
  // The socket belongs to the calling thread's network namespace. Needs no privilege.
  static Result<std::unique_ptr<NativeNic>> open(EventLoop& loop, const Cluster& cluster,
                                                 NodeId self);

  // Another socket on the same link, for a side lane. The result may be used on another thread.
  Result<std::unique_ptr<NativeNic>> open_lane(EventLoop& loop, const Cluster& cluster,
                                               int lane) const;

  LaneOpener lane_opener(const Cluster& cluster) const override;
  void receive(const Receiver& receiver) override;
  Instant next_start(Instant ready_at) const override;
  void send(const Burst& burst, Instant start) override;
  Instant flush() override;
  bool is_backed_up() const override { return is_blocked_; }
  int packets_per_message() const override { return packets_per_message_; }
  int fixed_run_length() const override { return fixed_run_length_; }
  Discards discards() const override;

  int lane() const { return lane_; }

  // When a packet that is sent now will have waited out the kernel's queue.
  Instant next_departure() const { return std::max(link_drained_at_->load(), loop_.now()); }

  // Whether hosts may hand the kernel several packets as one.
  static bool may_group(const ClusterPlan& plan);

  // Whether they do so even if the plan sets no length of run.
  static bool groups_by_itself(const ClusterPlan& plan);

 private:
  NativeNic(EventLoop& loop, const ClusterPlan& plan, NodeId self, int lane, KeyWatch keys,
            Descriptor socket, int interface);
  static Result<std::unique_ptr<NativeNic>> open(EventLoop& loop, const Cluster& cluster,
                                                 NodeId self, int lane);

  Instant take_link_for(Duration time);

  size_t decode(const ReceiveBatch::Message& message);
  void complain(int refusal);

  EventLoop& loop_;
  NodeId self_;
  int lane_;
  KeyWatch keys_;
  Codec codec_;
  Descriptor socket_;
  srv6::InterfaceBinding binding_;
  Watch wake_on_arrival_;
  ReceiveBatch incoming_;
  ArrivalBatch arrivals_;
  SendQueue outgoing_;
  int packets_per_message_;
  int fixed_run_length_;

  std::optional<Rate> rate_;  // Empty if the link is unshaped.
  Duration longest_queue_;
  // When the link will have sent all that it has been given: by any lane, and by this one.
  std::shared_ptr<std::atomic<Instant>> link_drained_at_ = std::make_shared<std::atomic<Instant>>();
  Instant drained_at_{};
  Instant last_start_{};
  bool is_blocked_ = false;  // The socket is full: the link is slower than its rate.
  Instant blocked_at_{};     // When it was last found so.

  Instant last_arrival_{};
  Instant next_complaint_{};
  uint64_t from_strangers_ = 0;  // Packets from an address that is no node's.
};

Result<std::unique_ptr<Nic>> as_nic(Result<std::unique_ptr<NativeNic>> nic);

}  // namespace weft
