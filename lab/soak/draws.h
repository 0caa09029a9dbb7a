#pragma once

#include <cstdint>
#include <initializer_list>

#include "core/base/random.h"
#include "core/base/time.h"

namespace weft::soak {

template <typename Item>
Item one_of(Random& random, std::initializer_list<Item> items) {
  return items.begin()[random.below(items.size())];
}

inline int between(Random& random, int least, int most) {
  return least + static_cast<int>(random.below(most - least + 1));
}

inline Duration up_to(Random& random, Duration longest) {
  return scaled(longest, random.unit());
}

// From a 64th of `longest` up, with each power of two as likely as any other.
inline Duration spread_up_to(Random& random, Duration longest) {
  const Duration bound = longest / (1 << random.below(6));
  return bound / 2 + up_to(random, bound / 2);
}

}  // namespace weft::soak
