#include "daemon/native/send_queue.h"

#include <netinet/udp.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstring>

#include "srv6/addresses.h"

namespace weft {
namespace {

// The kernel's limits for one message.
constexpr size_t kMostSegments = 64;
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

size_t packets_in(const mmsghdr& message) {
  return message.msg_hdr.msg_iovlen / 2;
}

// Several times what the kernel takes over one message.
constexpr Duration kShortestPacketToSendAlone = 16us;

}  // namespace

// Trains of full-size probes measure rates by how far links spread them out. A shaper in the kernel
// passes a whole message at once, and so hides its rate. But on a fast link, probes that are sent
// one by one are spread out by the sending itself, and a sound link would seem slow.
SendQueue::SendQueue(uint16_t port, bool groups, Duration packet_time)
    : port_(port), groups_(groups), splits_trains_(packet_time >= kShortestPacketToSendAlone) {}

void SendQueue::push(const OwnHeaderBytes& header, const Packet& packet) {
  const bool goes_alone = splits_trains_ && packet.kind == PacketKind::kProbe && packet.length > 0;
  entries_.push_back({header, packet.segments, packet.traffic_class_on_wire(), packet.length,
                      packet.payload, goes_alone});
}

void SendQueue::drop_data() {
  std::erase_if(entries_,
                [](const Entry& entry) { return entry.traffic_class >> 2 != kPriorityDscp; });
}

size_t SendQueue::most_in_message(size_t each) const {
  return groups_ ? std::min(kMostSegments, kMostBytes / each) : 1;
}

// How many entries can share a message. All but the last must be of one size.
size_t SendQueue::run_from(size_t first) const {
  const size_t each = entries_[first].size();
  const size_t most = most_in_message(each);
  size_t end = first + 1;
  while (end < std::min(entries_.size(), first + most) &&
         entries_[end].goes_with(entries_[first]) && entries_[end - 1].size() == each &&
         entries_[end].size() <= each) {
    ++end;
  }
  return end - first;
}

void SendQueue::add_message(size_t first, size_t count) {
  const Entry& entry = entries_[first];
  Envelope& envelope = envelopes_[messages_.size()];
  envelope.to = {.sin6_family = AF_INET6,
                 .sin6_port = htons(port_),
                 .sin6_addr = srv6::address_of(entry.segments)};
  msghdr message{.msg_name = &envelope.to,
                 .msg_namelen = sizeof(envelope.to),
                 .msg_iov = &pieces_[2 * first],
                 .msg_iovlen = 2 * count,
                 .msg_control = envelope.control.data()};
  add_option(message, SOL_IPV6, IPV6_TCLASS, int{entry.traffic_class});
  if (count > 1) add_option(message, SOL_UDP, UDP_SEGMENT, static_cast<uint16_t>(entry.size()));
  messages_.push_back({.msg_hdr = message});
}

std::span<mmsghdr> SendQueue::lay_out() {
  pieces_.clear();
  for (Entry& entry : entries_) {
    pieces_.push_back({entry.header.data(), entry.header.size()});
    pieces_.push_back({const_cast<std::byte*>(entry.body.data()), entry.length});
  }
  messages_.clear();
  envelopes_.resize(std::max(envelopes_.size(), entries_.size()));
  for (size_t first = 0; first < entries_.size(); first += packets_in(messages_.back())) {
    add_message(first, run_from(first));
  }
  return messages_;
}

int SendQueue::flush(const Descriptor& socket) {
  int refusal = 0;
  size_t done = 0;
  bool tries_singly = false;
  bool has_met_hole = false;
  for (std::span rest = lay_out(); !rest.empty();) {
    const int sent = sendmmsg(socket.get(), rest.data(), rest.size(), 0);
    if (sent < 0 && errno == EAGAIN) break;
    // A tenant has punched a hole in its memory, which only a copy in user mode gets filled. Other
    // users' packets may be in the same message.
    has_met_hole = sent < 0 && errno == EFAULT && std::ranges::any_of(entries_, &Entry::borrows);
    if (has_met_hole) break;
    // Before Linux 6.11, GSO needs an interface that computes checksums.
    tries_singly = sent < 0 && errno == EIO && packets_in(rest.front()) > 1;
    if (tries_singly) break;
    if (sent < 0) refusal = errno;
    for (const mmsghdr& message : rest.first(std::max(sent, 1))) done += packets_in(message);
    rest = rest.subspan(std::max(sent, 1));
  }
  entries_.erase(entries_.begin(), entries_.begin() + static_cast<ptrdiff_t>(done));
  if (tries_singly) {
    spdlog::warn("event=offload_refused errno={}", EIO);
    groups_ = false;
    return flush(socket);
  }

  // A borrowed payload is an application's memory, which may be gone by the next call.
  for (Entry& entry : entries_) {
    if (entry.borrows()) entry.body = Payload::copy_of({entry.body.data(), entry.length});
  }
  return has_met_hole ? flush(socket) : refusal;
}

}  // namespace weft
