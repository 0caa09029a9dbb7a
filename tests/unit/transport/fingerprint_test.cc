#include <gtest/gtest.h>

#include "core/transport/sender.h"

namespace weft::fingerprint_test {
namespace {

constexpr int kSlot = 256;

// Of a stream that carries these stretches of a tensor, each an offset and a length in slots.
uint64_t fingerprint(std::initializer_list<std::pair<uint64_t, uint64_t>> stretches) {
  Stream stream;
  for (const auto& [offset, length] : stretches) {
    stream.append(Range{.length = length * kSlot}, kSlot, offset * kSlot);
  }
  return fingerprint_of("allreduce", stream, stream.length(kSlot) / kSlot);
}

TEST(Fingerprint, DiffersIfTheSameBytesComeInAnotherOrder) {
  EXPECT_NE(fingerprint({{0, 4}, {4, 4}}), fingerprint({{4, 4}, {0, 4}}));
}

TEST(Fingerprint, DiffersForOtherBytesOfTheSameLength) {
  EXPECT_NE(fingerprint({{0, 4}}), fingerprint({{4, 4}}));
}

TEST(Fingerprint, IsTheSameHoweverAStretchIsCut) {
  EXPECT_EQ(fingerprint({{8, 4}, {0, 6}}), fingerprint({{8, 1}, {9, 3}, {0, 2}, {2, 4}}));
}

}  // namespace
}  // namespace weft::fingerprint_test
