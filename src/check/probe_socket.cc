#include "check/probe_socket.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "core/wire/bytes.h"
#include "core/wire/ip_header.h"
#include "io/udp_socket.h"
#include "srv6/addresses.h"

namespace weft::check {
namespace {

constexpr int kOuterBytes = kIpv6Bytes + kUdpBytes;

struct Header {
  BigEndian<uint64_t> round;
  BigEndian<uint64_t> sent_at;
  BigEndian<uint32_t> probe;
  BigEndian<uint32_t> is_priority;
};

// The kernel stamps arrivals by the calendar's clock, so departures are too.
uint64_t nanoseconds_of(const timespec& time) {
  return static_cast<uint64_t>(time.tv_sec) * 1'000'000'000 + time.tv_nsec;
}

}  // namespace

Result<ProbeSocket> ProbeSocket::open(const Cluster& cluster, NodeId self, Port port) {
  Descriptor socket(::socket(AF_INET6, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  auto binding = srv6::InterfaceBinding::bind(socket, cluster, self, port, kCheckPort);
  if (!binding) return binding.error();
  set_socket_option(socket, SOL_SOCKET, SO_RCVBUF, kLinkBufferBytes);
  set_socket_option(socket, SOL_SOCKET, SO_SNDBUF, kLinkBufferBytes);
  set_socket_option(socket, SOL_SOCKET, SO_TIMESTAMPNS, 1);
  set_socket_option(socket, SOL_IPV6, IPV6_RECVTCLASS, 1);
  set_socket_option(socket, SOL_IPV6, IPV6_MTU_DISCOVER, IPV6_PMTUDISC_INTERFACE);
  return ProbeSocket(std::move(socket), std::move(*binding),
                     cluster.settings().payload_bytes + kHeaderBytes - kOuterBytes);
}

int ProbeSocket::send(const SegmentList& segments, const Label& label, bool is_full_size) {
  // With no hop to spare, a packet that a wrong cable has sent the long way round does not arrive.
  const auto hops = static_cast<int>(std::ranges::count_if(segments.nodes, &NodeId::is_switch));
  set_socket_option(socket_, SOL_IPV6, IPV6_UNICAST_HOPS, hops + 1);
  set_socket_option(socket_, SOL_IPV6, IPV6_TCLASS,
                    (label.is_priority ? kPriorityDscp : kDataDscp) << 2);
  const sockaddr_in6 to{.sin6_family = AF_INET6,
                        .sin6_port = htons(kCheckPort),
                        .sin6_addr = srv6::address_of(segments)};
  timespec now{};
  clock_gettime(CLOCK_REALTIME, &now);
  const Header header{label.round, nanoseconds_of(now), label.probe, label.is_priority ? 1U : 0U};
  std::memcpy(buffer_.data(), &header, sizeof(header));
  const size_t size = is_full_size ? buffer_.size() : sizeof(header);
  sendto(socket_.get(), buffer_.data(), size, 0, reinterpret_cast<const sockaddr*>(&to),
         sizeof(to));
  return static_cast<int>(size) + kOuterBytes + kEthernetBytes;
}

std::optional<ProbeSocket::Received> ProbeSocket::receive() {
  Header header{};
  iovec piece{&header, sizeof(header)};
  alignas(cmsghdr) std::array<std::byte, 2 * CMSG_SPACE(sizeof(timespec))> control{};
  msghdr message{.msg_iov = &piece,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
  if (recvmsg(socket_.get(), &message, 0) != sizeof(header)) return std::nullopt;
  Received received{{header.round, header.probe, header.is_priority != 0}};
  for (cmsghdr* note = CMSG_FIRSTHDR(&message); note != nullptr;
       note = CMSG_NXTHDR(&message, note)) {
    const auto* value = reinterpret_cast<const std::byte*>(CMSG_DATA(note));
    if (note->cmsg_level == SOL_IPV6 && note->cmsg_type == IPV6_TCLASS) {
      received.is_marked_priority = load<int>(value) >> 2 == kPriorityDscp;
    } else if (note->cmsg_level == SOL_SOCKET && note->cmsg_type == SCM_TIMESTAMPNS) {
      received.delay_nanoseconds =
          static_cast<int64_t>(nanoseconds_of(load<timespec>(value)) - header.sent_at);
    }
  }
  return received;
}

}  // namespace weft::check
