#include "lab/sim/arrival_buffer.h"

#include <algorithm>

namespace weft::sim {
namespace {

constexpr size_t kMostSpares = 1 << 14;
constexpr size_t kFirstCapacity = 16;

// Buffers go from link to link, so all would in time have the room of the longest burst.
constexpr size_t kRoomAlwaysKept = 64;
constexpr size_t kMostRoomPerArrival = 4;

thread_local std::vector<ArrivalBuffer> spares;

}  // namespace

void borrow_memory(ArrivalBuffer& buffer) {
  if (spares.empty()) return buffer.reserve(kFirstCapacity);
  buffer = std::move(spares.back());
  spares.pop_back();
}

void return_memory(ArrivalBuffer& buffer) {
  if (buffer.capacity() > std::max(kRoomAlwaysKept, kMostRoomPerArrival * buffer.size())) {
    buffer = ArrivalBuffer();
    return;
  }
  buffer.clear();
  if (spares.size() < kMostSpares) spares.push_back(std::move(buffer));
}

}  // namespace weft::sim
