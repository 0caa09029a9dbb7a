#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "core/base/prefetcher.h"

namespace weft {

// A value for each of the 16-bit keys that have been used, such as the few hosts of thousands that
// one host talks to. Unlike std::unordered_map it is one piece of memory, so a look-up is one miss.
template <typename Value>
class SparseTable {
 public:
  explicit SparseTable(Value initial = {}) : initial_(initial), entries_(kFirstSize) {}

  // The result lasts until another key is used.
  Value& operator[](uint16_t key) {
    if (Entry& known = place_of(key); known.is_used) return known.value;
    if (4 * ++used_ > 3 * entries_.size()) grow();
    return (place_of(key) = {initial_, key, true}).value;
  }

  void prefetch(uint16_t key) const { fetch_ahead(&entries_[home_of(key)], sizeof(Entry)); }

 private:
  static constexpr size_t kFirstSize = 8;

  struct Entry {
    Value value{};
    uint16_t key = 0;
    bool is_used = false;
  };

  // Hosts of one group are often at equal steps, so the key's low bits would not do.
  size_t home_of(uint16_t key) const {
    constexpr uint32_t kGoldenRatio = 0x9e3779b9;
    return uint64_t{key * kGoldenRatio} * entries_.size() >> 32;
  }

  Entry& place_of(uint16_t key) {
    size_t index = home_of(key);
    while (entries_[index].is_used && entries_[index].key != key) {
      index = (index + 1) & (entries_.size() - 1);
    }
    return entries_[index];
  }

  void grow() {
    for (const Entry& entry : std::exchange(entries_, std::vector<Entry>(2 * entries_.size()))) {
      if (entry.is_used) place_of(entry.key) = entry;
    }
  }

  Value initial_;
  std::vector<Entry> entries_;
  size_t used_ = 0;
};

}  // namespace weft
