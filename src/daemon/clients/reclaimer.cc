#include "daemon/clients/reclaimer.h"

namespace weft::clients {

std::shared_ptr<ClientMemory> Reclaimer::adopt(std::shared_ptr<ClientMemory> memory, Seat seat) {
  ClientMemory* const address = memory.get();
  return {address, [this, owner = std::move(memory), seat = std::move(seat)](ClientMemory*) {
            ++mappings_waiting_;
            unmapper_.add([this, owner, seat] {
              owner->unmap_gradually();
              --mappings_waiting_;
              return true;
            });
          }};
}

}  // namespace weft::clients
