#include "core/wire/codec.h"

#include <algorithm>
#include <cstring>

#include "core/base/check.h"
#include "core/wire/bytes.h"

namespace weft {
namespace {

// A number as the network orders it, at any alignment.
template <typename Number>
class BigEndian {
 public:
  BigEndian() = default;
  BigEndian(Number value) {
    const Number ordered = in_network_order(value);
    std::memcpy(bytes_, &ordered, sizeof(bytes_));
  }

  operator Number() const {
    Number ordered = 0;
    std::memcpy(&ordered, bytes_, sizeof(bytes_));
    return in_network_order(ordered);
  }

 private:
  std::byte bytes_[sizeof(Number)] = {};
};

constexpr int kIpv6Bytes = 40;
constexpr uint32_t kIpv6FirstWord = 0x6000'0000;  // No traffic class, and no flow label to hash.
constexpr uint8_t kExperimentalProtocol = 253;    // RFC 3692.
constexpr uint8_t kFormatVersion = 1;
// No tag covers this mark, so it differs from its absence in every bit. Otherwise a link that
// corrupts probes could pass for an overloaded one, whose trial is put off.
constexpr uint8_t kTrimmed = 0xff;
constexpr uint8_t kWantsAck = 0x80;

// The part of our header that no hop may change.
struct FixedFields {
  uint8_t kind_and_flag;
  uint8_t attempt;
  BigEndian<uint16_t> destination;
  BigEndian<uint16_t> spine;
  BigEndian<uint16_t> length;
  BigEndian<uint64_t> stream_id;
  BigEndian<uint64_t> offset;
};

struct Header {
  BigEndian<uint32_t> first_word = kIpv6FirstWord;
  BigEndian<uint16_t> bytes_after_ipv6;
  uint8_t protocol = kExperimentalProtocol;
  uint8_t hop_limit = 0;
  BigEndian<uint32_t> source_block = kAddressBlock;
  BigEndian<uint16_t> source;
  std::array<uint8_t, 10> source_padding{};
  BigEndian<uint32_t> destination_block = kAddressBlock;
  std::array<BigEndian<uint16_t>, 6> segments;

