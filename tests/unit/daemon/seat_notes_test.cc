#include "daemon/clients/seat_notes.h"

#include <gtest/gtest.h>

#include <array>

namespace weft::clients {
namespace {

constexpr UserId kTenant = 2001;

TEST(SeatNotesTest, APlaceIsKeptUntilTheTimeIsUpAndThenOnlyItsClientPassesItOn) {
  std::array<uint64_t, 8> words{};
  SeatNotes first(words);
  for (const UserId user : {kTenant, kTenant, kTenant, kOperator}) first.note_arrival(user);
  first.note_departure(kTenant);

  SeatNotes second(words);
  EXPECT_EQ(second.kept_for(kTenant), 2);
  EXPECT_EQ(second.vacant(), 3);
  second.note_arrival(kTenant);
  EXPECT_EQ(second.vacant(), 2);
  second.note_departure(kTenant);
  EXPECT_EQ(second.vacant(), 3);
  second.note_arrival(kTenant);
  second.stop_keeping();
  EXPECT_EQ(second.kept_for(kTenant), 0);
  EXPECT_EQ(second.vacant(), 0);

  const SeatNotes third(words);
  EXPECT_EQ(third.kept_for(kTenant), 1);
  EXPECT_EQ(third.vacant(), 1);
}

}  // namespace
}  // namespace weft::clients
