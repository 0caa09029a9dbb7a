#include "client/spoilt_outputs.h"

#include <gtest/gtest.h>

#include <array>
#include <bitset>

#include "core/base/random.h"

namespace weft::clients::spoilt_outputs_test {
namespace {

using enum SpoiltOutputs::Release;

const Error kLoss{ErrorCode::kPeerLost, "rank 3 died"};

class Spoilt : public testing::Test {
 protected:
  static std::shared_ptr<Membership> make_group() {
    return std::make_shared<Membership>(
        Membership{.roster = *Roster::make(std::vector<HostId>{0},
                                           Shape{.leaves = 1, .spines = 1, .hosts_per_leaf = 1})});
  }
  Buffers row(size_t start, size_t bytes) { return Buffers({&memory_[start], bytes}); }
  Buffers column(size_t start, size_t rows, ptrdiff_t stride) {
    Buffers buffers;
    EXPECT_TRUE(buffers.append(&memory_[start], 1, std::array{weft_axis{rows, stride}}));
    return buffers;
  }

  // Without a refusal, which would count as giving the error.
  bool is_spoilt(const Buffers& buffers) {
    const std::array calls{Call{.inputs = buffers}};
    return !SpoiltOutputs::Watch(outputs_, calls, *group_).check();
  }

  std::vector<std::byte> memory_{1 << 16};
  const std::shared_ptr<Membership> group_ = make_group();
  SpoiltOutputs outputs_;
};

TEST_F(Spoilt, RowsAreTrackedByteByByte) {
  constexpr size_t kBytes = 128;
  Random random(1);
  std::map<SpoiltOutputs::Id, std::bitset<kBytes>> expected;
  for (int turn = 0; turn < 3000; ++turn) {
    Buffers buffers;
    std::bitset<kBytes> bits;
    for (uint64_t rows = 1 + random.below(3); rows > 0; --rows) {
      const size_t start = random.below(kBytes - 20);
      const size_t bytes = 1 + random.below(20);
      ASSERT_TRUE(buffers.append(&memory_[start], bytes, {}));
      bits |= std::bitset<kBytes>((1 << bytes) - 1) << start;
    }
    if (random.chance(0.3)) {
      expected[outputs_.add(group_, buffers, kLoss)] = bits;
    } else if (random.chance(0.3) && !expected.empty()) {
      const auto told = std::next(expected.begin(), random.below(expected.size()));
      outputs_.release(told->first, kSeen);
      expected.erase(told);
    } else {
      outputs_.forget(buffers);
      for (auto& [id, spoilt] : expected) spoilt &= ~bits;
    }
    std::bitset<kBytes> all;
    for (const auto& [id, spoilt] : expected) all |= spoilt;
    for (size_t at = 0; at < kBytes; ++at) ASSERT_EQ(is_spoilt(row(at, 1)), all[at]) << turn;
  }
}

TEST_F(Spoilt, AColumnSpoilsNoOtherAndIsCuredOnlyAsAWhole) {
  outputs_.add(group_, column(0, 8, 4), kLoss);
  EXPECT_FALSE(is_spoilt(column(1, 8, 4)));
  outputs_.forget(row(0, 28));
  outputs_.forget(column(0, 7, 4));
  EXPECT_TRUE(is_spoilt(row(28, 1)));
  outputs_.forget(column(0, 8, 4));
  EXPECT_FALSE(is_spoilt(row(0, 32)));
  outputs_.add(group_, column(0, 8, 4), kLoss);
  outputs_.forget(row(0, 29));
  EXPECT_FALSE(is_spoilt(row(0, 32)));
}

TEST_F(Spoilt, MemoryBehindAnAccessorIsKnownByItsAddress) {
  Buffers output = row(0, 8);
  const weft_accessor accessor{[](void*, size_t, void*, size_t) { return 0; },
                               [](void*, size_t, const void*, size_t) { return 0; }};
  ASSERT_TRUE(output.reach_by(&accessor));
  outputs_.add(group_, output, kLoss);
  EXPECT_TRUE(is_spoilt(output));
  EXPECT_TRUE(is_spoilt(row(7, 8)));
}

TEST_F(Spoilt, ARefusalGivesOnlyTheErrorsOfReleasedRequestsThatItConcerns) {
  const SpoiltOutputs::Id held = outputs_.add(group_, row(0, 1), kLoss);
  outputs_.release(outputs_.add(group_, row(1, 1), kLoss), kUnseen);
  outputs_.release(outputs_.add(group_, row(2, 1), kLoss), kUnseen);
  const Status refused = outputs_.check(row(0, 2), *group_);
  ASSERT_FALSE(refused);
  EXPECT_TRUE(refused.error().message.ends_with(kLoss.message));
  EXPECT_TRUE(is_spoilt(row(0, 1)));
  EXPECT_FALSE(is_spoilt(row(1, 1)));
  EXPECT_TRUE(is_spoilt(row(2, 1)));
  outputs_.release(held, kUnseen);
  EXPECT_FALSE(is_spoilt(row(0, 1)));
}

TEST_F(Spoilt, AStepKeepsWhatFailsDuringItThoughTheErrorIsGiven) {
  const std::array calls{Call{.inputs = row(0, 4)}};
  const SpoiltOutputs::Watch watch(outputs_, calls, *group_);
  outputs_.add(group_, row(4, 4), kLoss);
  EXPECT_TRUE(watch.check());
  outputs_.release(outputs_.add(group_, row(3, 1), kLoss), kSeen);
  EXPECT_FALSE(watch.check());
}

TEST_F(Spoilt, NothingOutlastsBothItsGroupAndItsRequest) {
  const std::shared_ptr<Membership> other = make_group();
  const SpoiltOutputs::Id held = outputs_.add(other, row(0, 1), kLoss);
  outputs_.release(outputs_.add(other, row(1, 1), kLoss), kDiscarded);
  EXPECT_TRUE(is_spoilt(row(1, 1)));
  outputs_.note_destroyed(*other);
  EXPECT_FALSE(is_spoilt(row(1, 1)));
  EXPECT_TRUE(is_spoilt(row(0, 1)));
  outputs_.release(held, kUnseen);
  EXPECT_EQ(other.use_count(), 1);
}

TEST_F(Spoilt, UnseenFailuresTakeBoundedMemoryAndNoneIsLost) {
  constexpr size_t kFailures = 3 * SpoiltOutputs::kMostUnseen;
  for (size_t each = 0; each < kFailures; ++each) {
    outputs_.release(outputs_.add(group_, row(2 * each, 1), kLoss), kUnseen);
  }
  EXPECT_EQ(group_.use_count(), 1 + SpoiltOutputs::kMostUnseen);  // Each record refers to it.
  for (size_t each = 0; each < kFailures; ++each) ASSERT_TRUE(is_spoilt(row(2 * each, 1))) << each;
}

}  // namespace
}  // namespace weft::clients::spoilt_outputs_test
