#include "daemon/native/native_nic.h"

#include <fmt/core.h>
#include <netinet/udp.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <system_error>

#include "io/udp_socket.h"
#include "srv6/addresses.h"
#include "srv6/host_setup.h"

namespace weft {
namespace {

// A fast sender can keep the socket from ever running dry, and acknowledgements must still leave.
constexpr size_t kMostPacketsAtOnce = 128;

constexpr Duration kRetryFullSendQueue = 100us;

constexpr Duration kComplaintPeriod = 10s;

// How late the daemon's next wake can be.
constexpr Duration kLateWake = 200us;

// What the kernel may hold for the link. It is only reached if the link is slower than its rate.
int send_buffer_bytes(const ClusterPlan& plan) {
  if (!plan.network.shaped) return kLinkBufferBytes;
  const double queue = plan.settings.link_rate.bytes_in(LinkPacer(plan, kLateWake).longest_queue());
  return static_cast<int>(std::min<double>(2 * queue, kLinkBufferBytes));
}

Descriptor open_socket(const ClusterPlan& plan) {
  Descriptor socket(::socket(AF_INET6, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  set_socket_option(socket, SOL_IPV6, IPV6_UNICAST_HOPS, kHopLimit);
  set_socket_option(socket, SOL_IPV6, IPV6_AUTOFLOWLABEL, 0);
  // Never fragment, whatever ICMP says: a link with a wrong MTU is a fault, to be found and named.
  set_socket_option(socket, SOL_IPV6, IPV6_MTU_DISCOVER, IPV6_PMTUDISC_INTERFACE);
  set_socket_option(socket, SOL_SOCKET, SO_SNDBUF, send_buffer_bytes(plan));
  if (!set_socket_option(socket, SOL_SOCKET, SO_RCVBUFFORCE, kLinkBufferBytes)) {
    set_socket_option(socket, SOL_SOCKET, SO_RCVBUF, kLinkBufferBytes);
    if (granted_link_buffer() < kLinkBufferBytes) {
      spdlog::warn("event=small_socket_buffer advice=\"as root: sysctl net.core.rmem_max={}\"",
                   kLinkBufferBytes);
    }
  }
  // Hosts that bypass the kernel send no checksum.
  set_socket_option(socket, SOL_UDP, UDP_NO_CHECK6_RX, 1);
  ReceiveBatch::prepare(socket, plan.network.offload);
  return socket;
}

}  // namespace

Result<NativeNic::Set> NativeNic::open(EventLoop& loop, const Cluster& cluster, NodeId self) {
  std::vector<LinkPacer> pacers;
  for (Port port = 0; port < cluster.settings().shape.planes; ++port) {
    pacers.emplace_back(cluster.plan(), kLateWake);
  }
  Result<Set> nics = open(loop, cluster, self, 0, pacers);
  if (!nics) return nics;
  for (const NodeId leaf : cluster.topology().neighbours(self)) {
    const Port port = cluster.settings().shape.plane_of(leaf);
    if (const Status ready = srv6::check_port(cluster, self, port); !ready) {
      spdlog::warn("event=port_not_ready port={} error=\"{}\"", port, ready.error().message);
    }
  }
  return nics;
}

Result<NativeNic::Set> NativeNic::open_lane(EventLoop& loop, const Cluster& cluster,
                                            int lane) const {
  return open(loop, cluster, self_, lane, pacers_of_ports_);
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
                                       int lane, const std::vector<LinkPacer>& pacers) {
  const Result<KeyWatch> keys = KeyWatch::start(cluster);
  if (!keys) return keys.error();
  Set nics;
  for (Port port = 0; port < cluster.settings().shape.planes; ++port) {
    Descriptor socket = open_socket(cluster.plan());
    auto binding = srv6::InterfaceBinding::bind(socket, cluster, self, port, port_of_lane(lane));
    if (!binding) return binding.error();
    NativeNic& nic =
        *nics.emplace_back(new NativeNic(loop, cluster.plan(), self, lane, *keys, std::move(socket),
                                         std::move(*binding), pacers[port].for_another_lane()));
    nic.port_ = port;
    nic.decoder_ = &nics.front()->codec_;
    nic.pacers_of_ports_ = pacers;
  }
  return nics;
}

bool NativeNic::may_group(const ClusterPlan& plan) {
  return plan.network.offload && (plan.network.run_length > 1 || has_fast_links(plan));
}

NativeNic::NativeNic(EventLoop& loop, const ClusterPlan& plan, NodeId self, int lane, KeyWatch keys,
                     Descriptor socket, srv6::InterfaceBinding binding, LinkPacer pacer)
    : loop_(loop),
      self_(self),
      lane_(lane),
      keys_(std::move(keys)),
      codec_(keys_.keys(), self, fresh_seed()),
      socket_(std::move(socket)),
      binding_(std::move(binding)),
      wake_on_arrival_(loop, socket_.get(), [](uint32_t) {}),
      outgoing_(port_of_lane(lane),
                may_group(plan) && set_socket_option(socket_, SOL_UDP, UDP_SEGMENT, 0),
                plan.settings.packet_time()),
      packets_per_message_(static_cast<int>(
          outgoing_.most_in_message(sizeof(OwnHeaderBytes) + plan.settings.slot_bytes()))),
      fixed_run_length_(std::min(plan.network.run_length, packets_per_message_)),
      receive_capacity_(packets_held_by(socket_, plan.settings.slot_bytes())),
      pacer_(std::move(pacer)) {}

void NativeNic::receive(const Receiver& receiver) {
  // Its 2 MiB stay in memory once bursts have filled them, so a lane's planes share one.
  thread_local ReceiveBatch incoming;
  keys_.refresh(codec_);
  for (size_t packets = 0; packets < kMostPacketsAtOnce;) {
    const std::span messages = incoming.read(socket_);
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
  const std::optional<NodeId> source = srv6::node_at(message.from);
  // Packets that different processors took in may be stamped a little out of order.
  last_arrival_ = std::max(last_arrival_, message.arrived_at);
  overflows_ = message.overflows;
  size_t packets = 0;
  std::span rest = message.bytes;
  do {
    const size_t size = std::min(message.each, rest.size());
    Packet packet{.segments = {{self_}}, .hop_limit = static_cast<uint8_t>(message.hop_limit)};
    if (!source) {
      ++from_strangers_;
    } else if (decoder_->decode_datagram(*source, rest.first(size), packet) == Decoded::kAccepted) {
      // The port is outside the tag, so somebody may have moved a packet to another lane's.
      if (packet.lane == lane_) arrivals_.add({last_arrival_, std::move(packet)});
    }
    rest = rest.subspan(size);
    ++packets;
  } while (!rest.empty());
  return packets;
}

Instant NativeNic::next_start(Instant ready_at) const {
  return pacer_.next_start(ready_at, loop_.now());
}

void NativeNic::send(const Burst& burst, Instant start) {
  const Instant departure = pacer_.take_link(burst.link_bytes(), start, loop_.now());
  outgoing_.push(burst, codec_, departure, pacer_.rate());
}

Instant NativeNic::flush() {
  // A lane that only receives meets no error that would tell it to look.
  binding_.follow(socket_, loop_.now());
  const Instant held_since = pacer_.held_since(loop_.now());
  is_dark_ = false;
  if (outgoing_.empty()) return binding_.deadline();
  if (clock_now() > held_since + kLongestHold) outgoing_.drop_data();
  if (const int refusal = outgoing_.flush(socket_); refusal != 0) complain(refusal);
  // With the cable pulled, the kernel holds packets for seconds while it seeks the leaf. Probes
  // must be lost meanwhile, not kept waiting, or the port would not be found dead.
  is_dark_ = !outgoing_.empty() && !binding_.has_carrier(socket_);
  if (is_dark_) outgoing_.drop_all();
  if (!outgoing_.empty()) return pacer_.block(loop_.refresh_now(), kRetryFullSendQueue);
  pacer_.unblock();
  return binding_.deadline();
}

Discards NativeNic::discards() const {
  return Discards{.malformed = from_strangers_, .socket_overflows = overflows_} +=
         codec_.discards();
}

// Sending resumes by itself once the interface has been mended.
void NativeNic::complain(int refusal) {
  if (loop_.now() < next_complaint_) return;
  next_complaint_ = loop_.now() + kComplaintPeriod;
  spdlog::error(
      "event=cannot_send error=\"{}\" port={} advice=\"the interface has lost its address, route "
      "or MTU; "
      "as root, run `weft setup` again\"",
      std::generic_category().message(refusal), port_);
}

}  // namespace weft
