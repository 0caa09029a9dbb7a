#pragma once

#include <atomic>
#include <memory>

#include "client_protocol/client_memory.h"
#include "daemon/clients/user.h"
#include "io/worker.h"

namespace weft::clients {

// Unmaps clients' memory on another thread than the one that moves packets, since the last to let
// go of it pays for freeing it.
class Reclaimer {
 public:
  // The same memory, unmapped in the background once every copy of the result is gone. The place
  // stays taken until then.
  std::shared_ptr<ClientMemory> adopt(std::shared_ptr<ClientMemory> memory, ClientPlace place);

  // What has been let go of and is not yet unmapped. Callers keep this bounded.
  size_t mappings_waiting() const { return state_->mappings_waiting; }

 private:
  struct State {
    std::atomic<size_t> mappings_waiting = 0;
    Worker unmapper;  // Last, so that it stops first.
  };

  // Shared with the copies, since the host's file service may keep one after the clients are gone.
  std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace weft::clients
