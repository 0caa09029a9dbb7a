#include "client/arena.h"

#include <gmock/gmock.h>

namespace weft::clients {
namespace {

using testing::HasSubstr;

class ArenaTest : public testing::Test {
 protected:
  char* allocate(uint64_t bytes) { return static_cast<char*>(*arena_.allocate(bytes)); }

  Arena arena_ = std::move(*Arena::create());
  std::shared_ptr<ClientMemory> daemon_view_ = *ClientMemory::map(arena_.descriptor());
};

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

TEST_F(ArenaTest, ABadPointerIsAnError) {
  void* const nowhere = reinterpret_cast<void*>(4096);
  EXPECT_EQ(arena_.copy_in(*arena_.borrow(8), nowhere).error().code, ErrorCode::kInvalid);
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

}  // namespace
}  // namespace weft::clients
