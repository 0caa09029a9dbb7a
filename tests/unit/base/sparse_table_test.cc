#include "core/base/sparse_table.h"

#include <gtest/gtest.h>

#include <map>

#include "core/base/random.h"

namespace weft::sparse_table_test {
namespace {

TEST(SparseTable, AgreesWithAMapWhileItGrows) {
  for (const uint64_t step : {1, 128, 4096}) {
    SparseTable<int64_t> table(-1);
    std::map<uint16_t, int64_t> expected;
    Random random(step);
    for (int64_t round = 0; round < 100'000; ++round) {
      const auto key = static_cast<uint16_t>(random.next() * step);
      int64_t& known = expected.try_emplace(key, -1).first->second;
      ASSERT_EQ(std::exchange(table[key], round), std::exchange(known, round));
    }
  }
}

TEST(SparseTable, HoldsEveryKey) {
  SparseTable<int> table;
  for (int key = 0; key <= UINT16_MAX; ++key) table[key] += key;
  for (int key = 0; key <= UINT16_MAX; ++key) ASSERT_EQ(table[key], key);
}

}  // namespace
}  // namespace weft::sparse_table_test
