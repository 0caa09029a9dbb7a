#pragma once

#include <cstdint>
#include <vector>

#include "core/base/random.h"
#include "core/collective/collective.h"

namespace weft::soak {

using Words = std::vector<uint32_t>;

// What one group's ranks do. Each has one stretch of memory, and each call reads and writes parts
// of it that are drawn at random, so that most calls depend on earlier ones.
struct Script {
  struct Step {
    Collective collective;
    bool receives = false;
    size_t input_at = 0;
    size_t output_at = 0;
    // Of a step whose output no later one touches, so that it can be checked as soon as it ends.
    Words expected_output;
  };

  struct Rank {
    Words first_memory;
    Words last_memory;  // If each call ended before the next began.
    std::vector<Step> steps;
  };

  std::vector<Rank> ranks;
};

// Plain calls are even, and have no tag and no named algorithm.
enum class Calls { kPlain, kOfAllKinds };

// All ranks' steps follow one order, so they can all end.
Script draw_script(int ranks, Calls kinds, Random& random);

}  // namespace weft::soak
