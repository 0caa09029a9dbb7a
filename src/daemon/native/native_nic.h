#pragma once

#include <algorithm>
#include <memory>
#include <optional>

#include "config/cluster.h"
#include "daemon/native/receive_thread.h"
#include "daemon/native/transmit_thread.h"
#include "daemon/nic.h"
#include "io/event_loop.h"

namespace weft {

// A NIC for a real SRv6 network: one ordinary UDP socket, on an interface that `weft setup` has
// prepared. Each packet is sent to the address that spells its path.
//
// A process cannot wake in time for every packet, so it keeps a short queue in the kernel, and
// works out from the link's rate how long that queue is.
//
// Where the processor sets the pace, and not the link, large batches are sent by one more thread
// and received by another (journal/daemon-threads.md).
class NativeNic final : public Nic {
 public:
  // The socket belongs to the calling thread's network namespace. Needs no privilege.
  static Result<std::unique_ptr<NativeNic>> open(EventLoop& loop, const Cluster& cluster,
                                                 NodeId self);

  void receive(const Receiver& receiver) override;
  Instant next_start(Instant ready_at) const override;
  void send(const Packet& packet, Instant start) override;
  int largest_batch() const override { return largest_batch_; }
  Instant flush() override;
  void release_payloads() override;

  // When a packet that is sent now will have waited out the kernel's queue.
  Instant next_departure() const { return std::max(drained_at_, loop_.now()); }

  // Whether hosts may hand the kernel several packets as one.
  static bool may_group(const ClusterPlan& plan);

  uint64_t rejected_packets() const { return rejected_packets_; }  // Forged or damaged.
  uint64_t socket_overflows() const { return socket_overflows_; }

 private:
  NativeNic(EventLoop& loop, const ClusterPlan& plan, NodeId self, const FabricKey& key,
            Descriptor socket);

  void transmit();

  EventLoop& loop_;
  Descriptor socket_;
  Watch wake_on_arrival_;
  Intake intake_;
  ReceiveThread incoming_;
  std::vector<Departure> outgoing_;  // Since the last flush.
  Transmitter transmitter_;
  std::optional<TransmitThread> transmit_thread_;

  std::optional<Rate> rate_;  // Empty if the link is unshaped.
  Duration longest_queue_;
  int largest_batch_;
  Instant drained_at_{};  // When the link will have sent all that it has been given.
  Instant last_start_{};
  bool is_blocked_ = false;  // The socket is full: the link is slower than its rate.

  uint64_t rejected_packets_ = 0;
  uint64_t socket_overflows_ = 0;
};

}  // namespace weft
