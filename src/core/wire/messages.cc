#include "core/wire/messages.h"

#include <bit>

#include "core/base/lap.h"
#include "core/wire/bytes.h"

namespace weft {
namespace {

constexpr size_t kOpenBytes = 39;
constexpr size_t kAckBytes = 34;
constexpr size_t kReceiptBytes = 8;
constexpr size_t kAbortBytes = 11;
constexpr size_t kWarningBytes = 19;
constexpr size_t kProgressBytes = 24;

// An open's flags.
constexpr uint8_t kHasData = 1;
constexpr uint8_t kIsSponsored = 2;
constexpr uint8_t kHasHighRankBits = 4;
constexpr uint8_t kHasLap = 8;
constexpr uint8_t kHasTag = 0x80;

// A receipt packs its kind, attempt and path into 16 bits.
constexpr uint16_t kPathMask = 0x03ff;
constexpr uint16_t kAttemptMask = 7;
constexpr int kAttemptShift = 10;
constexpr int kKindShift = 13;

// A long receipt has 16 more: the rest of its path and, in the low ten, its count less one.
constexpr size_t kLongReceiptBytes = 10;
constexpr PathId kShortSpinePaths = kPathMask + 1 - kMostPorts;  // The rest are within a rack.
static_assert(Receipt::kMostPackets == kPathMask + 1);

// Above a progress report's standing. The upper four bits are the highest of a rank that has gone.
constexpr uint8_t kHasDeparture = 4;
constexpr int kHighRankShift = 4;

// An acknowledgement's first byte has the standing, and says which optional fields follow.
constexpr uint8_t kStandingMask = 0x03;
constexpr uint8_t kHasIncarnation = 0x80;
constexpr uint8_t kHasShare = 0x40;
constexpr uint8_t kHasEcho = 0x20;
constexpr uint8_t kHasLongReceipts = 0x10;
constexpr uint8_t kGivesTicket = 0x08;
constexpr uint8_t kHasChoices = 0x04;
constexpr float kWholeLink = 65536;

// Its header needs no time of sending. That word has the window, a flag and the wait.
constexpr uint32_t kHasOverflowed = 1 << 16;
constexpr int kWaitShift = 17;

// No stream has this many slots, and sums below it cannot overflow.
constexpr uint64_t kSlotBound = uint64_t{1} << 48;

// A query has no bytes to repeat, so the header's four bits for that hold the width of its timeout.
constexpr int kWidestTimeout = 15;

ByteWriter start_body(Packet& packet, PacketKind kind, size_t size) {
  std::byte* bytes = nullptr;
  packet.kind = kind;
  packet.length = static_cast<uint16_t>(size);
  packet.payload = Payload::allocate(size, bytes);
  return ByteWriter(bytes);
}

// A culprit that is a guess goes so. It is then no host to a peer that knows nothing of guesses.
NodeId inverted(NodeId node) {
  return NodeId::from_bits(~node.bits());
}

NodeId get_node(ByteReader& reader) {
  return NodeId::from_bits(reader.get<uint16_t>());
}

bool needs_long_form(const Receipt& receipt) {
  return receipt.count > 1 ||
         (receipt.path >= kShortSpinePaths && receipt.path < path_within_rack(kMostPorts - 1));
}

void put_receipt(ByteWriter& writer, const Receipt& receipt, uint64_t received, bool is_long) {
  writer.put(static_cast<uint16_t>(receipt.slot - received));
  writer.put<uint16_t>((receipt.path & kPathMask) |
                       (receipt.attempt & kAttemptMask) << kAttemptShift |
                       static_cast<int>(receipt.of) << kKindShift);
  writer.put(receipt.one_way_delay.bits);
  if (is_long) writer.put<uint16_t>((receipt.path & ~kPathMask) | (receipt.count - 1));
}

Receipt get_receipt(ByteReader& reader, uint64_t received, bool is_long) {
  Receipt receipt;
  receipt.slot = received + static_cast<int16_t>(reader.get<uint16_t>());
  const auto packed = reader.get<uint16_t>();
  receipt.path = packed & kPathMask;
  receipt.attempt = packed >> kAttemptShift & kAttemptMask;
  receipt.of = static_cast<Receipt::Of>(packed >> kKindShift);
  receipt.one_way_delay = {reader.get<uint32_t>()};
  if (is_long) {
    const auto more = reader.get<uint16_t>();
    receipt.path |= more & ~kPathMask;
    receipt.count = (more & kPathMask) + 1;
  } else if (receipt.path >= kShortSpinePaths) {
    receipt.path = path_within_rack(kPathMask - receipt.path);
  }
  return receipt;
}

// A daemon that knows no laps must drop an open that has one, or it would answer for the first
// lap's message. It takes this mark for an impossible number of epochs.
constexpr uint8_t kLapMark = 0xff;

size_t lap_bytes(Sequence sequence) {
  return lap_of(sequence) != 0 ? 4 : 0;
}

void put_lap(ByteWriter& writer, Sequence sequence) {
  if (lap_of(sequence) == 0) return;
  writer.put(kLapMark);
  writer.put(static_cast<uint8_t>(lap_of(sequence) >> 16));
  writer.put(static_cast<uint16_t>(lap_of(sequence)));
}

bool get_lap(ByteReader& reader, Sequence& sequence) {
  const auto mark = reader.get<uint8_t>();
  const uint32_t high = reader.get<uint8_t>();
  sequence = in_lap(sequence, high << 16 | reader.get<uint16_t>());
  return reader.ok() && mark == kLapMark && lap_of(sequence) != 0;
}

// A query or a report has its lap last.
bool get_end(ByteReader& reader, Sequence& sequence) {
  return (reader.left() == 0 || get_lap(reader, sequence)) && reader.ok() && reader.left() == 0;
}

// In the stream id of a query or a report.
constexpr int kTagShift = 32;

// Between the two, a report has one more than its late rank, or 0.
constexpr int kLateRankShift = 8 * sizeof(HighRankBits);

std::optional<int> late_rank_in(const Packet& packet) {
  const auto field = static_cast<int>(static_cast<uint32_t>(packet.stream_id) >> kLateRankShift);
  return field > 0 ? std::optional(field - 1) : std::nullopt;
}

// A report is laid out as a query, with nine bytes more, and two for a rank that has gone.
void put_progress(ByteWriter& writer, uint64_t group, Sequence sequence, Instant time) {
  writer.put(group);
  writer.put(without_tag(sequence));
  writer.put(static_cast<uint64_t>(time.time_since_epoch().count()));
}

template <typename Message>
std::optional<Message> get_progress(const Packet& packet, ByteReader& reader) {
  const auto group = reader.get<uint64_t>();
  const Sequence sequence =
      with_tag(reader.get<uint64_t>(), static_cast<uint32_t>(packet.stream_id >> kTagShift),
               static_cast<HighRankBits>(packet.stream_id));
  const auto ticks = static_cast<int64_t>(reader.get<uint64_t>());
  // Room is left to add a timeout.
  const bool is_sane = ticks > INT64_MIN / 2 && ticks < INT64_MAX / 2;
  if (!reader.ok() || !is_sane) return std::nullopt;
  return Message{group, sequence, Instant(Duration(ticks))};
}

}  // namespace

Packet Open::to_packet() const {
  const auto text = std::string_view(description).substr(0, kLongestDescription);
  Packet packet;
  const HighRankBits high_rank_bits = high_rank_bits_of(sequence);
  const bool has_high_bits = high_rank_bits != 0;
  const uint32_t tag = tag_of(sequence);
  const size_t bytes = kOpenBytes + (has_high_bits ? sizeof high_rank_bits : 0) +
                       (tag != 0 ? sizeof tag : 0) + lap_bytes(sequence) + relief.bytes() +
                       text.size();
  ByteWriter writer = start_body(packet, PacketKind::kOpen, bytes);
  writer.put(group);
  writer.put(without_tag(sequence));
  writer.put(ordinal);
  writer.put(serial);
  writer.put<uint8_t>((has_data ? kHasData : 0) | (is_sponsored ? kIsSponsored : 0) |
                      (has_high_bits ? kHasHighRankBits : 0) | (tag != 0 ? kHasTag : 0) |
                      (lap_of(sequence) != 0 ? kHasLap : 0));
  writer.put(fingerprint);
  writer.put(incarnation);
  if (has_high_bits) writer.put(high_rank_bits);
  if (tag != 0) writer.put(tag);
  put_lap(writer, sequence);
  relief.write(writer);
  writer.put_text(text);
  return packet;
}

std::optional<Open> Open::from(const Packet& packet) {
  ByteReader reader(packet.body());
  Open open;
  open.group = reader.get<uint64_t>();
  open.sequence = reader.get<uint64_t>();
  open.ordinal = reader.get<uint16_t>();
  open.serial = reader.get<uint32_t>();
  const auto flags = reader.get<uint8_t>();
  open.has_data = (flags & kHasData) != 0;
  open.is_sponsored = (flags & kIsSponsored) != 0;
  open.fingerprint = reader.get<uint64_t>();
  open.incarnation = reader.get<uint64_t>();
  if ((flags & kHasHighRankBits) != 0) open.sequence |= with_tag(0, 0, reader.get<HighRankBits>());
  if ((flags & kHasTag) != 0) open.sequence |= with_tag(0, reader.get<uint32_t>());
  if ((flags & kHasLap) != 0 && !get_lap(reader, open.sequence)) return std::nullopt;
  std::optional<Relief> relief = Relief::read(reader);
  if (!relief || reader.left() > kLongestDescription) return std::nullopt;
  open.relief = std::move(*relief);
  open.description = reader.get_rest_as_text();
  return open;
}

Packet Ack::to_packet() const {
  Packet packet;
  const bool has_incarnation = incarnation != 0;
  const bool has_choices = choices != 0;
  const bool has_share = share < 1;
  const bool is_long = std::ranges::any_of(receipts, needs_long_form);
  const size_t receipt_bytes = receipts.size() * (is_long ? kLongReceiptBytes : kReceiptBytes);
  const size_t optional_bytes = (has_incarnation ? sizeof incarnation : 0) +
                                (has_choices ? sizeof choices : 0) +
                                (has_share ? sizeof(uint16_t) : 0) + (echo ? sizeof echo->bits : 0);
  ByteWriter writer = start_body(packet, PacketKind::kAck,
                                 kAckBytes + optional_bytes + bitmap.size() + receipt_bytes);
  writer.put<uint8_t>(static_cast<uint8_t>(standing) | (has_incarnation ? kHasIncarnation : 0) |
                      (has_choices ? kHasChoices : 0) | (has_share ? kHasShare : 0) |
                      (echo ? kHasEcho : 0) | (is_long ? kHasLongReceipts : 0) |
                      (gives_ticket ? kGivesTicket : 0));
  writer.put(stream_id);
  writer.put(serial);
  writer.put(contenders);
  writer.put(number);
  writer.put(previous_path);
  packet.offset = saved;
  packet.sent_at.bits =
      window | (has_overflowed ? kHasOverflowed : 0) | uint32_t{wait} << kWaitShift;
  writer.put(received);
  writer.put(static_cast<uint32_t>(limit - received));
  writer.put(static_cast<uint16_t>(bitmap.size()));
  writer.put(busy_ports);
  writer.put(static_cast<uint8_t>(receipts.size()));
  if (has_incarnation) writer.put(incarnation);
  if (has_choices) writer.put(choices);
  if (has_share) writer.put(static_cast<uint16_t>(share * kWholeLink));
  if (echo) writer.put(echo->bits);
  writer.put_bytes(bitmap);
  for (const Receipt& receipt : receipts) put_receipt(writer, receipt, received, is_long);
  return packet;
}

std::optional<Ack> Ack::from(const Packet& packet, std::span<Receipt, kMostReceipts> receipts) {
  ByteReader reader(packet.body());
  Ack ack;
  const auto flags = reader.get<uint8_t>();
  ack.standing = static_cast<Standing>(flags & kStandingMask);
  const bool is_long = (flags & kHasLongReceipts) != 0;
  ack.gives_ticket = (flags & kGivesTicket) != 0;
  ack.stream_id = reader.get<uint64_t>();
  ack.serial = reader.get<uint32_t>();
  ack.contenders = reader.get<uint16_t>();
  ack.number = reader.get<uint8_t>();
  ack.previous_path = reader.get<uint16_t>();
  ack.saved = packet.offset;
  ack.window = static_cast<uint16_t>(packet.sent_at.bits);
  ack.wait = static_cast<uint16_t>(packet.sent_at.bits >> kWaitShift);
  ack.has_overflowed = (packet.sent_at.bits & kHasOverflowed) != 0;
  ack.received = reader.get<uint64_t>();
  ack.limit = ack.received + reader.get<uint32_t>();
  const size_t bitmap_bytes = reader.get<uint16_t>();
  ack.busy_ports = reader.get<uint8_t>();
  const size_t count = reader.get<uint8_t>();
  if ((flags & kHasIncarnation) != 0) ack.incarnation = reader.get<uint64_t>();
  if ((flags & kHasChoices) != 0) ack.choices = reader.get<uint64_t>();
  if ((flags & kHasShare) != 0) {
    ack.share = std::max<float>(reader.get<uint16_t>(), 1) / kWholeLink;
  }
  if ((flags & kHasEcho) != 0) ack.echo = Timestamp{reader.get<uint32_t>()};
  ack.bitmap = reader.get_bytes(bitmap_bytes);
  if (!reader.ok() || ack.saved > ack.received || ack.received >= kSlotBound ||
      bitmap_bytes > kMostBitmapBytes || count > kMostReceipts ||
      reader.left() != count * (is_long ? kLongReceiptBytes : kReceiptBytes)) {
    return std::nullopt;
  }
  for (Receipt& receipt : receipts.first(count)) {
    receipt = get_receipt(reader, ack.received, is_long);
    if (receipt.of > Receipt::Of::kTailProbe) return std::nullopt;
  }
  ack.receipts = receipts.first(count);
  return ack;
}

Packet Abort::to_packet() const {
  const auto text = std::string_view(error.message).substr(0, kLongestMessage);
  Packet packet;
  ByteWriter writer = start_body(packet, PacketKind::kAbort, kAbortBytes + text.size());
  writer.put(group);
  writer.put(static_cast<uint8_t>(error.code));
  const NodeId culprit = error.culprit ? NodeId::host(*error.culprit) : NodeId();
  writer.put((error.culprit && error.culprit_is_guess ? inverted(culprit) : culprit).bits());
  writer.put_text(text);
  return packet;
}

std::optional<Abort> Abort::from(const Packet& packet) {
  ByteReader reader(packet.body());
  Abort abort;
  abort.group = reader.get<uint64_t>();
  abort.error.code = static_cast<ErrorCode>(reader.get<uint8_t>());
  if (const NodeId culprit = get_node(reader); !culprit.is_none()) {
    abort.error.culprit_is_guess = !culprit.is_host();
    abort.error.culprit = (culprit.is_host() ? culprit : inverted(culprit)).index();
  }
  if (!reader.ok() || abort.error.code > ErrorCode::kStorage || reader.left() > kLongestMessage) {
    return std::nullopt;
  }
  abort.error.message = reader.get_rest_as_text();
  return abort;
}

Packet StallWarning::to_packet() const {
  Packet packet;
  ByteWriter writer = start_body(packet, PacketKind::kWarning, kWarningBytes);
  writer.put(group);
  writer.put<uint16_t>(suspect.host);
  writer.put(static_cast<uint8_t>(suspect.symptom));
  writer.put(static_cast<uint64_t>(suspect.lasted.count()));
  return packet;
}

std::optional<StallWarning> StallWarning::from(const Packet& packet) {
  ByteReader reader(packet.body());
  StallWarning warning;
  warning.group = reader.get<uint64_t>();
  Suspect& suspect = warning.suspect;
  suspect.host = reader.get<uint16_t>();
  suspect.symptom = static_cast<Symptom>(reader.get<uint8_t>());
  suspect.lasted = Duration(static_cast<int64_t>(reader.get<uint64_t>()));
  const bool is_valid =
      reader.ok() && reader.left() == 0 && suspect.symptom <= kLastSymptom && suspect.lasted >= 0s;
  return is_valid ? std::optional(warning) : std::nullopt;
}

Packet ProgressQuery::to_packet() const {
  Packet packet;
  ByteWriter writer =
      start_body(packet, PacketKind::kProgressQuery, kProgressBytes + lap_bytes(sequence));
  put_progress(writer, group, sequence, sent_at);
  put_lap(writer, sequence);
  packet.stream_id = uint64_t{tag_of(sequence)} << kTagShift | high_rank_bits_of(sequence);
  const auto width = static_cast<uint8_t>(std::bit_width(static_cast<uint64_t>(timeout / 1s)));
  if (width <= kWidestTimeout) packet.attempt = width;
  return packet;
}

std::optional<ProgressQuery> ProgressQuery::from(const Packet& packet) {
  ByteReader reader(packet.body());
  auto query = get_progress<ProgressQuery>(packet, reader);
  if (query && packet.attempt > 0 && packet.attempt <= kWidestTimeout) {
    query->timeout = std::chrono::seconds(1 << (packet.attempt - 1));
  }
  return query && get_end(reader, query->sequence) && !late_rank_in(packet) ? query : std::nullopt;
}

Packet ProgressReport::to_packet() const {
  Packet packet;
  ByteWriter writer =
      start_body(packet, PacketKind::kProgressReport,
                 kProgressBytes + 9 + (departed_rank ? sizeof(uint16_t) : 0) + lap_bytes(sequence));
  put_progress(writer, group, sequence, advanced_at);
  packet.stream_id = uint64_t{tag_of(sequence)} << kTagShift | high_rank_bits_of(sequence);
  packet.stream_id |= static_cast<uint32_t>(late_rank.value_or(-1) + 1) << kLateRankShift;
  writer.put<uint8_t>(static_cast<uint8_t>(standing) | (departed_rank ? kHasDeparture : 0) |
                      departed_rank.value_or(0) >> 16 << kHighRankShift);
  writer.put(static_cast<uint64_t>(asked_at.time_since_epoch().count()));
  if (departed_rank) writer.put(static_cast<uint16_t>(*departed_rank));
  put_lap(writer, sequence);
  return packet;
}

std::optional<ProgressReport> ProgressReport::from(const Packet& packet) {
  ByteReader reader(packet.body());
  auto report = get_progress<ProgressReport>(packet, reader);
  const auto flags = reader.get<uint8_t>();
  const auto asked_at = static_cast<int64_t>(reader.get<uint64_t>());
  if (report && (flags & kHasDeparture) != 0) {
    report->departed_rank = flags >> kHighRankShift << 16 | reader.get<uint16_t>();
  }
  if (!report || !get_end(reader, report->sequence)) return std::nullopt;
  report->standing = static_cast<Standing>(flags & kStandingMask);
  report->asked_at = Instant(Duration(asked_at));
  report->late_rank = late_rank_in(packet);
  return report;
}

}  // namespace weft
