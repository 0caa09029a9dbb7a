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

}  // namespace

ControlCodec::ControlCodec(const FabricKey& key)
    : ControlCodec(secret_for_switches(key), Cmac(key.derive("control").bytes)) {}

Cmac* ControlCodec::cmac_between(NodeId from, NodeId to) {
  if ((from.is_switch() && to.is_controller()) || (from.is_controller() && to.is_switch())) {
    return &for_switches_;
  }
  return for_others_ ? &*for_others_ : nullptr;
}

std::vector<std::byte> ControlCodec::seal(const ControlMessage& message) {
  Cmac* const cmac = cmac_between(message.from, message.to);
  if (cmac == nullptr) return {};
  std::vector<std::byte> datagram(sizeof(Header) + message.body.size());
  store(Header{.from = message.from.bits(), .to = message.to.bits()}, datagram.data());
  std::copy(message.body.begin(), message.body.end(), datagram.begin() + sizeof(Header));
  store(tag_of(datagram, *cmac), &datagram[offsetof(Header, tag)]);
  return datagram;
}

std::optional<ControlMessage> ControlCodec::open(std::span<const std::byte> datagram) {
  if (datagram.size() < sizeof(Header)) return std::nullopt;
  const auto header = load<Header>(datagram.data());
  const NodeId from = NodeId::from_bits(header.from);
  const NodeId to = NodeId::from_bits(header.to);
  Cmac* const cmac = cmac_between(from, to);
  if (cmac == nullptr || !are_equal(header.tag, tag_of(datagram, *cmac))) return std::nullopt;
  return ControlMessage{from, to, {datagram.begin() + sizeof(Header), datagram.end()}};
}

}  // namespace weft
