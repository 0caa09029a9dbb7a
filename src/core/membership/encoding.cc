#include "core/membership/encoding.h"

#include <algorithm>

#include "core/base/hash.h"

namespace weft::membership {
namespace {

// Each ballot has one successor, so rivals seldom put more than two in flight.
constexpr size_t kMostSuccessorsInPieces = 4;
constexpr size_t kMostBytesInPieces = 1 << 16;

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
  BigEndian<uint32_t> number;  // See number_in().
  BigEndian<uint64_t> digest;
  BigEndian<uint16_t> index;
  BigEndian<uint16_t> count;
  BigEndian<uint16_t> length;
};
constexpr uint8_t kHasQuorum = 1;
constexpr uint8_t kFullSize = 2;
constexpr uint8_t kAbsenceIsSilent = 4;

uint32_t number_in(const Message& message) {
  if (message.is_check()) return static_cast<uint32_t>(message.rank);
  return message.kind == Message::Kind::kPromise ? message.ranks_staying : message.absence.rounds;
}

std::string value_of(const Message& message) {
  if (message.proposal.exists()) return encode(message.proposal.successor);
  return message.absence.exists() ? encode({.lost = message.absence.members}) : "";
}

}  // namespace

std::optional<Piece> Piece::from(const Packet& packet) {
  if (packet.length < sizeof(PieceHeader)) return std::nullopt;
  ByteReader reader(packet.body());
  const auto header = load<PieceHeader>(reader.get_bytes(sizeof(PieceHeader)).data());
  Piece piece{.heading = {header.group, header.roll},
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
  Message& message = piece.message;
  if (message.is_check()) {
    message.rank = static_cast<int>(header.number);
  } else if (message.kind == Message::Kind::kPromise) {
    message.ranks_staying = static_cast<uint16_t>(header.number);
  } else {
    message.absence.rounds = header.number;
    message.absence.is_silent = (header.flags & kAbsenceIsSilent) != 0;
  }
  const bool needs_proposal =
      message.kind == Message::Kind::kAccept || message.kind == Message::Kind::kDecided;
  if (message.kind > Message::Kind::kSucceeded || (needs_proposal && !message.proposal.exists()) ||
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

  const std::string value = value_of(message);
  const size_t room = payload_bytes_ - sizeof(PieceHeader);
  const auto count = static_cast<uint16_t>(std::max<size_t>((value.size() + room - 1) / room, 1));
  PieceHeader header{
      .group = heading.group,
      .roll = heading.roll,
      .kind = static_cast<uint8_t>(message.kind),
      .flags = static_cast<uint8_t>((message.has_quorum ? kHasQuorum : 0) |
                                    (message.full_size ? kFullSize : 0) |
                                    (message.absence.is_silent ? kAbsenceIsSilent : 0)),
      .ballot = EncodedBallot::of(message.ballot),
      .proposed_in = EncodedBallot::of(message.proposal.ballot),
      .held = message.held,
      .suspect = message.suspect,
      .newcomers = message.newcomers,
      .number = number_in(message),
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
  if (!piece.message.proposal.exists() && !piece.message.absence.exists()) return piece.message;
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
  if (message.proposal.exists()) {
    message.proposal.successor = *parts.whole;
  } else {
    message.absence.members = parts.whole->lost;
  }
  return message;
}

}  // namespace weft::membership
