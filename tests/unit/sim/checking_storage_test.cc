#include "lab/sim/checking_storage.h"

#include <gmock/gmock.h>

#include <numeric>

#include "core/base/random.h"

namespace weft::sim::checking_storage_test {
namespace {

using testing::HasSubstr;
using testing::Optional;

constexpr int kSlot = 64;
constexpr int kBytes = 4 * kSlot;
constexpr Place kInput{.rank = Place::kEveryRank, .buffer = Buffer::kInput};
constexpr Place kOutput{.rank = Place::kEveryRank, .buffer = Buffer::kOutput};

// Two hosts sum a tensor of four slots. The tests play the transport that brings host 1's to host
// 0.
class TwoHostSum : public testing::Test {
 protected:
  TwoHostSum() {
    schedule_.incoming.push_back({.peer = 1, .ranges = {incoming_}});
    receiver_.attach(schedule_, Relief::kMostEpochs);
  }

  Payload sent(int slot) { return sender_.read(Range{.from = kInput}, slot * kSlot, kSlot); }
  void write(int slot, const Payload& payload) {
    receiver_.write(schedule_.incoming[0].ranges[0], slot * kSlot, kSlot, payload);
  }
  void carry(std::initializer_list<int> slots) {
    for (const int slot : slots) write(slot, sent(slot));
  }
  std::optional<std::string> flaw_once_saved() {
    receiver_.save(0, kBytes);
    return receiver_.find_flaw();
  }

