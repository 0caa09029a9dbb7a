#pragma once

#include <cstdint>

namespace weft {

constexpr uint64_t divide_up(uint64_t number, uint64_t divisor) {
  return (number + divisor - 1) / divisor;
}

constexpr uint64_t round_up(uint64_t number, uint64_t multiple) {
  return divide_up(number, multiple) * multiple;
}

}  // namespace weft
