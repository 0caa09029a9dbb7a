#include "daemon/clients/reserved_places.h"

#include <gtest/gtest.h>

#include <array>

namespace weft::clients {
namespace {

constexpr UserId kTenant = 2001;

TEST(ReservedPlacesTest, APlaceIsKeptUntilTheTimeIsUpAndThenOnlyItsClientPassesItOn) {
  std::array<uint64_t, 8 * RecordTable::kRowWords> words{};
  RecordTable table(words, 0);
  ReservedPlaces first(table);
  for (const UserId user : {kTenant, kTenant, kTenant, kOperator}) first.note_arrival(user);
  first.note_departure(kTenant);

  ReservedPlaces second(table);
  EXPECT_EQ(second.reserved_for(kTenant), 2);
  EXPECT_EQ(second.vacant(), 3);
  second.note_arrival(kTenant);
  EXPECT_EQ(second.vacant(), 2);
  second.note_departure(kTenant);
  EXPECT_EQ(second.vacant(), 3);
  second.note_arrival(kTenant);
  second.stop_reserving();
  EXPECT_EQ(second.reserved_for(kTenant), 0);
  EXPECT_EQ(second.vacant(), 0);

  const ReservedPlaces third(table);
  EXPECT_EQ(third.reserved_for(kTenant), 1);
  EXPECT_EQ(third.vacant(), 1);
}

}  // namespace
}  // namespace weft::clients
