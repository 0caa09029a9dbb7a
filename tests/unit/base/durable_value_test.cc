#include "core/base/durable_value.h"

#include <gtest/gtest.h>

#include "lab/sim/memory_disk.h"

namespace weft::durable_value_test {
namespace {

std::string value_number(int number) {
  return std::to_string(number) + std::string(number % 7 * 300, '.');
}

// Lives of one node, each ended by a kill or a power cut at a random moment.
TEST(DurableValue, NeverReadsBackOlderThanWhatWasSavedNorTorn) {
  for (uint64_t seed = 0; seed < 500; ++seed) {
    Random random(seed);
    MemoryDisk disk;
    Instant now;
    int saved = 0;
    int stored = 0;
    for (int life = 0; life < 8; ++life) {
      {
        DurableValue record(disk, "folder/value");
        const DurableValue::Found found = *DurableValue::read(disk, "folder/value");
        record.adopt(found, now);
        const std::optional<std::string>& loaded = found.value;
        int current = loaded ? std::stoi(*loaded) : 0;
        ASSERT_GE(current, saved) << seed;
        ASSERT_EQ(loaded.value_or(value_number(0)), value_number(current)) << seed;
        for (uint64_t steps = random.below(6); steps > 0; --steps) {
          if (random.chance(0.6)) record.store(value_number(current = ++stored));
          ASSERT_TRUE(record.advance(now += 120us));
          if (record.is_saved()) saved = current;
        }
      }
      if (random.chance(0.5)) disk.cut_power(random);
    }
  }
}

TEST(DurableValue, ReportsAFullDiskAndRecovers) {
  MemoryDisk disk;
  DurableValue record(disk, "value");
  disk.set_capacity(10);
  record.store("more than fits");
  ASSERT_TRUE(record.advance(Instant()));
  EXPECT_EQ(record.advance(record.deadline()).error().code, ErrorCode::kStorage);
  EXPECT_FALSE(record.is_saved());

  disk.set_capacity(1000);
  record.store("this fits");
  ASSERT_TRUE(record.advance(Instant() + 1ms));
  ASSERT_TRUE(record.advance(record.deadline()));  // The write.
  EXPECT_FALSE(record.is_saved());
  ASSERT_TRUE(record.advance(record.deadline()));  // The sync.
  EXPECT_TRUE(record.is_saved());
}

}  // namespace
}  // namespace weft::durable_value_test
