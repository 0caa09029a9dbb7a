#include "daemon/native/send_queue.h"

#include <netinet/udp.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "config/cluster.h"

namespace weft {
namespace {

// The kernel's limits for one message.
constexpr size_t kMostSegmentsInSend = 64;
constexpr size_t kMostBytes = 65535 - kIpv6Bytes - kUdpBytes - kEthernetBytes;

template <typename Value>
void add_option(msghdr& message, int level, int type, Value value) {
  auto* option = reinterpret_cast<cmsghdr*>(static_cast<std::byte*>(message.msg_control) +
                                            message.msg_controllen);
  option->cmsg_len = CMSG_LEN(sizeof(value));
  option->cmsg_level = level;
  option->cmsg_type = type;
  std::memcpy(CMSG_DATA(option), &value, sizeof(value));
  message.msg_controllen += CMSG_SPACE(sizeof(value));
}

// Several times what the kernel takes over one message.
constexpr Duration kShortestPacketToSendAlone = 16us;

}  // namespace

// Trains of full-size probes measure rates by how far links spread them out. A shaper in the kernel
// passes a whole message at once, and so hides its rate. But on a fast link, probes that are sent
// one by one are spread out by the sending itself, and a sound link would seem slow.
SendQueue::SendQueue(const Addressing& addressing, bool groups, Duration packet_time)
    : addressing_(addressing),
      header_bytes_(sizeof(OwnHeaderBytes) + (addressing.names_source() ? kSourceBytes : 0)),
      groups_(groups),
      splits_trains_(packet_time >= kShortestPacketToSendAlone) {}

void SendQueue::push(const Burst& burst, Codec& codec, Instant departure,
                     std::optional<Rate> rate) {
  const Duration each = rate ? rate->time_for(burst.first().link_bytes()) : Duration();
  burst.for_each_packet([&](Packet packet) {
    if (packet.is_for_a_receiver()) packet.sent_at = Timestamp::of(departure);
    departure += each;
    add(codec.encode_own_header(packet), packet);
  });
}

void SendQueue::add(const OwnHeaderBytes& header, const Packet& packet) {
  const bool goes_alone = splits_trains_ && packet.kind == PacketKind::kProbe && packet.length > 0;
  if (goes_alone || runs_.empty() || !can_join(runs_.back(), packet)) {
    runs_.push_back(
        {Heading::of(packet), packet.traffic_class_on_wire(), false, datagrams_.size(), 0});
  }
  datagrams_.push_back({packet.source.bits(), header, packet.length, packet.payload});
  Run& run = runs_.back();
  const size_t each = datagrams_[run.first].length;
  run.is_closed = ++run.count >= most_in_message(each) || goes_alone || packet.length < each;
}

bool SendQueue::can_join(const Run& run, const Packet& packet) const {
  return !run.is_closed && run.heading == Heading::of(packet) &&
         run.traffic_class == packet.traffic_class_on_wire() &&
         packet.length <= datagrams_[run.first].length;
}

void SendQueue::drop_data() {
  std::erase_if(runs_, [](const Run& run) { return run.traffic_class >> 2 != kPriorityDscp; });
  keep_only_waiting_datagrams();
}

// Drops those whose runs have gone. A borrowed payload is an application's memory, which may be
// gone by the next call, so the others get copies.
void SendQueue::keep_only_waiting_datagrams() {
  size_t kept = 0;
  for (Run& run : runs_) {
    for (Datagram& each :
         std::span(datagrams_).subspan(std::exchange(run.first, kept), run.count)) {
      if (each.borrows()) each.body = Payload::copy_of({each.body.data(), each.length});
      datagrams_[kept++] = each;
    }
  }
  datagrams_.resize(kept);
}

void SendQueue::stop_grouping() {
  spdlog::warn("event=offload_refused errno={}", EIO);
  groups_ = false;
  for (const Run& run : std::exchange(runs_, {})) {
    for (size_t index = run.first; index < run.first + run.count; ++index) {
      runs_.push_back({run.heading, run.traffic_class, true, index, 1});
    }
  }
}

size_t SendQueue::most_in_message(size_t length) const {
  return groups_ ? std::min(kMostSegmentsInSend, kMostBytes / (header_bytes_ + length)) : 1;
}

void SendQueue::add_message(const Run& run) {
  Envelope& envelope = envelopes_[messages_.size()];
  envelope.exit = addressing_.exit_for(run.heading);
  Address& to = envelope.exit.to;
  msghdr message{.msg_name = to.raw(),
                 .msg_namelen = to.size(),
                 .msg_iov = &pieces_[2 * run.first],
                 .msg_iovlen = 2 * run.count,
                 .msg_control = envelope.control.data()};
  const bool is_v4 = to.family() == AF_INET;
  add_option(message, is_v4 ? SOL_IP : SOL_IPV6, is_v4 ? IP_TOS : IPV6_TCLASS,
             int{run.traffic_class});
  const auto each = static_cast<uint16_t>(header_bytes_ + datagrams_[run.first].length);
  if (run.count > 1) add_option(message, SOL_UDP, UDP_SEGMENT, each);
  messages_.push_back({.msg_hdr = message});
}

std::span<mmsghdr> SendQueue::lay_out() {
  pieces_.clear();
  for (Datagram& datagram : datagrams_) {
    static_assert(offsetof(Datagram, header) == kSourceBytes);
    auto* const end =
        reinterpret_cast<std::byte*>(&datagram) + kSourceBytes + sizeof(OwnHeaderBytes);
    pieces_.push_back({end - header_bytes_, header_bytes_});
    pieces_.push_back({const_cast<std::byte*>(datagram.body.data()), datagram.length});
  }
  messages_.clear();
  envelopes_.resize(std::max(envelopes_.size(), runs_.size()));
  for (const Run& run : runs_) add_message(run);
  return messages_;
}

size_t SendQueue::messages_for_one_socket(size_t first) const {
  const int socket = envelopes_[first].exit.socket;
  size_t end = first + 1;
  while (end < messages_.size() && envelopes_[end].exit.socket == socket) ++end;
  return end - first;
}

int SendQueue::flush(std::optional<KernelQueue>& behind) {
  int refusal = 0;
  size_t done = 0;
  bool tries_singly = false;
  bool has_met_hole = false;
  for (std::span rest = lay_out(); !rest.empty();) {
    const int socket = envelopes_[done].exit.socket;
    if (behind) behind->note_socket(socket);
    const int sent = sendmmsg(socket, rest.data(), messages_for_one_socket(done), 0);
    if (sent < 0 && errno == EAGAIN) break;
    // A tenant has punched a hole in its memory, which only a copy in user mode gets filled. Other
    // users' packets may be in the same message.
    has_met_hole =
        sent < 0 && errno == EFAULT && std::ranges::any_of(datagrams_, &Datagram::borrows);
    if (has_met_hole) break;
    // Before Linux 6.11, GSO needs an interface that computes checksums.
    tries_singly = sent < 0 && errno == EIO && runs_[done].count > 1;
    if (tries_singly) break;
    if (sent < 0) refusal = errno;
    done += std::max(sent, 1);
    rest = rest.subspan(std::max(sent, 1));
  }
  runs_.erase(runs_.begin(), runs_.begin() + static_cast<ptrdiff_t>(done));
  keep_only_waiting_datagrams();
  if (tries_singly) stop_grouping();
  return has_met_hole || tries_singly ? flush(behind) : refusal;
}

}  // namespace weft
