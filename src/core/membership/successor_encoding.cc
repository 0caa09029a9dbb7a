// The part of encoding.h that the client library links too. It needs nothing of the wire.

#include <algorithm>
#include <functional>

#include "core/membership/encoding.h"

namespace weft::membership {
namespace {

// The lost members follow, as a list or as a bitmap, whichever is shorter. Then come the newcomers,
// and all the rest are trims.
struct SuccessorHeader {
  BigEndian<uint64_t> least_held;
  BigEndian<uint16_t> listed;
  BigEndian<uint16_t> bitmap_bytes;
  BigEndian<uint16_t> newcomers;
};
constexpr size_t kNewcomerBytes = sizeof(HostId) + sizeof(Incarnation);
constexpr size_t kTrimBytes = sizeof(Member) + sizeof(uint16_t);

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
  std::string bytes(most_encoded_bytes(0, successor.newcomers.size()) + listed.size_bytes() +
                        bitmap.size() + successor.trims.size() * kTrimBytes,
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
  for (const Trim& trim : successor.trims) {
    writer.put(trim.member);
    writer.put(trim.ranks_staying);
  }
  return bytes;
}

std::optional<Successor> decode_successor(std::string_view bytes) {
  if (bytes.size() < sizeof(SuccessorHeader)) return std::nullopt;
  ByteReader reader(std::as_bytes(std::span(bytes)));
  const auto header = load<SuccessorHeader>(reader.get_bytes(sizeof(SuccessorHeader)).data());
  const size_t length =
      header.listed * sizeof(Member) + header.bitmap_bytes + header.newcomers * kNewcomerBytes;
  if (reader.left() < length || (reader.left() - length) % kTrimBytes != 0 ||
      header.bitmap_bytes > bitmap_bytes_for(kNobody)) {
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
  while (reader.left() > 0) {
    successor.trims.push_back({reader.get<Member>(), reader.get<uint16_t>()});
  }
  if (std::ranges::adjacent_find(successor.lost, std::greater_equal()) != successor.lost.end()) {
    return std::nullopt;
  }
  return successor;
}

}  // namespace weft::membership
