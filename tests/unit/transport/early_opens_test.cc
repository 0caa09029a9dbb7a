#include "core/transport/early_opens.h"

#include <gtest/gtest.h>

#include "core/wire/messages.h"

namespace weft::early_opens_test {
namespace {

Packet open_from(int host) {
  Packet packet = Open{}.to_packet();
  packet.source = NodeId::host(host);
  return packet;
}

TEST(EarlyOpens, KeepsOneForEachStreamUntilItsOperationStarts) {
  EarlyOpens opens;
  for (int host : {4, 5, 5}) opens.keep({7, 1}, 0, open_from(host));
  opens.keep({8, 1}, 0, open_from(6));
  EXPECT_EQ(opens.caller_of(7), 4);
  EXPECT_EQ(opens.take({7, 1}).size(), 2);
  EXPECT_EQ(opens.caller_of(7), std::nullopt);
  EXPECT_EQ(opens.caller_of(8), 6);
}

TEST(EarlyOpens, PushesOutTheOldestWhenFull) {
  EarlyOpens opens;
  for (GroupId group = 0; group <= EarlyOpens::kMost; ++group) opens.keep({group}, 0, open_from(1));
  EXPECT_EQ(opens.caller_of(0), std::nullopt);
  EXPECT_EQ(opens.caller_of(1), 1);
}

// A file's stream may be stopped and started under one id, however much has passed in between.
TEST(EarlyOpens, AStreamMayComeEarlyTwice) {
  EarlyOpens opens;
  opens.keep({1}, 0, open_from(1));
  for (uint64_t sequence = 1; sequence < EarlyOpens::kMost; ++sequence) {
    opens.keep({2, sequence}, 0, open_from(2));
    opens.take({2, sequence});
  }
  opens.take({1});
  opens.keep({1}, 0, open_from(1));
  EXPECT_EQ(opens.take({1}).size(), 1);
}

}  // namespace
}  // namespace weft::early_opens_test
