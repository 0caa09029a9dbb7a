#include "daemon/clients/reserved_places.h"

#include <gtest/gtest.h>

#include <array>

namespace weft::clients::reserved_places_test {
namespace {

constexpr ReservedPlaces::Holder kTenant{2001, 100};
constexpr ReservedPlaces::Holder kOwn{kOperator, 101};

bool none_has_ended(pid_t) {
  return false;
}

TEST(ReservedPlacesTest, APlaceIsKeptUntilTheTimeIsUpAndThenOnlyItsClientPassesItOn) {
  std::array<uint64_t, 8 * RecordTable::kRowWords> words{};
  RecordTable table(words, 0);
  ReservedPlaces first(table, none_has_ended);
  for (const auto& holder : {kTenant, kTenant, kTenant, kOwn}) first.note_arrival(holder);
  first.note_departure(kTenant);

  ReservedPlaces second(table, none_has_ended);
  EXPECT_EQ(second.vacant_of(kTenant.share), 2);
  EXPECT_EQ(second.vacant(), 3);
  second.note_arrival(kTenant);
  EXPECT_EQ(second.vacant(), 2);
  second.note_departure(kTenant);
  EXPECT_EQ(second.vacant(), 3);
  second.note_arrival(kTenant);
  second.stop_reserving();
  EXPECT_EQ(second.vacant_of(kTenant.share), 0);
  EXPECT_EQ(second.vacant(), 0);

  const ReservedPlaces third(table, none_has_ended);
  EXPECT_EQ(third.vacant_of(kTenant.share), 1);
  EXPECT_EQ(third.vacant(), 1);
}

TEST(ReservedPlacesTest, APlaceIsKeptOnlyForItsProcessAndOnlyIfThatLives) {
  std::array<uint64_t, 8 * RecordTable::kRowWords> words{};
  RecordTable table(words, 0);
  ReservedPlaces first(table, none_has_ended);
  for (const auto& holder : {kTenant, kOwn}) first.note_arrival(holder);

  const ReservedPlaces second(table, [](pid_t process) { return process == kOwn.process; });
  EXPECT_TRUE(second.awaits(kTenant));
  EXPECT_FALSE(second.awaits({kTenant.share, kTenant.process + 2}));
  EXPECT_FALSE(second.awaits(kOwn));
  EXPECT_EQ(second.vacant(), 1);
}

TEST(ReservedPlacesTest, APlaceIsFreeOnceItsClientHasSaidGoodbyeOrTheMachineHasRestarted) {
  std::array<uint64_t, 8 * RecordTable::kRowWords> words{};
  RecordTable table(words, 0);
  ReservedPlaces first(table, none_has_ended, 1);
  for (const auto& holder : {kTenant, kTenant}) first.note_arrival(holder);

  ReservedPlaces second(table, none_has_ended, 1);
  second.note_arrival(kTenant);
  second.note_goodbye(kTenant);
  EXPECT_EQ(second.vacant(), 1);
  EXPECT_EQ(ReservedPlaces(table, none_has_ended, 1).vacant(), 1);
  EXPECT_EQ(ReservedPlaces(table, none_has_ended, 2).vacant(), 0);
}

TEST(ReservedPlacesTest, ShortConnectionsOfUnseenProcessesFreeNoPlace) {
  std::array<uint64_t, 8 * RecordTable::kRowWords> words{};
  RecordTable table(words, 0);
  const ReservedPlaces::Holder unseen{kTenant.share, ReservedPlaces::kUnseen};
  ReservedPlaces(table, none_has_ended).note_arrival(unseen);

  ReservedPlaces second(table, none_has_ended);
  second.note_arrival(unseen);
  second.note_goodbye(unseen);
  EXPECT_TRUE(second.awaits(unseen));
}

struct RecordWithoutProcess {
  static constexpr RecordTable::Kind kKind = RecordTable::Kind::kClient;
  UserId share = kTenant.share;
};

TEST(ReservedPlacesTest, APlaceThatNamesNoProcessGoesToAnyOfItsUser) {
  std::array<uint64_t, 8 * RecordTable::kRowWords> words{};
  RecordTable table(words, 0);
  table.add(RecordWithoutProcess{});
  ReservedPlaces places(table, none_has_ended, 1);
  EXPECT_FALSE(places.awaits(kOwn));
  EXPECT_TRUE(places.awaits(kTenant));
  places.note_arrival(kTenant);
  EXPECT_FALSE(places.awaits(kTenant));
  EXPECT_EQ(places.vacant(), 0);
  places.note_departure(kTenant);
  EXPECT_EQ(ReservedPlaces(table, none_has_ended, 1).vacant(), 0);
}

}  // namespace
}  // namespace weft::clients::reserved_places_test
