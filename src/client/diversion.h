#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

namespace weft::clients {

// The parts of a call's tensor whose memory a later receive has taken over. The call's writes pass
// over them, and its reads find what they held before.
struct Diversion {
  struct Stretch {
    uint64_t offset = 0;  // In the tensor.
    uint64_t bytes = 0;
    uint64_t saved_at = 0;
  };

  std::vector<Stretch> stretches;  // In order, and apart.
  std::vector<std::byte> saved;    // Empty if the call has no use for the former bytes.
};

}  // namespace weft::clients
