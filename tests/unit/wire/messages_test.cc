#include "core/wire/messages.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "core/base/lap.h"
#include "core/wire/health_messages.h"

namespace weft::messages_test {
namespace {

TEST(Timestamp, GivesTheDifferenceOfTwoDelaysWhateverTheClocksRead) {
  for (const Duration offset : {0s, 68s, -1000s, 86'400s}) {
    const auto delay = [&](Instant sent, Duration taken) {
      return Timestamp::of(sent + offset + taken).minus(Timestamp::of(sent));
    };
    const Duration difference = delay(Instant(69s), 25us).since(delay(Instant(2s), 5us));
    EXPECT_LT(std::chrono::abs(difference - 20us), 3 * Timestamp::kUnit);
  }
}

Ack sample_ack(std::span<const Receipt> receipts) {
  static constexpr std::byte kBitmap[] = {std::byte{0x80}, std::byte{0x03}};
  constexpr uint64_t kBeyond32Bits = uint64_t{1} << 40;
  return {.stream_id = 0xfeed,
          .serial = 3,
          .contenders = 2047,
          .saved = kBeyond32Bits - 5,
          .received = kBeyond32Bits,
          .limit = kBeyond32Bits + 2000,
          .bitmap = kBitmap,
          .receipts = receipts};
}

TEST(Ack, CarriesReceiptsOnBothSidesOfTheFirstGap) {
  const uint64_t gap = sample_ack({}).received;
  const Receipt sent[] = {{Receipt::Of::kData, gap - 100, 31, 7, {0xfedc'ba98}},
                          {Receipt::Of::kReference, gap + 9, kNoPath, 0, {}}};
  const Packet packet = sample_ack(sent).to_packet();

  std::array<Receipt, Ack::kMostReceipts> room;
  const std::optional<Ack> ack = Ack::from(packet, room);
  ASSERT_TRUE(ack);
  EXPECT_EQ(ack->saved, gap - 5);
  EXPECT_EQ(ack->limit, gap + 2000);
  EXPECT_EQ(ack->contenders, 2047);
  EXPECT_EQ(ack->bitmap[1], std::byte{0x03});
  ASSERT_EQ(ack->receipts.size(), 2U);
  for (size_t index = 0; index < 2; ++index) {
    EXPECT_EQ(ack->receipts[index].slot, sent[index].slot);
    EXPECT_EQ(ack->receipts[index].path, sent[index].path);
    EXPECT_EQ(ack->receipts[index].attempt, sent[index].attempt);
    EXPECT_EQ(ack->receipts[index].of, sent[index].of);
    EXPECT_EQ(ack->receipts[index].one_way_delay, sent[index].one_way_delay);
  }
}

TEST(Ack, CarriesEveryPathAndCountAndGrowsOnlyIfItMust) {
  const Receipt plain[2] = {};
  const int short_length = sample_ack(plain).to_packet().length;
  const uint64_t slot = sample_ack({}).received;
  std::array<Receipt, Ack::kMostReceipts> room;
  for (int path = 0; path <= kNoPath; ++path) {
    for (const uint16_t count : {1, 2, int{Receipt::kMostPackets}}) {
      const Receipt sent[] = {{.slot = slot, .path = path_within_rack(7)},
                              {Receipt::Of::kCopy, slot, static_cast<PathId>(path), 5, {9}, count}};
      const Packet packet = sample_ack(sent).to_packet();
      ASSERT_TRUE(std::ranges::equal(Ack::from(packet, room).value().receipts, sent)) << path;
      const bool is_short = count == 1 && (path < 1016 || path >= 0xfff8);
      ASSERT_EQ(packet.length, short_length + (is_short ? 0 : 4)) << path;
    }
  }
}

// These bytes are taken from docs/wire-format.md.
TEST(Ack, IsLaidOutAsDocumented) {
  const Receipt run[] = {{Receipt::Of::kCopy, 7, 0x0805, 2, {0x0a0b0c0d}, 15}};
  const Packet packet = Ack{.stream_id = 1,
                            .serial = 2,
                            .contenders = 3,
                            .busy_ports = 0x81,
                            .number = 4,
                            .previous_path = path_within_rack(1),
                            .received = 8,
                            .limit = 13,
                            .receipts = run}
                            .to_packet();
  EXPECT_EQ(fmt::format("{:02x}", fmt::join(packet.body(), "")),
            "10000000000000000100000002000304fffe00000000000000080000000500008101"
            "ffff68050a0b0c0d080e");
  std::array<Receipt, Ack::kMostReceipts> room;
  EXPECT_EQ(Ack::from(packet, room).value().busy_ports, 0x81);
}

template <typename Message>
Message sent_and_read(const Message& message) {
  return Message::from(message.to_packet()).value();
}

TEST(Messages, CarryTheTagOfASend) {
  for (const uint32_t tag : {1, INT32_MAX}) {
    const Sequence sequence = with_tag(UINT64_MAX - 1, tag);
    EXPECT_EQ(sent_and_read(Open{.sequence = sequence, .description = "send"}).sequence, sequence);
    EXPECT_EQ(sent_and_read(ProgressQuery{.sequence = sequence}).sequence, sequence);
    EXPECT_EQ(sent_and_read(ProgressReport{.sequence = sequence}).sequence, sequence);
  }
}

TEST(Messages, LapsSurviveTheWire) {
  for (const uint64_t lap : {1, 1 << 16, (1 << kLapBits) - 1}) {
    const Sequence sequence = in_lap(with_tag(5, 6, 0x11), lap);
    EXPECT_EQ(sent_and_read(Open{.sequence = sequence, .description = "send"}).sequence, sequence);
    EXPECT_EQ(sent_and_read(ProgressQuery{.sequence = sequence}).sequence, sequence);
    EXPECT_EQ(sent_and_read(ProgressReport{.sequence = sequence, .departed_rank = 3}).sequence,
              sequence);
  }
}

TEST(Messages, CarryTheTimeoutOfAQueryUnlessItIsHours) {
  for (const Duration timeout : std::vector<Duration>{1s, 2s, 16384s, Duration::max()}) {
    EXPECT_EQ(sent_and_read(ProgressQuery{.timeout = timeout}).timeout, timeout);
  }
  EXPECT_EQ(sent_and_read(ProgressQuery{.timeout = 32768s}).timeout, Duration::max());
}

TEST(Messages, NameAnyOfAMillionRanks) {
  const Relief relief = Relief::of({100, 75, 75, 0}).changed_at(0, 300, {50, 75, 60, 100});
  for (const HighRankBits bits : {0x00, 0x01, 0xf0, 0xff}) {
    const Sequence sequence = with_tag(5, 6, bits);
    const Open open =
        sent_and_read(Open{.sequence = sequence, .relief = relief, .description = "send"});
    EXPECT_EQ(open.sequence, sequence);
    EXPECT_EQ(open.relief, relief);
    EXPECT_EQ(open.description, "send");
    EXPECT_EQ(sent_and_read(ProgressQuery{.sequence = sequence}).sequence, sequence);
    EXPECT_EQ(sent_and_read(ProgressReport{.sequence = sequence}).sequence, sequence);
  }
  for (const auto rank : std::vector<std::optional<int>>{{}, 0, 65'535, 65'536, (1 << 20) - 1}) {
    const ProgressReport report = sent_and_read(ProgressReport{.departed_rank = rank});
    EXPECT_EQ(report.departed_rank, rank);
    EXPECT_EQ(sent_and_read(ProgressReport{.late_rank = rank}).late_rank, rank);
    EXPECT_EQ(report.standing, ProgressReport::Standing::kWaiting);
  }
}

TEST(StallWarning, HasItsSuspectAndNoWords) {
  for (const auto symptom : {Symptom::kBusy, Symptom::kLost, Symptom::kRestarting}) {
    const Suspect read = sent_and_read(StallWarning{1, {7, symptom, 3s}}).suspect;
    EXPECT_EQ(read.host, 7);
    EXPECT_EQ(read.symptom, symptom);
    EXPECT_EQ(read.lasted, 3s);
  }
  EXPECT_FALSE(StallWarning::from(StallWarning{1, {7, static_cast<Symptom>(200)}}.to_packet()));
  EXPECT_FALSE(StallWarning::from(StallWarning{1, {7, Symptom::kLost, -1s}}.to_packet()));
}

TEST(Notice, NamesItsPlane) {
  for (uint8_t plane = 0; plane < kMostPorts; ++plane) {
    const Notice notice = sent_and_read(Notice{.has_caught_up = plane < 4, .plane = plane});
    EXPECT_EQ(notice.plane, plane);
    EXPECT_EQ(notice.has_caught_up, plane < 4);
  }
}

TEST(Packet, FitsAJumboFrameWithWholeCacheLinesOfPayload) {
  EXPECT_LE(Packet{.length = 139 * 64}.size(), 9000);
}

TEST(Ack, IsRejectedWhenCutShortAnywhere) {
  const Receipt receipts[2] = {};
  Packet packet = sample_ack(receipts).to_packet();
  std::array<Receipt, Ack::kMostReceipts> room;
  while (packet.length-- > 0) EXPECT_FALSE(Ack::from(packet, room)) << packet.length;
}

TEST(Ack, FitsWhereverDataDoesEvenWithLongReceipts) {
  const std::vector<Receipt> receipts(Ack::kMostReceipts, {.count = 2});
  for (size_t payload = 1024; payload <= 9000; payload += 8) {
    const std::vector<std::byte> bitmap(Ack::bitmap_bytes_for(payload));
    const Ack ack{.incarnation = 1,
                  .choices = 1,
                  .share = 0.5,
                  .echo = Timestamp{},
                  .bitmap = bitmap,
                  .receipts = receipts};
    ASSERT_LE(ack.to_packet().length, payload);
  }
}

TEST(Messages, FitAnOrdinaryNetworkAtTheirLargest) {
  const std::vector<Receipt> receipts(Ack::kMostReceipts);
  const std::vector<std::byte> bitmap(Ack::bitmap_bytes_for(1500));
  const std::string essay(5000, 'x');
  for (const Packet& packet :
       {Ack{.bitmap = bitmap, .receipts = receipts}.to_packet(),
        Open{.description = essay}.to_packet(), Abort{1, {ErrorCode::kAborted, essay}}.to_packet(),
        Notice{.states = std::vector<LinkState>(Notice::kMostStates)}.to_packet()}) {
    EXPECT_LE(packet.length, 1024);
  }
}

}  // namespace
}  // namespace weft::messages_test
