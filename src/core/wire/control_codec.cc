#include "core/wire/control_codec.h"

#include "core/wire/bytes.h"

namespace weft {
namespace {

struct Header {
  BigEndian<uint16_t> from;
  BigEndian<uint16_t> to;
  Tag tag;
};

Tag tag_of(std::span<const std::byte> datagram, Cmac& cmac) {
  const AesBlock whole =
      cmac.of(datagram.first(offsetof(Header, tag)), datagram.subspan(sizeof(Header)));
  return load<Tag>(whole.data());
}

struct PassField {
  std::array<uint8_t, 2> key = {0xf9, 0x7f};  // Field 2047, a fixed64.
  BigEndian<uint64_t> pass;
};
static_assert(sizeof(PassField) == 10);

// No tag covers as few bytes as this, so a pass is never part of one.
uint64_t pass_of(NodeId node, Cmac& cmac) {
  const BigEndian<uint16_t> name = node.bits();
  return load<BigEndian<uint64_t>>(cmac.of(std::as_bytes(std::span(&name, 1))).data());
}

}  // namespace

void ControlCodec::set_keys(const KeyRing& keys) {
  for_switches_.clear();
  for_switches_.emplace_back(keys.switch_secret.bytes);
  for_others_.clear();
  for (const int number : keys.numbers()) {
    for_others_.emplace_back(keys.accepted[number]->derive("control").bytes);
  }
}

std::vector<Cmac>& ControlCodec::cmacs_between(NodeId from, NodeId to) {
  const bool is_for_a_switch =
      (from.is_switch() && to.is_controller()) || (from.is_controller() && to.is_switch());
  return is_for_a_switch ? for_switches_ : for_others_;
}

std::vector<std::byte> ControlCodec::seal(const ControlMessage& message) {
  std::vector<Cmac>& cmacs = cmacs_between(message.from, message.to);
  if (cmacs.empty()) return {};
  std::vector<std::byte> datagram(sizeof(Header) + message.body.size());
  store(Header{.from = message.from.bits(), .to = message.to.bits()}, datagram.data());
  std::copy(message.body.begin(), message.body.end(), datagram.begin() + sizeof(Header));
  store(tag_of(datagram, cmacs.front()), &datagram[offsetof(Header, tag)]);
  return datagram;
}

std::optional<ControlMessage> ControlCodec::open(std::span<const std::byte> datagram) {
  if (datagram.size() < sizeof(Header)) return std::nullopt;
  const auto header = load<Header>(datagram.data());
  const NodeId from = NodeId::from_bits(header.from);
  const NodeId to = NodeId::from_bits(header.to);
  for (Cmac& cmac : cmacs_between(from, to)) {
    if (!are_equal(header.tag, tag_of(datagram, cmac))) continue;
    return ControlMessage{from, to, {datagram.begin() + sizeof(Header), datagram.end()}};
  }
  return std::nullopt;
}

ControlMessage ControlCodec::with_pass(ControlMessage message) {
  std::vector<Cmac>& cmacs = cmacs_between(message.from, message.to);
  const size_t size = message.body.size();
  if (cmacs.empty() || size == 0) return message;
  message.body.resize(size + sizeof(PassField));
  store(PassField{.pass = pass_of(message.to, cmacs.front())}, &message.body[size]);
  return message;
}

std::vector<uint64_t> ControlCodec::passes_of(NodeId node) {
  std::vector<uint64_t> passes;
  for (Cmac& cmac : for_others_) passes.push_back(pass_of(node, cmac));
  if (!node.is_host()) passes.push_back(pass_of(node, for_switches_.front()));
  return passes;
}

NodeId ControlCodec::claimed_sender(std::span<const std::byte> datagram) {
  if (datagram.size() < sizeof(Header)) return {};
  return NodeId::from_bits(load<Header>(datagram.data()).from);
}

}  // namespace weft
