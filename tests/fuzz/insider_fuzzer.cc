// Live hosts, switches and a controller, against a broken node that signs nonsense. It can spoil
// results, but it must not crash or hang anybody. This reaches the parser of every packet's body
// and of every control message.
#include "tiny_fabric.h"

namespace weft {
namespace {

template <typename Field>
void maybe_change(Field& field, Input& input) {
  if (input.below(8) == 1) field = input.number<Field>();
}

void garble(std::vector<std::byte>& bytes, Input& input) {
  if (input.below(8) == 1) bytes.resize(input.below(1500));
  for (size_t changes = input.below(4); changes > 0 && !bytes.empty(); --changes) {
    const size_t place = input.below(bytes.size());
    std::ranges::copy(input.bytes(std::min(1 + input.below(8), bytes.size() - place)),
                      &bytes[place]);
  }
}

// The result is always something that the codec would accept.
void garble(Packet& packet, Input& input) {
  std::vector<std::byte> body(packet.body().begin(), packet.body().end());
  garble(body, input);
  if (input.below(8) == 1) packet.kind = static_cast<PacketKind>(input.below(kPacketKinds));
  packet.length = static_cast<uint16_t>(body.size());
  packet.payload = packet.length > 0 ? Payload::copy_of(body) : Payload();
  maybe_change(packet.sent_at, input);
  maybe_change(packet.attempt, input);
  maybe_change(packet.source, input);
  maybe_change(packet.destination, input);
  maybe_change(packet.path, input);
  maybe_change(packet.stream_id, input);
  maybe_change(packet.offset, input);
}

void garble(ControlMessage& message, Input& input) {
  garble(message.body, input);
  maybe_change(message.from, input);
}

// Changes something on its way, or sends a changed copy of something old.
template <typename Item>
Item* pick(std::vector<Item>& present, const std::vector<Item>& past, Input& input) {
  if (input.below(2) == 1 && !past.empty()) return &present.emplace_back(input.recent(past));
  return present.empty() ? nullptr : &input.recent(present);
}

}  // namespace

void fuzz(Input input) {
  TinyFabric fabric;
  for (int moves = 0; moves < 200 && !input.empty(); ++moves) {
    fabric.meddle(input);
    if (input.below(4) == 0) {
      auto* message = pick(fabric.messages, fabric.past_messages, input);
      if (message != nullptr) garble(*message, input);
    } else if (auto* crossing = pick(fabric.packets, fabric.past_packets, input)) {
      garble(crossing->packet, input);
    }
  }
  for (int steps = 0; steps < 300 && !fabric.is_finished(); ++steps) fabric.step();
}

}  // namespace weft
