#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <vector>

#include "core/base/sequence.h"

namespace weft::clients {

// How many calls each of a rank's queues has had. A queue is named by its first sequence.
//
// No count can be forgotten, since a tag may be used again. So they are packed, and neighbouring
// tags with equal counts share a run: a program that tags each message with its step needs a few.
class CallCounts {
 public:
  uint64_t of(Sequence queue) const;

  // If this throws, no count has changed.
  void set(Sequence queue, uint64_t count);

  size_t runs() const;

 private:
  struct Run {
    uint32_t first_tag = 0;
    uint32_t last_tag = 0;
    uint32_t count = 0;
  };

  // A queue without its tag, and then the least tag of a block. Each such queue has a block at 0.
  using Key = std::pair<Sequence, uint32_t>;

  static Key key_of(Sequence queue);
  static std::vector<Run> with_count(const std::vector<Run>& runs, uint32_t tag, uint32_t count);

  std::map<Key, std::vector<Run>> blocks_;
  std::map<Sequence, uint64_t> great_counts_;  // That fit in no run.
};

}  // namespace weft::clients
