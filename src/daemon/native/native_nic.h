#pragma once

#include <memory>

#include "check/probe_inbox.h"
#include "config/cluster.h"
#include "config/key_watch.h"
#include "daemon/arrival_batch.h"
#include "daemon/link_pacer.h"
#include "daemon/native/receive_batch.h"
#include "daemon/native/send_queue.h"
#include "daemon/nic.h"
#include "io/event_loop.h"

namespace weft {

// A NIC on the kernel's UDP sockets, for a real network. Its Underlay says how a packet is given
// its path: by an SRv6 address, or on an ordinary IP network by a source port.
class NativeNic final : public Nic {
 public:
  using Set = std::vector<std::unique_ptr<NativeNic>>;  // One lane's, by port.

  // The sockets belong to the calling thread's network namespace. Needs no privilege.
  static Result<Set> open(EventLoop& loop, const Cluster& cluster, NodeId self,
                          const std::shared_ptr<check::ProbeInbox>& probes);

  // More sockets on the same links, for a side lane. The result may be used on another thread.
  Result<Set> open_lane(EventLoop& loop, const Cluster& cluster, int lane) const;

  LaneOpener lane_opener(const Cluster& cluster) const override;
  void receive(const Receiver& receiver) override;
  Instant next_start(Instant ready_at) const override;
  void send(const Burst& burst, Instant start) override;
  Instant flush() override;
  bool is_backed_up() const override { return pacer_.is_blocked(); }
  bool is_dark() const override { return is_dark_; }
  int packets_per_message() const override { return packets_per_message_; }
  std::string device() const override { return underlay_->device(); }
  int fixed_run_length() const override { return fixed_run_length_; }
  int receive_capacity() const override { return receive_capacity_; }
  Discards discards() const override;

  int lane() const { return lane_; }
  Port port() const { return port_; }

  // When a packet that is sent now will have waited out the kernel's queue.
  Instant next_departure() const { return pacer_.next_departure(loop_.now()); }

  // Whether hosts may hand the kernel several packets as one. On a slow link that would only be a
  // burst for their path.
  static bool may_group(const ClusterPlan& plan);

 private:
  // What a lane's NIC is made from.
  struct HostPort {
    std::shared_ptr<Underlay> underlay;
    LinkPacer pacer;
  };

  NativeNic(EventLoop& loop, const ClusterPlan& plan, NodeId self, int lane, KeyWatch keys,
            std::shared_ptr<Underlay> underlay, LinkPacer pacer);
  static Result<Set> open(EventLoop& loop, const Cluster& cluster, NodeId self, int lane,
                          const std::vector<HostPort>& ports);

  size_t decode(const ReceiveBatch::Message& message);
  Instant send_waiting();
  void complain(int refusal);

  EventLoop& loop_;
  NodeId self_;
  int lane_;
  Port port_ = 0;
  KeyWatch keys_;
  Codec codec_;
  Codec* decoder_ = nullptr;  // The first port's, so that no packet can be replayed at another.
  std::shared_ptr<Underlay> underlay_;
  Watch wake_on_arrival_;
  uint64_t overflows_ = 0;
  ArrivalBatch arrivals_;
  SendQueue outgoing_;
  int packets_per_message_;
  int fixed_run_length_;
  int receive_capacity_;

  LinkPacer pacer_;
  std::optional<KernelQueue> kernel_queue_;  // If it has many sockets.
  std::vector<HostPort> ports_of_lane_;      // For the side lanes.
  bool is_dark_ = false;

  Instant last_arrival_{};
  Instant next_complaint_{};
  uint64_t from_strangers_ = 0;  // Packets from an address that is no node's.
};

Result<Nics> as_nics(Result<NativeNic::Set> nics);

}  // namespace weft
