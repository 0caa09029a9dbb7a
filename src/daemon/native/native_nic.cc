#include "daemon/native/native_nic.h"

#include <fmt/core.h>
#include <netinet/udp.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "io/cores.h"
#include "io/udp_socket.h"
#include "srv6/addresses.h"
#include "srv6/host_setup.h"

namespace weft {
namespace {

// A fast sender can keep the socket from ever running dry, and acknowledgements must still leave.
constexpr size_t kMostPacketsAtOnce = 128;

// Fewer are sent in about the time that it takes to wake another thread.
constexpr size_t kFewestPacketsToHandOver = 16;

// With fewer, more threads would only take turns with each other and with the applications.
constexpr int kFewestCoresForThreads = 4;

// On a link this fast the processor sets the pace, so packets are grouped by path to spare it. On a
// slower one, a group would only be a burst for its path.
constexpr Duration kLongestPacketToGroup = 4us;

// A full message, of 15 packets, for each of eight paths.
constexpr int kLargestGroupedBatch = 120;

// A round trip is reckoned as eight hops, and has a queue like this at each end.
Duration longest_queue(const Settings& settings) {
  return std::max(4 * settings.hop_delay, 4 * settings.packet_time());
}

// What the kernel may hold for the link. It is only reached if the link is slower than its rate.
int send_buffer_bytes(const ClusterPlan& plan) {
  if (!plan.network.shaped) return kLinkBufferBytes;
  const double queue = plan.settings.link_rate.bytes_in(longest_queue(plan.settings));
  return static_cast<int>(std::min<double>(2 * queue, kLinkBufferBytes));
}

Result<Descriptor> open_socket(const ClusterPlan& plan, NodeId self, int interface) {
  const Result<Address> local = Address::resolve(srv6::address_text(self), kUdpPort);
  if (!local) return local.error();
  Descriptor socket(::socket(AF_INET6, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  set_socket_option(socket, SOL_SOCKET, SO_BINDTOIFINDEX, interface);
  if (bind(socket.get(), local->raw(), local->size()) != 0) {
    if (errno != EADDRINUSE) return system_error("cannot listen on " + local->text());
    return Error{ErrorCode::kUnavailable,
                 fmt::format("UDP port {} is in use; stop what holds it (`ss -ulpn` shows what)",
                             local->text())};
  }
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
  ReceiveBatch::prepare(socket, plan.network.offload);
  return socket;
}

bool is_limited_by_processor(const ClusterPlan& plan) {
  return !plan.network.shaped || plan.settings.packet_time() < kLongestPacketToGroup;
}

bool uses_threads(const ClusterPlan& plan) {
  return is_limited_by_processor(plan) && usable_cores() >= kFewestCoresForThreads;
}

}  // namespace

Result<std::unique_ptr<NativeNic>> NativeNic::open(EventLoop& loop, const Cluster& cluster,
                                                   NodeId self) {
  const Result<FabricKey> key = cluster.read_key();
  if (!key) return key.error();
  const Result<int> interface = srv6::check_host(cluster, self);
  if (!interface) return interface.error();
  Result<Descriptor> socket = open_socket(cluster.plan(), self, *interface);
  if (!socket) return socket.error();
  return std::unique_ptr<NativeNic>(
      new NativeNic(loop, cluster.plan(), self, *key, std::move(*socket)));
}

bool NativeNic::may_group(const ClusterPlan& plan) {
  return plan.network.offload && is_limited_by_processor(plan);
}

NativeNic::NativeNic(EventLoop& loop, const ClusterPlan& plan, NodeId self, const FabricKey& key,
                     Descriptor socket)
    : loop_(loop),
      socket_(std::move(socket)),
      wake_on_arrival_(loop, socket_.get(), [](uint32_t) {}),
      intake_(socket_, key, self),
      incoming_(intake_, uses_threads(plan)),
      transmitter_(socket_, key, self,
                   may_group(plan) && set_socket_option(socket_, SOL_UDP, UDP_SEGMENT, 0)),
      longest_queue_(longest_queue(plan.settings)),
      largest_batch_(may_group(plan) ? kLargestGroupedBatch : kUsualBatch) {
  if (plan.network.shaped) rate_ = plan.settings.link_rate;
  if (uses_threads(plan)) {
    transmit_thread_.emplace(transmitter_, [&loop] { loop.post([] {}); });
  }
}

void NativeNic::receive(const Receiver& receiver) {
  for (size_t packets = 0; packets < kMostPacketsAtOnce;) {
    const Arrivals& arrivals = incoming_.take();
    if (arrivals.size() > 0) loop_.refresh_now();
    for (const auto& [packet, at] : arrivals.authentic) receiver(packet, at);
    packets += arrivals.size();
    rejected_packets_ += arrivals.rejected;
    socket_overflows_ = std::max(socket_overflows_, arrivals.raw.overflows());
    if (!arrivals.socket_may_hold_more && !incoming_.has_ready()) return;
  }
}

// A start may be in the past, so that a sender that paces itself makes up for a late wake.
Instant NativeNic::next_start(Instant ready_at) const {
  if (is_blocked_ || (transmit_thread_ && !transmit_thread_->has_room())) return kNever;
  return std::max({ready_at, last_start_, next_departure() - longest_queue_});
}

void NativeNic::send(const Packet& packet, Instant start) {
  outgoing_.push_back({packet, next_departure()});
  last_start_ = start;
  if (rate_) drained_at_ = next_departure() + rate_->time_for(packet.link_bytes());
}

Instant NativeNic::flush() {
  if (!outgoing_.empty() || is_blocked_) transmit();
  if (incoming_.is_ahead()) return loop_.now();
  return is_blocked_ ? loop_.refresh_now() + Transmitter::kRetryFullSocket : kNever;
}

void NativeNic::transmit() {
  // Even a few follow those that the thread still has, so that each path keeps its order.
  if (transmit_thread_ &&
      (outgoing_.size() >= kFewestPacketsToHandOver || !transmit_thread_->is_idle())) {
    return transmit_thread_->hand_over(outgoing_);
  }
  transmitter_.push(outgoing_);
  outgoing_.clear();
  is_blocked_ = !transmitter_.flush();
}

void NativeNic::release_payloads() {
  if (transmit_thread_) transmit_thread_->release_payloads();
}

}  // namespace weft
