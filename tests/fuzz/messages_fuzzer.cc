// The bodies of the transport's packets. Whatever is read must be written in a form that is no
// longer, and that reads back the same.
#include "core/base/check.h"
#include "core/wire/messages.h"
#include "input.h"

namespace weft {
namespace {

void check_rewriting(const Packet& packet, auto read) {
  const auto message = read(packet);
  if (!message) return;
  const Packet written = message->to_packet();
  WEFT_CHECK(written.length <= packet.length);
  const auto again = read(written);
  WEFT_CHECK(again && std::ranges::equal(again->to_packet().body(), written.body()));
}

}  // namespace

void fuzz(Input input) {
  Packet packet{.stream_id = input.below(300), .offset = input.below(4)};
  const std::span body = input.bytes(UINT16_MAX);
  packet.length = static_cast<uint16_t>(body.size());
  packet.payload = Payload::borrow(body.data());

  std::array<Receipt, Ack::kMostReceipts> receipts;
  check_rewriting(packet, [&](const Packet& ack) { return Ack::from(ack, receipts); });
  check_rewriting(packet, Open::from);
  check_rewriting(packet, Abort::from);
  check_rewriting(packet, StallWarning::from);
  check_rewriting(packet, ProgressQuery::from);
  check_rewriting(packet, ProgressReport::from);
}

}  // namespace weft
