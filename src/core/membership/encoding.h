#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "core/membership/messages.h"
#include "core/transport/request.h"
#include "core/wire/bytes.h"
#include "core/wire/packet.h"

// Messages as packets. The losses among 16,384 hosts can take 2 KB, which is more than some links
// carry at once. So a message may be several packets, each with all of it but for the successor,
// and a piece of that.
namespace weft::membership {

// Names one vote. Ranks that have joined under an old group id have another roll, or none, so they
// cannot vote in place of their predecessors, whose promises they do not know.
struct Heading {
  GroupId group = 0;
  uint64_t roll = 0;  // See credentials.h.

  bool operator==(const Heading&) const = default;
};

struct EncodedBallot {
  BigEndian<uint32_t> number;
  BigEndian<Member> proposer;

  static EncodedBallot of(Ballot ballot) { return {ballot.number, ballot.proposer}; }
  Ballot get() const { return {number, proposer}; }
};

size_t most_encoded_bytes(int members, size_t newcomers);
std::string encode(const Successor& successor);
std::optional<Successor> decode_successor(std::string_view bytes);

// One packet of a message.
struct Piece {
  Heading heading;
  Message message;      // Without the successor, or the absent members that go in its place.
  uint64_t digest = 0;  // Of the encoded successor.
  uint16_t index = 0;
  uint16_t count = 0;
  std::string_view bytes;  // In the packet.

  static std::optional<Piece> from(const Packet& packet);
};

// A proposer says the same to thousands of hosts, so the last message's packets are kept.
class Encoder {
 public:
  explicit Encoder(int payload_bytes) : payload_bytes_(payload_bytes) {}

  // Valid until the next call.
  std::span<const Packet> packets_of(const Heading& heading, const Message& message);

 private:
  int payload_bytes_;
  Heading heading_;
  Message message_;
  std::vector<Packet> packets_;
};

// Puts successors together from pieces, whichever messages and hosts those come from. So repeats
// make up for each other's losses.
class Decoder {
 public:
  // The whole message, if this is its last piece or the last that was missing.
  std::optional<Message> add(const Piece& piece);

 private:
  struct Parts {
    uint64_t digest = 0;
    uint16_t count = 0;
    std::map<uint16_t, std::string> pieces;
    std::optional<Successor> whole;
  };

  Parts& parts_for(const Piece& piece);

  std::deque<Parts> recent_;
};

}  // namespace weft::membership
