#include "daemon/native/native_nic.h"

#include <fmt/core.h>
#include <netinet/udp.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <system_error>

#include "daemon/ip/ip_underlay.h"
#include "daemon/native/link_sockets.h"
#include "daemon/native/srv6_underlay.h"
#include "io/udp_socket.h"
#include "srv6/host_setup.h"

namespace weft {
namespace {

// A fast sender can keep the socket from ever running dry, and acknowledgements must still leave.
constexpr size_t kMostPacketsAtOnce = 128;

constexpr Duration kRetryFullSendQueue = 100us;

constexpr int64_t kLeastPacketsInKernel = 4;

constexpr Duration kComplaintPeriod = 10s;

}  // namespace

Result<NativeNic::Set> NativeNic::open(EventLoop& loop, const Cluster& cluster, NodeId self,
                                       const std::shared_ptr<check::ProbeInbox>& probes) {
  const Shape& shape = cluster.settings().shape;
  std::vector<HostPort> ports;
  for (Port port = 0; port < shape.planes; ++port) {
    Result<std::unique_ptr<Underlay>> underlay = shape.is_hashed()
                                                     ? open_ip_underlay(cluster, self, probes)
                                                     : open_srv6_underlay(cluster, self, port);
    if (!underlay) return underlay.error();
    ports.push_back({std::move(*underlay), LinkPacer(cluster.plan(), kLateWake)});
  }
  Result<Set> nics = open(loop, cluster, self, 0, ports);
  if (!nics || shape.is_hashed()) return nics;
  for (const NodeId leaf : cluster.topology().neighbours(self)) {
    const Port port = shape.plane_of(leaf);
    if (const Status ready = srv6::check_port(cluster, self, port); !ready) {
      spdlog::warn("event=port_not_ready port={} error=\"{}\"", port, ready.error().message);
    }
  }
  return nics;
}

Result<NativeNic::Set> NativeNic::open_lane(EventLoop& loop, const Cluster& cluster,
                                            int lane) const {
  std::vector<HostPort> ports;
  for (const HostPort& port : ports_of_lane_) {
    Result<std::unique_ptr<Underlay>> underlay = port.underlay->for_lane(lane);
    if (!underlay) return underlay.error();
    ports.push_back({std::move(*underlay), port.pacer});
  }
  return open(loop, cluster, self_, lane, ports);
}

Nic::LaneOpener NativeNic::lane_opener(const Cluster& cluster) const {
  return [this, &cluster](EventLoop& loop, int lane) {
    return as_nics(open_lane(loop, cluster, lane));
  };
}

Result<Nics> as_nics(Result<NativeNic::Set> nics) {
  if (!nics) return nics.error();
  return Nics(std::move_iterator(nics->begin()), std::move_iterator(nics->end()));
}

// Each has its own Codec, and so a key session of its own: no two can repeat a nonce, and a slow
// plane's packets never fall behind a replay window that a fast one has moved.
Result<NativeNic::Set> NativeNic::open(EventLoop& loop, const Cluster& cluster, NodeId self,
                                       int lane, const std::vector<HostPort>& ports) {
  const Result<KeyWatch> keys = KeyWatch::start(cluster);
  if (!keys) return keys.error();
  Set nics;
  for (Port port = 0; port < cluster.settings().shape.planes; ++port) {
    const auto& [underlay, pacer] = ports[port];
    NativeNic& nic = *nics.emplace_back(
        new NativeNic(loop, cluster.plan(), self, lane, *keys, underlay, pacer.for_another_lane()));
    nic.port_ = port;
    nic.decoder_ = &nics.front()->codec_;
    nic.ports_of_lane_ = ports;
  }
  return nics;
}

bool NativeNic::may_group(const ClusterPlan& plan) {
  return plan.network.offload && (plan.network.run_length > 1 || has_fast_links(plan));
}

NativeNic::NativeNic(EventLoop& loop, const ClusterPlan& plan, NodeId self, int lane, KeyWatch keys,
                     std::shared_ptr<Underlay> underlay, LinkPacer pacer)
    : loop_(loop),
      self_(self),
      lane_(lane),
      keys_(std::move(keys)),
      codec_(keys_.keys(), self, fresh_seed()),
      underlay_(std::move(underlay)),
      wake_on_arrival_(loop, underlay_->socket().get(), [](uint32_t) {}),
      outgoing_(*underlay_,
                may_group(plan) && set_socket_option(underlay_->socket(), SOL_UDP, UDP_SEGMENT, 0),
                plan.settings.packet_time()),
      packets_per_message_(static_cast<int>(outgoing_.most_in_message(plan.settings.slot_bytes()))),
      fixed_run_length_(std::min(plan.network.run_length, packets_per_message_)),
      receive_capacity_(packets_held_by(underlay_->socket(), plan.settings.slot_bytes())),
      pacer_(std::move(pacer)) {
  if (!plan.settings.shape.is_hashed()) return;
  // The kernel may charge twice a packet's size, and the pacer's own queue must never fill it.
  const double paced = pacer_.rate() ? pacer_.rate()->bytes_in(pacer_.longest_queue()) : 0;
  kernel_queue_.emplace(std::max<int64_t>(kLeastPacketsInKernel * plan.settings.slot_bytes(),
                                          static_cast<int64_t>(4 * paced)),
                        KernelQueue::ask_kernel);
}

void NativeNic::receive(const Receiver& receiver) {
  // Its 2 MiB stay in memory once bursts have filled them, so a lane's planes share one.
  thread_local ReceiveBatch incoming;
  keys_.refresh(codec_);
  for (size_t packets = 0; packets < kMostPacketsAtOnce;) {
    const std::span messages = incoming.read(underlay_->socket());
    if (!messages.empty()) loop_.refresh_now();
    for (const ReceiveBatch::Message& message : messages) {
      packets += decode(message);
      if (arrivals_.is_full()) arrivals_.hand_to(receiver);
    }
    arrivals_.hand_to(receiver);  // The next read overwrites their payloads.
    if (messages.size() < ReceiveBatch::kMostMessages) return;
  }
}

size_t NativeNic::decode(const ReceiveBatch::Message& message) {
  // Packets that different processors took in may be stamped a little out of order.
  last_arrival_ = std::max(last_arrival_, message.arrived_at);
  overflows_ = message.overflows;
  const uint8_t hop_limit = underlay_->hop_limit_of(message);
  size_t packets = 0;
  std::span rest = message.bytes;
  do {
    const size_t size = std::min(message.each, rest.size());
    Packet packet{.segments = {{self_}}, .hop_limit = hop_limit};
    std::span datagram = rest.first(size);
    const std::optional<NodeId> source = underlay_->take_source(message, datagram);
    if (!source) {
      ++from_strangers_;
    } else if (!source->is_none() &&
               decoder_->decode_datagram(*source, datagram, packet) == Decoded::kAccepted) {
      // The port is outside the tag, so somebody may have moved a packet to another lane's.
      if (packet.lane == lane_) arrivals_.add({last_arrival_, std::move(packet)});
    }
    rest = rest.subspan(size);
    ++packets;
  } while (!rest.empty());
  return packets;
}

Instant NativeNic::next_start(Instant ready_at) const {
  if (kernel_queue_ && kernel_queue_->is_full()) return kNever;
  return pacer_.next_start(ready_at, loop_.now());
}

void NativeNic::send(const Burst& burst, Instant start) {
  const Instant departure = pacer_.take_link(burst.link_bytes(), start, loop_.now());
  outgoing_.push(burst, codec_, departure, pacer_.rate());
  if (kernel_queue_) kernel_queue_->add(burst.link_bytes());
}

Instant NativeNic::flush() {
  const Instant again = send_waiting();
  if (!kernel_queue_ || !kernel_queue_->is_full()) return again;
  return std::min(again, kernel_queue_->review(loop_.refresh_now()));
}

Instant NativeNic::send_waiting() {
  // A lane that only receives meets no error that would tell it to look.
  const Instant next_look = underlay_->follow_interface(loop_.now());
  const Instant held_since = pacer_.held_since(loop_.now());
  is_dark_ = false;
  if (outgoing_.empty()) return next_look;
  if (clock_now() > held_since + kLongestHold) outgoing_.drop_data();
  if (const int refusal = outgoing_.flush(kernel_queue_); refusal != 0) complain(refusal);
  // With the cable pulled, the kernel holds packets for seconds while it seeks the leaf. Probes
  // must be lost meanwhile, not kept waiting, or the port would not be found dead.
  is_dark_ = !outgoing_.empty() && !underlay_->has_carrier();
  if (is_dark_) outgoing_.drop_all();
  if (!outgoing_.empty()) return pacer_.block(loop_.refresh_now(), kRetryFullSendQueue);
  pacer_.unblock();
  return next_look;
}

Discards NativeNic::discards() const {
  return Discards{.malformed = from_strangers_, .socket_overflows = overflows_} +=
         codec_.discards();
}

// Sending resumes by itself once the interface has been mended.
void NativeNic::complain(int refusal) {
  if (loop_.now() < next_complaint_) return;
  next_complaint_ = loop_.now() + kComplaintPeriod;
  spdlog::error("event=cannot_send error=\"{}\" port={} advice=\"{}\"",
                std::generic_category().message(refusal), port_, underlay_->advice_on_refusal());
}

}  // namespace weft