  const Task task_{
      .collective = {.count = kBytes / sizeof(float)},
      .roster = std::make_shared<Roster>(*Roster::make(std::vector<HostId>{0, 1}, Shape{1, 1, 2}))};
  const Range incoming_{.length = kBytes, .with = kInput, .to = kOutput};
  Schedule schedule_;
  CheckingStorage receiver_{task_, 0, kSlot};
  CheckingStorage sender_{task_, 1, kSlot};
};

TEST_F(TwoHostSum, AcceptsSlotsInAnyOrder) {
  carry({2, 0, 3, 1});
  EXPECT_EQ(flaw_once_saved(), std::nullopt);
}

TEST_F(TwoHostSum, AcceptsUnsavedSlotsAgainAfterARestart) {
  carry({0, 2});
  receiver_.save(0, kSlot);
  receiver_.attach(schedule_, Relief::kMostEpochs);
  carry({1, 2, 3});
  EXPECT_EQ(flaw_once_saved(), std::nullopt);
}

TEST_F(TwoHostSum, CatchesASavedSlotWrittenAgainAfterARestart) {
  carry({0});
  receiver_.save(0, kSlot);
  receiver_.attach(schedule_, Relief::kMostEpochs);
  carry({0, 1, 2, 3});
  EXPECT_THAT(flaw_once_saved(), Optional(HasSubstr("twice")));
}

TEST_F(TwoHostSum, CatchesADuplicate) {
  carry({0, 1, 2, 2, 3});
  EXPECT_THAT(flaw_once_saved(), Optional(HasSubstr("twice")));
}

TEST_F(TwoHostSum, CatchesASaveBeforeAGapIsFilled) {
  carry({0, 1, 3});
  EXPECT_THAT(flaw_once_saved(), Optional(HasSubstr("gap")));
}

TEST_F(TwoHostSum, CatchesAnEarlyCompletion) {
  carry({0, 1, 2, 3});
  receiver_.save(0, 3 * kSlot);
  EXPECT_THAT(receiver_.find_flaw(), Optional(HasSubstr("ended at 192")));
}

TEST_F(TwoHostSum, CatchesAReadThatRunsAheadOfItsInput) {
  carry({0, 1, 2, 3});
  receiver_.save(0, kSlot);
  receiver_.read(Range{.from = kOutput}, kSlot / 2, kSlot);
  EXPECT_THAT(flaw_once_saved(), Optional(HasSubstr("before they were there")));
}

TEST_F(TwoHostSum, CatchesSwappedSlots) {
  carry({0, 3});
  write(1, sent(2));
  write(2, sent(1));
  EXPECT_THAT(flaw_once_saved(), Optional(HasSubstr("byte 64 has the wrong contributions")));
}

TEST_F(TwoHostSum, CatchesOneRankAddedTwice) {
  carry({0, 1, 2});
  write(3, receiver_.read(Range{.from = kInput}, 3 * kSlot, kSlot));
  EXPECT_THAT(flaw_once_saved(), Optional(HasSubstr("byte 192 has the wrong contributions")));
}

TEST_F(TwoHostSum, CatchesBytesFromAnotherStep) {
  Task earlier = task_;
  earlier.data_seed = 7;
  carry({1, 2, 3});
  write(0, CheckingStorage(earlier, 1, kSlot).read(Range{.from = kInput}, 0, kSlot));
  EXPECT_THAT(flaw_once_saved(), Optional(HasSubstr("byte 0 has the wrong contributions")));
}

TEST(ProvenanceMap, AgreesWithAWordForEachByte) {
  constexpr uint64_t kSize = 200;
  Random random(1);
  ProvenanceMap map;
  std::vector<std::optional<Provenance>> model(kSize);
  std::array<ProvenanceMap::Cursor, 3> cursors;
  std::array<uint64_t, 2> positions{};
  for (int write = 0; write < 5000; ++write) {
    const uint64_t writer = random.below(2);
    uint64_t& address = positions[writer];
    if (address >= kSize - 8 || random.chance(0.2)) address = random.below(kSize - 8);
    const uint64_t length = 1 + random.below(8);
    const Provenance provenance = Provenance::of(random.chance(0.8) ? writer : 5, address);
    map.assign(address, length, provenance, cursors[writer]);
    for (uint64_t at = 0; at < length; ++at) model[address++] = provenance + at;

    for (uint64_t byte = 0; byte < kSize; ++byte) {
      const ProvenanceMap::Run* run = map.find(byte, cursors[2]);
      ASSERT_EQ(run ? std::optional(run->at(byte)) : std::nullopt, model[byte]);
    }
  }
}

// Each host adds its tensor to what the one before has sent, and rounds the sum, as in a flat ring.
std::optional<std::string> flaw_after_chain(int hosts, Element element, Algorithm algorithm) {
  std::vector<HostId> ranks(hosts);
  std::iota(ranks.begin(), ranks.end(), 0);
  const Task task{.collective = {.algorithm = algorithm,
                                 .element = element,
                                 .count = static_cast<uint64_t>(kSlot / size_of(element))},
                  .roster = std::make_shared<Roster>(*Roster::make(ranks, Shape{1, 1, hosts}))};
  const Range incoming{.length = kSlot, .with = kInput, .to = kOutput};
  Payload sum = CheckingStorage(task, 0, kSlot).read(Range{.from = kInput}, 0, kSlot);
  std::optional<std::string> flaw;
  for (HostId host = 1; host < ranks.size(); ++host) {
    CheckingStorage storage(task, host, kSlot);
    const Schedule schedule{.incoming = {{.ranges = {incoming}}}};
    storage.attach(schedule, Relief::kMostEpochs);
    storage.write(schedule.incoming[0].ranges[0], 0, kSlot, sum);
    storage.save(0, kSlot);
    sum = storage.read(Range{.from = kOutput}, 0, kSlot);
    flaw = storage.find_flaw();
  }
  return flaw;
}

TEST(Roundings, OfShortFloatsAreLimitedToFourOrToABalancedTree) {
  EXPECT_EQ(flaw_after_chain(5, Element::kBfloat16, Algorithm::kAuto), std::nullopt);
  EXPECT_THAT(flaw_after_chain(6, Element::kBfloat16, Algorithm::kAuto),
              Optional(HasSubstr("rounded more than 4 times")));
  EXPECT_THAT(flaw_after_chain(321, Element::kFloat16, Algorithm::kRing),
              Optional(HasSubstr("rounded more than 9 times")));
  EXPECT_EQ(flaw_after_chain(321, Element::kInt32, Algorithm::kAuto), std::nullopt);
}

}  // namespace
}  // namespace weft::sim::checking_storage_test
