#include "lab/sim/arrival_buffer.h"

namespace weft::sim {
namespace {

constexpr size_t kMostSpares = 1 << 14;
constexpr size_t kFirstCapacity = 16;

thread_local std::vector<ArrivalBuffer> spares;

}  // namespace

void borrow_memory(ArrivalBuffer& buffer) {
  if (spares.empty()) return buffer.reserve(kFirstCapacity);
  buffer = std::move(spares.back());
  spares.pop_back();
}

void return_memory(ArrivalBuffer& buffer) {
  buffer.clear();
  if (spares.size() < kMostSpares) spares.push_back(std::move(buffer));
}

}  // namespace weft::sim
