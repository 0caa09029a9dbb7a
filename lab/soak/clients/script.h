#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "core/base/random.h"
#include "core/collective/collective.h"

namespace weft::soak {

using Words = std::vector<uint32_t>;

// Where a tensor lies in its rank's memory.
struct Layout {
  size_t first = 0;
  ptrdiff_t stride = 1;
  size_t count = 0;
  bool has_accessor = false;  // Memory then holds it inverted, so that a plain copy is wrong.

  size_t index_of(size_t word) const { return first + word * stride; }
  uint32_t read(std::span<const uint32_t> memory, size_t word) const {
    return has_accessor ? ~memory[index_of(word)] : memory[index_of(word)];
  }
  void write(std::span<uint32_t> memory, size_t word, uint32_t value) const {
    memory[index_of(word)] = has_accessor ? ~value : value;
  }
  Words read(std::span<const uint32_t> memory) const;
  void write(std::span<uint32_t> memory, const Words& tensor) const;
};

// What one group's ranks do. Each has one stretch of memory, and each call reads and writes parts
// of it that are drawn at random, so that most calls depend on earlier ones.
struct Script {
  struct Step {
    Collective collective;
    bool receives = false;
    uint64_t number = 0;  // Of its call, among all the group's.
    Layout input;
    Layout output;
    Words result;
    bool keeps_result =
        false;  // No later step touches it, so it can be checked as soon as it ends.
  };

  struct Rank {
    Words first_memory;
    Words last_memory;  // If each call ended before the next began.
    std::vector<Step> steps;
  };

  std::vector<Rank> ranks;
};

// All ranks' steps follow one order, so they can all end.
Script draw_script(int ranks, bool is_sliced, Random& random);

}  // namespace weft::soak