  uint8_t version = kFormatVersion;
  uint8_t trimmed = 0;
  std::array<BigEndian<uint16_t>, kHops> stamps;
  FixedFields fixed;
  BigEndian<uint64_t> tag;
};
static_assert(sizeof(Header) == kHeaderBytes);

struct ControlHeader {
  BigEndian<uint16_t> from;
  BigEndian<uint16_t> to;
  BigEndian<uint64_t> tag;
};
static_assert(sizeof(ControlHeader) == kControlOverhead);

template <typename Layout>
Layout load(const std::byte* bytes) {
  Layout layout;
  std::memcpy(&layout, bytes, sizeof(layout));
  return layout;
}

template <typename Layout>
void store(const Layout& layout, std::byte* bytes) {
  std::memcpy(bytes, &layout, sizeof(layout));
}

Header header_of(const Packet& packet) {
  Header header;
  header.bytes_after_ipv6 = static_cast<uint16_t>(packet.size() - kIpv6Bytes);
  header.hop_limit = packet.hop_limit;
  header.source = packet.source.bits();
  std::ranges::transform(packet.segments.nodes, header.segments.begin(), &NodeId::bits);
  header.trimmed = packet.trimmed ? kTrimmed : 0;
  std::ranges::transform(packet.stamps, header.stamps.begin(), &Stamp::bits);
  header.fixed = {
      .kind_and_flag = static_cast<uint8_t>(static_cast<uint8_t>(packet.kind) |
                                            (packet.wants_ack ? kWantsAck : 0)),
      .attempt = packet.attempt,
      .destination = packet.destination.bits(),
      .spine = packet.spine,
      .length = packet.length,
      .stream_id = packet.stream_id,
      .offset = packet.offset,
  };
  header.tag = packet.header_tag;
  return header;
}

void read_fields(const Header& header, Packet& packet) {
  for (size_t index = 0; index < header.segments.size(); ++index) {
    packet.segments.nodes[index] = NodeId::from_bits(header.segments[index]);
  }
  for (int hop = 0; hop < kHops; ++hop) packet.stamps[hop] = Stamp{header.stamps[hop]};
  packet.hop_limit = header.hop_limit;
  packet.trimmed = header.trimmed != 0;
  packet.kind = static_cast<PacketKind>(header.fixed.kind_and_flag & ~kWantsAck);
  packet.wants_ack = (header.fixed.kind_and_flag & kWantsAck) != 0;
  packet.attempt = header.fixed.attempt;
  packet.source = NodeId::from_bits(header.source);
  packet.destination = NodeId::from_bits(header.fixed.destination);
  packet.spine = header.fixed.spine;
  packet.length = header.fixed.length;
  packet.stream_id = header.fixed.stream_id;
  packet.offset = header.fixed.offset;
  packet.header_tag = header.tag;
  packet.payload_tag = 0;
  packet.payload = {};
}

// Whatever is neither under a tag nor a hint can have only one value.
bool is_well_formed(const Header& header, const Packet& packet) {
  const Header usual{};
  const bool can_be_trimmed = packet.kind == PacketKind::kData || packet.kind == PacketKind::kProbe;
  return header.first_word == usual.first_word && header.protocol == usual.protocol &&
         header.source_block == usual.source_block &&
         header.source_padding == usual.source_padding &&
         header.destination_block == usual.destination_block && header.version == usual.version &&
         header.bytes_after_ipv6 == packet.size() - kIpv6Bytes && packet.hop_limit <= kHopLimit &&
         static_cast<int>(packet.kind) < kPacketKinds &&
         (header.trimmed == 0 || (header.trimmed == kTrimmed && can_be_trimmed));
}

Authenticator::Words signed_part(const Header& header) {
  Authenticator::Words words;
  static_assert(sizeof(FixedFields) == sizeof(words) - sizeof(words.back()));
  std::memcpy(words.data(), &header.fixed, sizeof(FixedFields));
  words.back() = header.source;
  return words;
}

// A switch signs afresh whatever names it as the source, so it may skip only what hosts have sent.
bool only_forwards(NodeId receiver, const Packet& packet) {
  return receiver.is_switch() && packet.source.is_host() && packet.kind != PacketKind::kNotice;
}

Authenticator::Words context_of(const ControlHeader& header) {
  return {header.from, header.to};
}

}  // namespace

Codec::Codec(const FabricKey& key)
    : packets_(key.derive("packets")), control_(key.derive("control")) {}

size_t Codec::encode_prefix(const Packet& packet, NodeId sender,
                            std::span<std::byte, kLongestPrefix> prefix) {
  const bool signs = sender == packet.source;
  Header header = header_of(packet);
  if (signs) header.tag = packets_.tag(signed_part(header));
  store(header, prefix.data());
  if (!packet.has_payload()) return kHeaderBytes;

  const uint64_t tag =
      signs ? packets_.tag(signed_part(header), packet.body()) : packet.payload_tag;
  store(BigEndian(tag), prefix.data() + kHeaderBytes);
  return kLongestPrefix;
}

void Codec::encode(const Packet& packet, NodeId sender, std::span<std::byte> output) {
  WEFT_CHECK(std::ssize(output) >= packet.size());
  std::array<std::byte, kLongestPrefix> prefix;
  const size_t size = encode_prefix(packet, sender, prefix);
  const std::span<const std::byte> body = packet.body();
  std::copy(body.begin(), body.end(), std::copy_n(prefix.data(), size, output.data()));
}

Decoded Codec::decode(std::span<const std::byte>& datagram, Block* block, NodeId receiver,
                      Packet& packet) {
  const std::span<const std::byte> bytes = std::exchange(datagram, {});
  if (bytes.size() < kHeaderBytes) return Decoded::kMalformed;
  const auto header = load<Header>(bytes.data());

  // One damaged packet should not cost those behind it. If its length is wrong too, what follows
  // fails its own checks.
  const size_t claimed_size = size_t{kIpv6Bytes} + header.bytes_after_ipv6;
  if (claimed_size < kHeaderBytes || claimed_size > bytes.size()) return Decoded::kMalformed;
  datagram = bytes.subspan(claimed_size);

  read_fields(header, packet);
  if (!is_well_formed(header, packet)) return Decoded::kMalformed;
  if (packets_.tag(signed_part(header)) != packet.header_tag) return Decoded::kBadHeaderTag;
  if (!packet.has_payload()) return Decoded::kAccepted;

  const std::span body = bytes.subspan(kLongestPrefix, packet.length);
  packet.payload_tag = load<BigEndian<uint64_t>>(bytes.data() + kHeaderBytes);
  if (!only_forwards(receiver, packet) &&
      packets_.tag(signed_part(header), body) != packet.payload_tag) {
    return Decoded::kBadPayloadTag;
  }
  packet.payload = block != nullptr ? Payload(body.data(), block) : Payload::borrow(body.data());
  return Decoded::kAccepted;
}

std::vector<std::byte> Codec::seal(const ControlMessage& message) {
  ControlHeader header{.from = message.from.bits(), .to = message.to.bits()};
  header.tag = control_.tag(context_of(header), message.body);
  std::vector<std::byte> datagram(kControlOverhead + message.body.size());
  store(header, datagram.data());
  std::ranges::copy(message.body, datagram.begin() + kControlOverhead);
  return datagram;
}

std::optional<ControlMessage> Codec::open(std::span<const std::byte> datagram) {
  if (datagram.size() < kControlOverhead) return std::nullopt;
  const auto header = load<ControlHeader>(datagram.data());
  const std::span body = datagram.subspan(kControlOverhead);
  if (control_.tag(context_of(header), body) != header.tag) return std::nullopt;
  return ControlMessage{.from = NodeId::from_bits(header.from),
                        .to = NodeId::from_bits(header.to),
                        .body = {body.begin(), body.end()}};
}

}  // namespace weft
