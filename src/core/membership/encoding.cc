#include "core/membership/encoding.h"

#include <algorithm>
#include <functional>

#include "core/base/hash.h"

namespace weft::membership {
namespace {

// Each ballot has one successor, so rivals seldom put more than two in flight.
constexpr size_t kMostSuccessorsInPieces = 4;
constexpr size_t kMostBytesInPieces = 1 << 16;

// The lost members follow, as a list or as a bitmap, whichever is shorter. Then come the newcomers.
struct SuccessorHeader {
  BigEndian<uint64_t> least_held;
  BigEndian<uint16_t> listed;
  BigEndian<uint16_t> bitmap_bytes;
  BigEndian<uint16_t> newcomers;
};
constexpr size_t kNewcomerBytes = sizeof(HostId) + sizeof(Incarnation);

struct PieceHeader {
  BigEndian<uint64_t> group;
  BigEndian<uint64_t> roll;
  uint8_t kind = 0;
  uint8_t flags = 0;
  EncodedBallot ballot;
  EncodedBallot proposed_in;
  BigEndian<uint64_t> held;
  BigEndian<Member> suspect;
  BigEndian<uint64_t> newcomers;
  BigEndian<uint64_t> digest;
  BigEndian<uint16_t> index;
  BigEndian<uint16_t> count;
  BigEndian<uint16_t> length;
};
constexpr uint8_t kHasQuorum = 1;
constexpr uint8_t kFullSize = 2;

size_t bitmap_bytes_for(size_t members) {
  return (members + 7) / 8;
}

}  // namespace

size_t most_encoded_bytes(int members, size_t newcomers) {
  return sizeof(SuccessorHeader) + bitmap_bytes_for(members) + newcomers * kNewcomerBytes;
}

std::string encode(const Successor& successor) {
  std::span<const Member> listed = successor.lost;
  std::vector<std::byte> bitmap;
  if (!listed.empty() && bitmap_bytes_for(listed.back() + 1) < listed.size_bytes()) {
    bitmap.resize(bitmap_bytes_for(listed.back() + 1));
    for (const Member member : listed) bitmap[member / 8] |= std::byte{1} << member % 8;
    listed = {};
  }
  std::string bytes(
      most_encoded_bytes(0, successor.newcomers.size()) + listed.size_bytes() + bitmap.size(),
      '\0');
  const SuccessorHeader header{successor.least_held, static_cast<uint16_t>(listed.size()),
                               static_cast<uint16_t>(bitmap.size()),
                               static_cast<uint16_t>(successor.newcomers.size())};
  ByteWriter writer(reinterpret_cast<std::byte*>(bytes.data()));
  writer.put_bytes(std::as_bytes(std::span(&header, 1)));
  for (const Member member : listed) writer.put(member);
  writer.put_bytes(bitmap);
  for (const Newcomer& newcomer : successor.newcomers) {
    writer.put(newcomer.host);
    writer.put(newcomer.incarnation);
  }
  return bytes;
}

std::optional<Successor> decode_successor(std::string_view bytes) {
  if (bytes.size() < sizeof(SuccessorHeader)) return std::nullopt;
  ByteReader reader(std::as_bytes(std::span(bytes)));
  const auto header = load<SuccessorHeader>(reader.get_bytes(sizeof(SuccessorHeader)).data());
  const size_t length =
      header.listed * sizeof(Member) + header.bitmap_bytes + header.newcomers * kNewcomerBytes;
  if (reader.left() != length || header.bitmap_bytes > bitmap_bytes_for(kNobody)) {
    return std::nullopt;
  }
  Successor successor{std::vector<Member>(header.listed), header.least_held,
                      std::vector<Newcomer>(header.newcomers)};
  for (Member& member : successor.lost) member = reader.get<Member>();
  const std::span<const std::byte> bitmap = reader.get_bytes(header.bitmap_bytes);
  for (size_t member = 0; member < 8 * bitmap.size(); ++member) {
    if ((bitmap[member / 8] >> member % 8 & std::byte{1}) != std::byte{0}) {
      successor.lost.push_back(static_cast<Member>(member));
    }
  }
  for (Newcomer& newcomer : successor.newcomers) {
    newcomer.host = reader.get<HostId>();
    newcomer.incarnation = reader.get<Incarnation>();
  }
  if (std::ranges::adjacent_find(successor.lost, std::greater_equal()) != successor.lost.end()) {
    return std::nullopt;
  }
  return successor;
}

std::optional<Piece> Piece::from(const Packet& packet) {
  if (packet.length < sizeof(PieceHeader)) return std::nullopt;
  ByteReader reader(packet.body());
  const auto header = load<PieceHeader>(reader.get_bytes(sizeof(PieceHeader)).data());
  const Piece piece{.heading = {header.group, header.roll},
                    .message = {.kind = static_cast<Message::Kind>(header.kind),
                                .ballot = header.ballot.get(),
                                .proposal = {header.proposed_in.get()},
                                .held = header.held,
                                .suspect = header.suspect,
                                .newcomers = header.newcomers,
                                .has_quorum = (header.flags & kHasQuorum) != 0,
                                .full_size = (header.flags & kFullSize) != 0},
                    .digest = header.digest,
                    .index = header.index,
                    .count = header.count,
                    .bytes = reader.get_rest_as_text().substr(0, header.length)};
  const Message& message = piece.message;
  const bool needs_proposal =
      message.kind == Message::Kind::kAccept || message.kind == Message::Kind::kDecided;
  if (message.kind > Message::Kind::kDecided || (needs_proposal && !message.proposal.exists()) ||
      piece.bytes.size() != header.length || piece.index >= piece.count ||
      piece.count * piece.bytes.size() > kMostBytesInPieces) {
    return std::nullopt;
  }
  return piece;
}

std::span<const Packet> Encoder::packets_of(const Heading& heading, const Message& message) {
  if (!packets_.empty() && heading == heading_ && message == message_) return packets_;
  heading_ = heading;
  message_ = message;
  packets_.clear();

  const std::string value = message.proposal.exists() ? encode(message.proposal.successor) : "";
  const size_t room = payload_bytes_ - sizeof(PieceHeader);
  const auto count = static_cast<uint16_t>(std::max<size_t>((value.size() + room - 1) / room, 1));
  PieceHeader header{.group = heading.group,
                     .roll = heading.roll,
                     .kind = static_cast<uint8_t>(message.kind),
                     .flags = static_cast<uint8_t>((message.has_quorum ? kHasQuorum : 0) |
                                                   (message.full_size ? kFullSize : 0)),
                     .ballot = EncodedBallot::of(message.ballot),
                     .proposed_in = EncodedBallot::of(message.proposal.ballot),
                     .held = message.held,
                     .suspect = message.suspect,
                     .newcomers = message.newcomers,
                     .digest = hash_of(value),
                     .count = count};
  for (uint16_t index = 0; index < count; ++index) {
    const std::string_view piece = std::string_view(value).substr(index * room, room);
    header.index = index;
    header.length = static_cast<uint16_t>(piece.size());
    // An outbox lets a packet replace one with the same stream id.
    Packet packet{.kind = PacketKind::kMembership,
                  .length = static_cast<uint16_t>(sizeof header + piece.size()),
                  .stream_id = index};
    std::byte* bytes = nullptr;
    packet.payload = Payload::allocate(packet.length, bytes);
    store(header, bytes);
    ByteWriter(bytes + sizeof header).put_text(piece);
    if (message.full_size) packet.pad_to(static_cast<uint16_t>(payload_bytes_));
    packets_.push_back(std::move(packet));
  }
  return packets_;
}

Decoder::Parts& Decoder::parts_for(const Piece& piece) {
  for (Parts& parts : recent_) {
    if (parts.digest == piece.digest && parts.count == piece.count) return parts;
  }
  if (recent_.size() == kMostSuccessorsInPieces) recent_.pop_front();
  return recent_.emplace_back(Parts{piece.digest, piece.count});
}

std::optional<Message> Decoder::add(const Piece& piece) {
  if (!piece.message.proposal.exists()) return piece.message;
  Parts& parts = parts_for(piece);
  if (parts.whole) {
    if (piece.index + 1 < piece.count) return std::nullopt;
  } else {
    parts.pieces[piece.index] = piece.bytes;
    if (parts.pieces.size() < parts.count) return std::nullopt;
    std::string value;
    for (const auto& [index, bytes] : std::exchange(parts.pieces, {})) value += bytes;
    if (hash_of(value) == parts.digest) parts.whole = decode_successor(value);
  }
  if (!parts.whole) return std::nullopt;
  Message message = piece.message;
  message.proposal.successor = *parts.whole;
  return message;
}

}  // namespace weft::membership
