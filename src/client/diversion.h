#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <vector>

namespace weft::clients {

// The parts of a call's tensor whose memory a later receive has taken over, and the memory that
// stands in for them.
struct Diversion {
  struct Stretch {
    uint64_t offset = 0;  // In the tensor.
    uint64_t bytes = 0;
    std::byte* stand_in = nullptr;  // Null if nobody will read these bytes.
  };

  std::vector<Stretch> stretches;  // In order, and apart.
  std::vector<std::shared_ptr<std::byte[]>> memory;
};

}  // namespace weft::clients
