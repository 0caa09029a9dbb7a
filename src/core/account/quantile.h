#pragma once

#include <algorithm>
#include <cstddef>
#include <functional>
#include <vector>

namespace weft {

// By nearest rank, of what `value_of` gives for each item. There must be one.
template <typename Items, typename Projection = std::identity>
auto quantile_of(const Items& items, size_t percent, Projection value_of = {}) {
  std::vector<std::decay_t<std::invoke_result_t<Projection, decltype(*std::begin(items))>>> values;
  values.reserve(std::size(items));
  for (const auto& item : items) values.push_back(std::invoke(value_of, item));
  const auto nth =
      values.begin() + static_cast<ptrdiff_t>((values.size() * percent + 99) / 100 - 1);
  std::nth_element(values.begin(), nth, values.end());
  return *nth;
}

}  // namespace weft
