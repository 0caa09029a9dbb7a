#include "daemon/clients/reclaimer.h"

namespace weft::clients {

std::shared_ptr<ClientMemory> Reclaimer::adopt(std::shared_ptr<ClientMemory> memory, Seat seat) {
  ClientMemory* const address = memory.get();
  return {address,
          [state = state_, owner = std::move(memory), seat = std::move(seat)](ClientMemory*) {
            ++state->mappings_waiting;
            state->unmapper.add([&waiting = state->mappings_waiting, owner, seat] {
              owner->unmap_gradually();
              --waiting;
              return true;
            });
          }};
}

}  // namespace weft::clients
