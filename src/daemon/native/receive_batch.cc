#include "daemon/native/receive_batch.h"

#include <netinet/udp.h>

#include <algorithm>

#include "core/wire/bytes.h"
#include "io/clock.h"
#include "io/udp_socket.h"

namespace weft {
namespace {

// Stamps are on the calendar's clock, which may be set at any moment. One that is older than this,
// or in the future, is more likely to be wrong than right.
constexpr Duration kOldestStamp = 1s;

// Durations span only 18 years, so calendar times are taken modulo a shorter period. A difference
// is then wrong once in each period, just as if the clock had been set.
Duration within_period(const timespec& time) {
  constexpr int64_t kPeriodSeconds = 1 << 28;
  return std::chrono::seconds(time.tv_sec % kPeriodSeconds) +
         std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace

void ReceiveBatch::prepare(const Descriptor& socket, bool offload) {
  set_socket_option(socket, SOL_SOCKET, SO_TIMESTAMPNS, 1);
  set_socket_option(socket, SOL_SOCKET, SO_RXQ_OVFL, 1);
  set_socket_option(socket, SOL_IPV6, IPV6_RECVHOPLIMIT, 1);
  set_socket_option(socket, SOL_IP, IP_RECVTTL, 1);
  if (offload) set_socket_option(socket, SOL_UDP, UDP_GRO, 1);
}

ReceiveBatch::ReceiveBatch() : slots_(std::make_unique_for_overwrite<Slot[]>(kMostMessages)) {
  for (size_t index = 0; index < kMostMessages; ++index) make_ready(index);
}

void ReceiveBatch::make_ready(size_t index) {
  Slot& slot = slots_[index];
  slot.piece = {slot.bytes.data(), slot.bytes.size()};
  headers_[index].msg_hdr = {.msg_name = &slot.from,
                             .msg_namelen = sizeof(slot.from),
                             .msg_iov = &slot.piece,
                             .msg_iovlen = 1,
                             .msg_control = slot.control.data(),
                             .msg_controllen = slot.control.size()};
}

std::span<const ReceiveBatch::Message> ReceiveBatch::read(const Descriptor& socket) {
  const int count = recvmmsg(socket.get(), headers_.data(), kMostMessages, 0, nullptr);
  if (count <= 0) return {};

  // If this thread is interrupted between the two clocks, every packet would seem early or late by
  // that much. So they are read again until they are close together.
  constexpr Duration kCloseTogether = 20us;
  constexpr int kMostTries = 3;
  timespec calendar{};
  Instant now = clock_now();
  for (int tries = 0; tries < kMostTries; ++tries) {
    clock_gettime(CLOCK_REALTIME, &calendar);
    const Instant before = std::exchange(now, clock_now());
    if (now - before < kCloseTogether) break;
  }
  for (int index = 0; index < count; ++index) {
    messages_[index] = describe(index, now, within_period(calendar));
    make_ready(index);
  }
  return std::span(messages_).first(count);
}

ReceiveBatch::Message ReceiveBatch::describe(size_t index, Instant now, Duration calendar_time) {
  msghdr& header = headers_[index].msg_hdr;
  const size_t size = headers_[index].msg_len;
  Message message{.bytes = std::span(slots_[index].bytes).first(size),
                  .each = size,
                  .from = slots_[index].from.sin6_addr,
                  .arrived_at = now};
  for (cmsghdr* note = CMSG_FIRSTHDR(&header); note != nullptr; note = CMSG_NXTHDR(&header, note)) {
    const auto* value = reinterpret_cast<const std::byte*>(CMSG_DATA(note));
    const auto is = [&](int level, int type) {
      return note->cmsg_level == level && note->cmsg_type == type;
    };
    if (is(SOL_UDP, UDP_GRO)) message.each = load<int>(value);
    if (is(SOL_IPV6, IPV6_HOPLIMIT) || is(SOL_IP, IP_TTL)) message.hop_limit = load<int>(value);
    if (is(SOL_SOCKET, SO_RXQ_OVFL)) message.overflows = load<uint32_t>(value);
    if (is(SOL_SOCKET, SCM_TIMESTAMPNS)) {
      const Duration age = calendar_time - within_period(load<timespec>(value));
      if (age > 0s && age < kOldestStamp) message.arrived_at = now - age;
    }
  }
  return message;
}

}  // namespace weft
