#include "lab/sim/memory_disk.h"

#include <gtest/gtest.h>

#include <set>

namespace weft::memory_disk_test {
namespace {

TEST(Contents, BehavesLikeAnArrayOfBytes) {
  Random random(1);
  const Contents pattern = Contents::patterned(5000, 7);
  Contents contents;
  std::vector<std::byte> model;
  for (int step = 0; step < 2000; ++step) {
    const uint64_t offset = random.below(4000) / (step % 2 == 0 ? 8 : 1) * (step % 2 == 0 ? 8 : 1);
    std::vector<std::byte> bytes(1 + random.below(200));
    pattern.read(offset, bytes);
    if (random.chance(0.3)) bytes[random.below(bytes.size())] ^= std::byte{1};
    contents.put(offset, Contents::Piece::of(offset, bytes));
    model.resize(std::max(model.size(), offset + bytes.size()));
    std::ranges::copy(bytes, model.begin() + offset);
    if (random.chance(0.02)) {
      model.resize(random.below(4000));
      contents.resize(model.size());
    }
    std::vector<std::byte> actual(contents.size());
    contents.read(0, actual);
    ASSERT_EQ(actual, model);
  }
  EXPECT_EQ(contents.digest(), Contents::of(model).digest());
}

TEST(MemoryDisk, APowerCutKeepsWhatWasSyncedAndKeepsLosesOrTearsTheRest) {
  const std::vector<std::byte> block(100, std::byte{9});
  std::set<uint64_t> sizes;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    MemoryDisk disk;
    {
      const std::unique_ptr<File> file = std::move(*disk.open("file"));
      ASSERT_TRUE(file->write(0, block));
      const SyncTask sync = disk.sync(Instant());
      ASSERT_TRUE(file->write(100, block));
      ASSERT_FALSE(sync->poll(Instant()));
      ASSERT_TRUE(sync->poll(sync->deadline()));
    }
    Random random(seed);
    disk.cut_power(random);
    sizes.insert(disk.find("file")->size());
  }
  EXPECT_EQ(*sizes.begin(), 100u);
  EXPECT_EQ(*sizes.rbegin(), 200u);
  EXPECT_GT(sizes.size(), 2u);
}

TEST(Names, MustKeepToTheirDirectory) {
  for (const char* name : {"a", "a/b.c", "..a", "a b"}) EXPECT_TRUE(is_contained_name(name));
  for (const char* name : {"", "/a", "a/", "a//b", "..", "a/../b", "./a", "a\nb"}) {
    EXPECT_FALSE(is_contained_name(name)) << name;
  }
  EXPECT_FALSE(is_contained_name(std::string("..\0a", 4)));
}

}  // namespace
}  // namespace weft::memory_disk_test
