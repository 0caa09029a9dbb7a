#include "lab/sim/tray.h"

namespace weft::sim {
namespace {

constexpr size_t kMostSpares = 1 << 14;
constexpr size_t kFirstCapacity = 16;

thread_local std::vector<Tray> spares;

}  // namespace

void lend_memory(Tray& tray) {
  if (spares.empty()) return tray.reserve(kFirstCapacity);
  tray = std::move(spares.back());
  spares.pop_back();
}

void empty_and_take_memory(Tray& tray) {
  tray.clear();
  if (spares.size() < kMostSpares) spares.push_back(std::move(tray));
}

}  // namespace weft::sim
