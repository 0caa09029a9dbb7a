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
  // The same memory, unmapped in the background once every copy of the result is gone. None may
  // outlive the reclaimer. The seat stays taken until then.
  std::shared_ptr<ClientMemory> adopt(std::shared_ptr<ClientMemory> memory, Seat seat);

  // What has been let go of and is not yet unmapped. Callers keep this bounded.
  size_t mappings_waiting() const { return mappings_waiting_; }

 private:
  std::atomic<size_t> mappings_waiting_ = 0;
  Worker unmapper_;
};

}  // namespace weft::clients
