// The messages about failed links. Their parsers get any bytes. Then live hosts get messages that
// are well formed, and so reach the link tests and the gossip, but say anything at all. That may
// cost the work, but must not crash or hang anybody.
#include "core/base/check.h"
#include "core/wire/health_messages.h"
#include "single_packets.h"
#include "tiny_fabric.h"

namespace weft {
namespace {

// Writing what was read gives a body of the same size, which the next round trip leaves alone.
template <typename Message>
void check_round_trip(const Packet& packet) {
  const std::optional<Message> message = Message::from(packet);
  if (!message) return;
  const Packet written = message->to_packet();
  WEFT_CHECK(written.length == packet.length);
  const std::optional<Message> again = Message::from(written);
  WEFT_CHECK(again && std::ranges::equal(again->to_packet().body(), written.body()));
}

void check_parsers(std::span<const std::byte> body) {
  Packet packet;
  packet.length = static_cast<uint16_t>(body.size());
  if (!body.empty()) packet.payload = Payload::copy_of(body);
  check_round_trip<LossReport>(packet);
  check_round_trip<Notice>(packet);
  check_round_trip<PathCheck>(packet);
}

// Small numbers are the ones that mean something, so they are the most likely.
template <typename Number>
Number mostly_below(size_t bound, Input& input) {
  return input.below(8) == 1 ? input.number<Number>() : static_cast<Number>(input.below(bound));
}

Link some_link(const TinyFabric& fabric, Input& input) {
  return input.below(8) == 1 ? Link::from_bits(input.number<uint32_t>()) : fabric.any_link(input);
}

Packet some_notice(const TinyFabric& fabric, Input& input) {
  Notice notice;
  notice.purpose =
      static_cast<Notice::Purpose>(input.below(static_cast<int>(Notice::Purpose::kCleared) + 1));
  notice.subject = some_link(fabric, input).bits();
  const size_t plane_and_flag = input.below(2 * kMostPorts);
  notice.has_caught_up = plane_and_flag % 2 == 1;
  notice.plane = static_cast<uint8_t>(plane_and_flag / 2);
  notice.states.resize(input.below(4));
  for (LinkState& state : notice.states) {
    state.link = some_link(fabric, input);
    state.version = mostly_below<uint64_t>(8, input);
    state.condition =
        static_cast<Condition>(input.below(static_cast<int>(Condition::kBlackholed) + 1));
    state.relapses = mostly_below<uint8_t>(2, input);
    state.loss_in_ten_thousand = input.number<uint16_t>();
    state.prober = some_link(fabric, input).from;
    state.rate_in_percent = input.number<uint8_t>();
    state.spares_small_packets = input.below(2) == 1;
  }
  return notice.to_packet();
}

Packet some_loss_report(const TinyFabric& fabric, Input& input) {
  return LossReport{.link = some_link(fabric, input),
                    .losses = static_cast<uint8_t>(input.below(256)),
                    .far_leaf = some_link(fabric, input).from,
                    .age = Duration(mostly_below<int64_t>(256, input))}
      .to_packet();
}

Packet some_path_check(Input& input) {
  PathCheck check{.id = mostly_below<uint32_t>(2, input),
                  .step = static_cast<uint8_t>(input.below(PathCheck::kSteps)),
                  .heard = std::vector<PathId>(input.below(4)),
                  .length = static_cast<uint16_t>(input.below(1500))};
  for (PathId& path : check.heard) path = mostly_below<PathId>(3, input);
  return check.to_packet();
}

void tell_a_lie(TinyFabric& fabric, Input& input) {
  const Shape& shape = fabric.settings().shape;
  const size_t kind = input.below(3);
  Packet packet = kind == 0   ? some_notice(fabric, input)
                  : kind == 1 ? some_loss_report(fabric, input)
                              : some_path_check(input);
  packet.source = NodeId::host(static_cast<int>(input.below(shape.hosts())));
  packet.destination = NodeId::host(static_cast<int>(input.below(shape.hosts())));
  packet.path = mostly_below<PathId>(shape.spines, input);
  // It takes the date and the age of its source's last dated packet, so that it is believed.
  for (const TinyFabric::Crossing& past : fabric.past_packets) {
    if (past.link.from != packet.source || !Freshness::is_dated(past.packet.kind)) continue;
    packet.offset = past.packet.offset;
    packet.sent_at = past.packet.sent_at;
  }
  hand_in(fabric.host(packet.destination.index()), packet, fabric.now());
}

}  // namespace

void fuzz(Input input) {
  check_parsers(Input(input).bytes());
  TinyFabric fabric;
  for (int moves = 0; moves < 200 && !input.empty(); ++moves) {
    fabric.meddle(input);
    tell_a_lie(fabric, input);
  }
  for (int steps = 0; steps < 300; ++steps) fabric.step();
}

}  // namespace weft
