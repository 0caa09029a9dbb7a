#include "client/arena.h"

#include <gmock/gmock.h>
#include <sys/stat.h>

#include "io/clock.h"

namespace weft::clients::arena_test {
namespace {

using testing::HasSubstr;

class ArenaTest : public testing::Test {
 protected:
  char* allocate(uint64_t bytes) { return static_cast<char*>(*arena_.allocate(bytes)); }

  int64_t mebibytes_held() const {
    struct stat file {};
    fstat(arena_.descriptor(), &file);
    return file.st_blocks * 512 >> 20;
  }

  // Touches its first 4 MiB.
  void use_block_of(uint64_t mebibytes) {
    const Arena::Mapped block = *arena_.borrow_mapped(mebibytes << 20);
    std::ranges::fill(block.bytes.first(4 << 20), std::byte{1});
    arena_.give_back(block.extent);
  }

  Arena arena_ = std::move(*Arena::create());
  std::shared_ptr<ClientMemory> daemon_view_ = *ClientMemory::map(arena_.descriptor());
};

TEST_F(ArenaTest, AFreedBufferIsRefusedUntilFourGibibytesMoreHaveBeenHandedOut) {
  if (kClientMemoryBytes < uint64_t{8} << 30) GTEST_SKIP() << "ThreadSanitizer leaves less";
  for (const uint64_t bytes : {1 << 20, 5 << 20, 64 << 20}) {
    Arena arena = std::move(*Arena::create());
    void* const first = *arena.allocate(bytes);
    ASSERT_TRUE(arena.free(first));
    for (uint64_t taken = 2 * bytes; taken <= uint64_t{4} << 30; taken += bytes) {
      void* const next = *arena.allocate(bytes);
      ASSERT_FALSE(arena.find(first, bytes)) << taken;
      ASSERT_TRUE(arena.free(next));
    }
  }
}

TEST_F(ArenaTest, ALargeBufferPreparesTheWorkspaceOfItsCalls) {
  allocate(16 << 20);
  arena_.prepare_workspace();
  EXPECT_EQ(mebibytes_held(), 0);
  allocate(64 << 20);
  arena_.prepare_workspace();
  ASSERT_EQ(mebibytes_held(), 32);

  const Extent small = *arena_.borrow(1 << 20, Arena::Use::kWorkspace);
  std::ranges::fill(*daemon_view_->find(small), std::byte{1});
  EXPECT_EQ(mebibytes_held(), 33);
  for (int call = 0; call < 2; ++call) {
    const Extent large = *arena_.borrow(100 << 20, Arena::Use::kWorkspace);
    std::ranges::fill(daemon_view_->find(large)->first(32 << 20), std::byte{1});
    EXPECT_EQ(mebibytes_held(), 33);
    arena_.give_back(large);
    arena_.prepare_workspace();
  }
}

TEST_F(ArenaTest, APreparedWorkspaceThatNoCallUsesIsFreed) {
  allocate(64 << 20);
  arena_.prepare_workspace();
  const Instant now = clock_now();
  arena_.trim(now);
  arena_.trim(now + 59s);
  EXPECT_EQ(mebibytes_held(), 32);
  arena_.trim(now + 60s);
  arena_.prepare_workspace();
  EXPECT_EQ(mebibytes_held(), 0);
}

TEST_F(ArenaTest, TheDaemonSeesBuffersWithoutACopy) {
  char* buffer = allocate(100);
  const Extent extent = **arena_.pin(buffer + 10, 90);
  buffer[10] = 42;
  EXPECT_EQ(daemon_view_->find(extent)->front(), std::byte{42});
}

TEST_F(ArenaTest, RefusesBuffersThatAreFreedOrTooShort) {
  char* buffer = allocate(100);
  EXPECT_THAT(arena_.pin(buffer + 10, 91).error().message, HasSubstr("one of 90"));
  ASSERT_TRUE(arena_.free(buffer).ok());
  allocate(100);
  EXPECT_THAT(arena_.pin(buffer, 1).error().message, HasSubstr("freed"));
  EXPECT_FALSE(arena_.free(buffer).ok());
}

TEST_F(ArenaTest, APinnedBufferCannotBeFreed) {
  char* buffer = allocate(100);
  const Extent extent = **arena_.pin(buffer + 1, 1);
  EXPECT_FALSE(arena_.free(buffer).ok());
  arena_.unpin(extent);
  EXPECT_TRUE(arena_.free(buffer).ok());
}

TEST_F(ArenaTest, ReusedRoomIsZeroedAndTakenBackFromSpares) {
  const uint64_t most = kClientMemoryBytes / 4 * 3;
  const Extent borrowed = *arena_.borrow(most);
  daemon_view_->find(borrowed)->front() = std::byte{1};
  EXPECT_FALSE(arena_.allocate(most).ok());
  arena_.give_back(borrowed);
  char* buffer = allocate(most);
  EXPECT_EQ((**arena_.pin(buffer, 1)).offset, borrowed.offset);
  EXPECT_EQ(buffer[0], 0);
}

TEST_F(ArenaTest, SimilarSizesShareOneSpareUntilItHasBeenIdleForLong) {
  for (const uint64_t mebibytes : {8, 10, 9, 14, 8, 12}) use_block_of(mebibytes);
  EXPECT_EQ(mebibytes_held(), 4);
  const Instant start = clock_now();
  for (Instant now = start; now < start + 20s; now += 1s) {
    use_block_of(9);
    arena_.trim(now);
  }
  EXPECT_EQ(mebibytes_held(), 4);
  arena_.trim(start + 25s);
  EXPECT_EQ(mebibytes_held(), 0);
}

TEST_F(ArenaTest, KeepsALargeBlockOnlyOnceItsSizeHasRecurred) {
  use_block_of(100);
  EXPECT_EQ(mebibytes_held(), 0);
  use_block_of(100);
  EXPECT_EQ(mebibytes_held(), 4);
}

TEST_F(ArenaTest, KeepsAWorkspaceFromItsFirstUseOnAndForAsLongAsThatLasted) {
  arena_.trim(Instant());
  const Extent workspace = *arena_.borrow(uint64_t{1} << 30, Arena::Use::kWorkspace);
  std::ranges::fill(daemon_view_->find(workspace)->first(4 << 20), std::byte{1});
  arena_.trim(Instant() + 12s);
  arena_.give_back(workspace);
  arena_.trim(Instant() + 23s);
  EXPECT_EQ(mebibytes_held(), 4);
  arena_.trim(Instant() + 24s);
  EXPECT_EQ(mebibytes_held(), 0);
}

TEST_F(ArenaTest, KeepsALargeBlockThatFollowsALargerOne) {
  use_block_of(500);
  EXPECT_EQ(mebibytes_held(), 0);
  use_block_of(100);
  EXPECT_EQ(mebibytes_held(), 4);
}

TEST_F(ArenaTest, SmallerCallsShareThePagesOfALargeOne) {
  const auto use_together = [&](size_t count, uint64_t mebibytes) {
    std::vector<Arena::Mapped> blocks;
    for (size_t each = 0; each < count; ++each) {
      blocks.push_back(*arena_.borrow_mapped(mebibytes << 20));
      std::ranges::fill(blocks.back().bytes, static_cast<std::byte>(each));
    }
    for (size_t each = 0; each < count; ++each) {
      const std::span seen = *daemon_view_->find(blocks[each].extent);
      EXPECT_EQ(seen.front(), static_cast<std::byte>(each));
      EXPECT_EQ(seen.back(), static_cast<std::byte>(each));
      arena_.give_back(blocks[each].extent);
    }
  };
  for (int step = 0; step < 3; ++step) {
    use_together(3, 12);
    use_together(1, 64);
  }
  use_together(5, 12);
  EXPECT_EQ(mebibytes_held(), 64);
  use_together(6, 12);
  EXPECT_EQ(mebibytes_held(), 76);
  arena_.trim(Instant());
  arena_.trim(Instant() + 4s);
  EXPECT_EQ(mebibytes_held(), 0);
}

TEST_F(ArenaTest, KeepsPagesThroughAPauseOnceTheyWereNeededAfterOneLikeIt) {
  Instant now;
  const auto held_after_a_pause_of = [&](Duration pause) {
    use_block_of(8);
    arena_.trim(now);
    arena_.trim(now += pause);
    return mebibytes_held();
  };
  EXPECT_EQ(held_after_a_pause_of(10s), 0);
  EXPECT_EQ(held_after_a_pause_of(12s), 4);
  EXPECT_EQ(held_after_a_pause_of(40s), 0);
  EXPECT_EQ(held_after_a_pause_of(4s), 0);
}

TEST_F(ArenaTest, AnUninitializedBufferKeepsItsPagesButNoZeroedOneGetsThem) {
  const auto allocate_any = [&] {
    return static_cast<char*>(*arena_.allocate(100, Arena::Contents::kAnything));
  };
  char* const buffer = allocate_any();
  buffer[0] = 7;
  ASSERT_TRUE(arena_.free(buffer).ok());
  EXPECT_FALSE(arena_.free(buffer).ok());
  EXPECT_EQ(allocate(100)[0], 0);
  EXPECT_EQ(allocate_any()[0], 7);
}

TEST_F(ArenaTest, BuffersOfAnySizesAreWhereTheDaemonLooks) {
  for (int number = 0; number < 300; ++number) {
    const uint64_t bytes = 1 + mix(number) % (6 << 20);
    char* const last = allocate(bytes) + bytes - 1;
    *last = 42;
    ASSERT_EQ(daemon_view_->find(**arena_.find(last, 1))->front(), std::byte{42});
  }
}

TEST_F(ArenaTest, AfterWithdrawalInputsStayAsTheDaemonKnewThem) {
  char* buffer = allocate(2);
  buffer[0] = buffer[1] = 1;
  const Extent extent = **arena_.pin(buffer, 2);
  arena_.withdraw({.inputs = {extent}});
  buffer[0] = 2;
  EXPECT_EQ(buffer[1], 1);
  arena_.unpin(extent);
  ASSERT_TRUE(arena_.free(buffer).ok());
  EXPECT_EQ(daemon_view_->find(extent)->front(), std::byte{1});
}

TEST_F(ArenaTest, SmallerCallsDoNotKeepALargeBlock) {
  for (int use = 0; use < 2; ++use) {
    const Arena::Mapped large = *arena_.borrow_mapped(64 << 20);
    std::ranges::fill(large.bytes, std::byte{1});
    arena_.give_back(large.extent);
  }
  ASSERT_GE(mebibytes_held(), 64);
  const Instant start = clock_now();
  Extent last = arena_.borrow_mapped(4 << 20)->extent;
  for (Duration time{}; time < 6s; time += 200ms) {
    arena_.trim(start + time);
    arena_.give_back(std::exchange(last, arena_.borrow_mapped(4 << 20)->extent));
  }
  EXPECT_LT(mebibytes_held(), 16);
}

}  // namespace
}  // namespace weft::clients::arena_test
