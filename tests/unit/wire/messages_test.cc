#include "core/wire/messages.h"

#include <gtest/gtest.h>

#include "core/wire/health_messages.h"

namespace weft {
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

// A daemon of 0.2.0 takes all that follows the relief for the description, and compares it.
TEST(Open, EndsWithItsDescriptionThoughItAsksForChoices) {
  const Packet packet = Open{.description = "barrier", .wants_choices = true}.to_packet();
  EXPECT_EQ(packet.length, 40 + 7);
  const std::optional<Open> open = Open::from(packet);
  ASSERT_TRUE(open);
  EXPECT_TRUE(open->wants_choices);
  EXPECT_EQ(open->description, "barrier");
}

TEST(Ack, IsRejectedWhenCutShortAnywhere) {
  const Receipt receipts[2] = {};
  Packet packet = sample_ack(receipts).to_packet();
  std::array<Receipt, Ack::kMostReceipts> room;
  while (packet.length-- > 0) EXPECT_FALSE(Ack::from(packet, room)) << packet.length;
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
}  // namespace weft
