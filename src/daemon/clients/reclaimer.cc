#include "daemon/clients/reclaimer.h"

namespace weft::clients {

std::shared_ptr<ClientMemory> Reclaimer::adopt(std::shared_ptr<ClientMemory> memory) {
  ClientMemory* const address = memory.get();
  return {address, [this, owner = std::move(memory)](ClientMemory*) {
            ++mappings_waiting_;
            unmapper_.add([this, owner] {
              owner->unmap_gradually();
              --mappings_waiting_;
              return true;
            });
          }};
}

void Reclaimer::close(Descriptor descriptor) {
  if (!descriptor.is_open()) return;
  ++descriptors_waiting_;
  closer_.add([this, held = std::make_shared<Descriptor>(std::move(descriptor))] {
    *held = {};
    --descriptors_waiting_;
    return true;
  });
}

}  // namespace weft::clients
