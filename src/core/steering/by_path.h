#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "core/topology/path.h"

namespace weft {

// A value for each path to one leaf. Paths are numbered across all planes, and a large fabric has
// hundreds of millions of these values, so it has room only from the lowest id to the highest.
template <typename Value>
class ByPath {
 public:
  // The values that it has already are kept.
  void make_room_for(std::span<const Path> paths) {
    if (paths.empty()) return;
    const auto [lowest, highest] = std::ranges::minmax(paths, {}, &Path::id);
    if (values_.empty()) first_ = lowest.id;
    if (lowest.id < first_) {
      values_.insert(values_.begin(), first_ - lowest.id, Value());
      first_ = lowest.id;
    }
    if (!has_room_for(highest.id)) values_.resize(highest.id - first_ + 1);
  }
  bool has_room_for(PathId path) const { return path - first_ < values_.size(); }

  Value& operator[](PathId path) { return values_[path - first_]; }
  const Value& operator[](PathId path) const { return values_[path - first_]; }
  auto begin() { return values_.begin(); }
  auto end() { return values_.end(); }

 private:
  size_t first_ = 0;
  std::vector<Value> values_;
};

}  // namespace weft
