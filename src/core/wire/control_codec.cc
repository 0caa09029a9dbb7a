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

std::vector<std::byte> ControlCodec::seal(const ControlMessage& message) {
  std::vector<std::byte> datagram(sizeof(Header) + message.body.size());
  store(Header{.from = message.from.bits(), .to = message.to.bits()}, datagram.data());
  std::copy(message.body.begin(), message.body.end(), datagram.begin() + sizeof(Header));
  store(tag_of(datagram, cmac_), &datagram[offsetof(Header, tag)]);
  return datagram;
}

std::optional<ControlMessage> ControlCodec::open(std::span<const std::byte> datagram) {
  if (datagram.size() < sizeof(Header)) return std::nullopt;
  const auto header = load<Header>(datagram.data());
  if (!are_equal(header.tag, tag_of(datagram, cmac_))) return std::nullopt;
  return ControlMessage{.from = NodeId::from_bits(header.from),
                        .to = NodeId::from_bits(header.to),
                        .body = {datagram.begin() + sizeof(Header), datagram.end()}};
}

}  // namespace weft
