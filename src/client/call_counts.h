#pragma once

#include <cstdint>
#include <iterator>
#include <map>

#include "core/base/sequence.h"

namespace weft::clients {

// How many calls each of a rank's queues has had. A queue is named by its first sequence.
//
// No count can be forgotten, since a tag may be used again. But neighbouring tags with equal counts
// share an entry, so a program that tags each message with its step needs only a few.
class CallCounts {
 public:
  uint64_t of(Sequence queue) const { return at(key_of(queue)); }

  // If this throws, no count has changed.
  void set(Sequence queue, uint64_t count) {
    const Key key = key_of(queue);
    const auto next = counts_.try_emplace(key + 1, at(key + 1)).first;
    const auto entry = counts_.insert_or_assign(next, key, count);
    if (next->second == count) counts_.erase(next);
    if (entry != counts_.begin() && std::prev(entry)->second == count) counts_.erase(entry);
  }

  size_t entries() const { return counts_.size(); }

 private:
  using Key = __uint128_t;

  static Key key_of(Sequence queue) {
    return (Key{high_rank_bits_of(queue)} << 64 | without_tag(queue)) << 33 | tag_of(queue);
  }

  uint64_t at(Key key) const {
    const auto next = counts_.upper_bound(key);
    return next != counts_.begin() ? std::prev(next)->second : 0;
  }

  std::map<Key, uint64_t> counts_;  // Each holds until the next.
};

}  // namespace weft::clients
