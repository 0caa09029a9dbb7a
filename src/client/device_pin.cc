#include "client/device_pin.h"

#include "client/new_pages.h"

namespace weft::clients {

DevicePin::~DevicePin() {
  if (is_made_) pinning_.unpin(pinning_.context, memory_.data(), memory_.size());
}

// Pinning would fill the holes with small pages, which could then never become huge ones.
void DevicePin::make(Copiers::Team team) {
  if (is_made_) return;
  NewPages(memory_).fill_next(SIZE_MAX, team);
  pinning_.pin(pinning_.context, memory_.data(), memory_.size());
  is_made_ = true;
}

}  // namespace weft::clients
