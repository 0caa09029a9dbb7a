#include "daemon/clients/reclaimer.h"

namespace weft::clients {

std::shared_ptr<ClientMemory> Reclaimer::adopt(std::shared_ptr<ClientMemory> memory,
                                               ClientPlace place) {
  ClientMemory* const address = memory.get();
  return {address,
          [state = state_, owner = std::move(memory), place = std::move(place)](ClientMemory*) {
            ++state->mappings_waiting;
            state->unmapper.run_once([&waiting = state->mappings_waiting, owner, place] {
              owner->unmap_gradually();
              --waiting;
            });
          }};
}

}  // namespace weft::clients
