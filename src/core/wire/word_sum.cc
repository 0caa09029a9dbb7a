#include "core/wire/word_sum.h"

#include <algorithm>
#include <array>

#include "core/wire/bytes.h"

namespace weft {

uint64_t sum_of_words(std::span<const std::byte> bytes) {
  using Lanes = uint32_t __attribute__((vector_size(16)));
  WordSum<Lanes> sum;
  const size_t whole = bytes.size() / sizeof(Lanes) * sizeof(Lanes);
#pragma GCC unroll 4
  for (size_t at = 0; at < whole; at += sizeof(Lanes)) sum.add(load<Lanes>(&bytes[at]));
  std::array<std::byte, sizeof(Lanes)> last{};
  std::ranges::copy(bytes.subspan(whole), last.begin());
  sum.add(load<Lanes>(last.data()));
  return sum.total();
}

}  // namespace weft
