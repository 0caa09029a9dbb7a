#include "core/membership/encoding.h"

#include <gtest/gtest.h>

#include <numeric>

#include "core/base/random.h"
#include "core/membership/succession.h"
#include "core/membership/vote_record.h"

namespace weft::membership::encoding_test {
namespace {

constexpr int kMembers = 16'384;
constexpr int kMtu = 1500;
constexpr Heading kHeading{7, 9};

Message accepting(double lost, size_t newcomers, Random& random) {
  Successor successor{.least_held = random.next()};
  for (Member member = 1; member < kMembers; ++member) {
    if (random.chance(lost)) successor.lost.push_back(member);
  }
  for (HostId host = 0; host < newcomers; ++host)
    successor.newcomers.push_back({host, random.next()});
  return {Message::Kind::kAccept, {3, 4}, {{5, 6}, successor}, 11, 12, 13, true};
}

std::optional<Message> feed(Decoder& decoder, const Packet& packet) {
  const std::optional<Piece> piece = Piece::from(packet);
  EXPECT_TRUE(piece && piece->heading == kHeading);
  return piece ? decoder.add(*piece) : std::nullopt;
}

TEST(Encoding, AnyLossesOfTheLargestGroupCrossAnOrdinaryLinkInAnyOrder) {
  Random random(1);
  Encoder encoder(kMtu - kHeaderBytes);
  for (const double lost : {0.0, 0.001, 0.05, 0.07, 0.49}) {
    for (const size_t newcomers : {0, 1024}) {
      const Message sent = accepting(lost, newcomers, random);
      const std::span<const Packet> made = encoder.packets_of(kHeading, sent);
      std::vector<Packet> packets(made.begin(), made.end());
      EXPECT_LE(packets.size(), newcomers > 0 ? 10u : lost > 0.01 ? 2u : 1u);
      random.shuffle(packets);
      Decoder decoder;
      for (const Packet& packet : packets) {
        EXPECT_LE(packet.size(), kMtu);
        EXPECT_EQ(feed(decoder, packet),
                  &packet == &packets.back() ? std::optional(sent) : std::nullopt);
      }
    }
  }
}

TEST(Encoding, RivalsPiecesAreNeverMixedAndARepeatIsOneMessage) {
  Random random(2);
  const std::array sent{accepting(0.4, 0, random), accepting(0.4, 0, random)};
  Encoder encoder(kMtu - kHeaderBytes);
  Decoder decoder;
  const auto piece = [&](int message, int index) {
    return feed(decoder, encoder.packets_of(kHeading, sent[message])[index]);
  };
  EXPECT_FALSE(piece(0, 0));
  EXPECT_FALSE(piece(1, 1));
  EXPECT_EQ(piece(1, 0), sent[1]);
  EXPECT_EQ(piece(0, 1), sent[0]);
  EXPECT_FALSE(piece(0, 0));
  EXPECT_EQ(piece(0, 1), sent[0]);
}

TEST(Encoding, AFirstQuestionIsAsLargeAsData) {
  Encoder encoder(4096);
  const Message sent{.ballot = {1, 0}, .full_size = true};
  const Packet packet = encoder.packets_of(kHeading, sent).front();
  EXPECT_EQ(packet.length, 4096);
  Decoder decoder;
  EXPECT_EQ(feed(decoder, packet), sent);
}

TEST(VoteRecord, HoldsTheLargestVoteAndSurvivesADeathInMidWrite) {
  std::vector<HostId> hosts(kMembers);
  std::iota(hosts.begin(), hosts.end(), 0);
  const Roster roster = *Roster::make(hosts, {128, 1, 128});
  Random random(3);
  const Vote first{{5, 6}, accepting(0.45, most_newcomers(roster), random).proposal};
  const Vote second{{7, 6}, accepting(0.45, most_newcomers(roster), random).proposal, true};
  std::vector<uint64_t> words(VoteRecord::words_for(roster));
  VoteRecord record(words, roster);
  EXPECT_FALSE(record.load());
  record.save({kHeading, first});
  const uint64_t in_force = words.front();
  record.save({kHeading, second});
  EXPECT_EQ(record.decision(), second.accepted.successor);
  words.front() = in_force;
  EXPECT_EQ(record.load().value_or(SavedVote{}).vote, first);
}

}  // namespace
}  // namespace weft::membership::encoding_test
