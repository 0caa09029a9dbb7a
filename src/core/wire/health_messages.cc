#include "core/wire/health_messages.h"

#include <algorithm>

#include "core/base/check.h"
#include "core/wire/bytes.h"

namespace weft {
namespace {

constexpr size_t kLossReportBytes = 16;
constexpr size_t kNoticeBytes = 6;
constexpr size_t kLinkStateBytes = 20;
constexpr size_t kPathCheckBytes = 7;

// One byte of a notice has its plane, and whether the sender has caught up.
constexpr uint8_t kHasCaughtUp = 1;
constexpr int kPlaneShift = 5;
static_assert(kMostPorts << kPlaneShift == 256);

// The flags of a loss report.
constexpr uint8_t kIsExplained = 1;
constexpr uint8_t kOverflows = 2;

// The flags of a link state.
constexpr uint8_t kSparesSmallPackets = 1;
constexpr uint8_t kDoubtsReverse = 2;
constexpr int kDoublingsShift = 4;

ByteWriter start_zeroed_body(Packet& packet, PacketKind kind, size_t size) {
  std::byte* bytes = nullptr;
  packet.kind = kind;
  packet.length = static_cast<uint16_t>(size);
  packet.payload = Payload::allocate(size, bytes);
  std::fill_n(bytes, size, std::byte{});
  return ByteWriter(bytes);
}

}  // namespace

Packet make_probe(NodeId self, const SegmentList& loop, uint64_t test_id, uint64_t number,
                  int length) {
  Packet packet;
  packet.kind = PacketKind::kProbe;
  packet.source = packet.destination = self;
  packet.segments = loop;
  packet.stream_id = test_id;
  packet.offset = number;
  packet.pad_to(static_cast<uint16_t>(length));
  return packet;
}

Packet LossReport::to_packet() const {
  Packet packet;
  ByteWriter writer = start_zeroed_body(packet, PacketKind::kLossReport, kLossReportBytes);
  writer.put(link.bits());
  writer.put(losses);
  writer.put(far_leaf.bits());
  writer.put(static_cast<uint64_t>(age.count()));
  writer.put<uint8_t>((is_explained ? kIsExplained : 0) | (overflows ? kOverflows : 0));
  return packet;
}

std::optional<LossReport> LossReport::from(const Packet& packet) {
  ByteReader reader(packet.body());
  LossReport report;
  report.link = Link::from_bits(reader.get<uint32_t>());
  report.losses = reader.get<uint8_t>();
  report.far_leaf = NodeId::from_bits(reader.get<uint16_t>());
  const auto ticks = reader.get<uint64_t>();
  const auto flags = reader.get<uint8_t>();
  if (!reader.ok() || reader.left() != 0 || ticks > INT64_MAX / 2 ||
      flags > (kIsExplained | kOverflows)) {
    return std::nullopt;
  }
  report.is_explained = (flags & kIsExplained) != 0;
  report.overflows = (flags & kOverflows) != 0;
  report.age = Duration(static_cast<int64_t>(ticks));
  return report;
}

Packet Notice::to_packet() const {
  Packet packet;
  ByteWriter writer = start_zeroed_body(packet, PacketKind::kNotice,
                                        kNoticeBytes + states.size() * kLinkStateBytes);
  writer.put(static_cast<uint8_t>(purpose));
  writer.put(subject);
  writer.put<uint8_t>(plane << kPlaneShift | (has_caught_up ? kHasCaughtUp : 0));
  for (const LinkState& state : states) {
    writer.put(state.link.bits());
    writer.put(state.loss_in_ten_thousand);
    writer.put(state.prober.bits());
    writer.put(static_cast<uint8_t>(state.condition));
    writer.put(state.relapses);
    writer.put(state.rate_in_percent);
    writer.put<uint8_t>((state.spares_small_packets ? kSparesSmallPackets : 0) |
                        (state.doubts_reverse ? kDoubtsReverse : 0) |
                        state.doublings_for_lulls << kDoublingsShift);
    writer.put(state.version);
  }
  return packet;
}

std::optional<Notice> Notice::from(const Packet& packet) {
  ByteReader reader(packet.body());
  Notice notice;
  notice.purpose = static_cast<Purpose>(reader.get<uint8_t>());
  notice.subject = reader.get<uint32_t>();
  const auto plane_and_flag = reader.get<uint8_t>();
  notice.plane = plane_and_flag >> kPlaneShift;
  notice.has_caught_up = (plane_and_flag & kHasCaughtUp) != 0;
  const size_t count = reader.left() / kLinkStateBytes;
  if (!reader.ok() || reader.left() % kLinkStateBytes != 0 || count > kMostStates ||
      notice.purpose > Purpose::kQueryOfAnotherPlane) {
    return std::nullopt;
  }
  notice.states.resize(count);
  for (LinkState& state : notice.states) {
    state.link = Link::from_bits(reader.get<uint32_t>());
    state.loss_in_ten_thousand = reader.get<uint16_t>();
    state.prober = NodeId::from_bits(reader.get<uint16_t>());
    state.condition = static_cast<Condition>(reader.get<uint8_t>());
    state.relapses = reader.get<uint8_t>();
    state.rate_in_percent = reader.get<uint8_t>();
    const auto flags = reader.get<uint8_t>();
    state.spares_small_packets = (flags & kSparesSmallPackets) != 0;
    state.doubts_reverse = (flags & kDoubtsReverse) != 0;
    state.doublings_for_lulls = flags >> kDoublingsShift;
    state.version = reader.get<uint64_t>();
    if (state.condition > Condition::kBlackholed) return std::nullopt;
  }
  return notice;
}

Packet PathCheck::to_packet() const {
  const size_t count = heard.size();
  WEFT_CHECK(count <= kMostPaths);
  Packet packet;
  ByteWriter writer =
      start_zeroed_body(packet, PacketKind::kPathCheck,
                        std::max<size_t>(length, kPathCheckBytes + count * sizeof(PathId)));
  writer.put(id);
  writer.put(step);
  writer.put(static_cast<uint16_t>(count));
  for (const PathId path : heard) writer.put(path);
  return packet;
}

std::optional<PathCheck> PathCheck::from(const Packet& packet) {
  ByteReader reader(packet.body());
  PathCheck check{
      .id = reader.get<uint32_t>(), .step = reader.get<uint8_t>(), .length = packet.length};
  const size_t count = reader.get<uint16_t>();
  if (count > kMostPaths || check.step >= kSteps) return std::nullopt;
  check.heard.resize(count);
  for (PathId& path : check.heard) path = reader.get<uint16_t>();
  return reader.ok() ? std::optional(check) : std::nullopt;
}

}  // namespace weft
