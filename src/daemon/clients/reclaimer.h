#pragma once

#include <atomic>
#include <memory>

#include "client_protocol/client_memory.h"
#include "io/descriptor.h"
#include "io/worker.h"

namespace weft::clients {

// Lets go of what clients gave the daemon, on other threads than the one that moves packets.
// Whoever drops the last reference to a file pays for freeing it: a second for 24 GB of shared
// memory or of a deleted file, and any time at all for a socket that lingers.
class Reclaimer {
 public:
  // The same memory, unmapped in the background once every copy of the result is gone. None may
  // outlive the reclaimer.
  std::shared_ptr<ClientMemory> adopt(std::shared_ptr<ClientMemory> memory);

  void close(Descriptor descriptor);

  // What has been handed over and is not yet released. Callers keep these bounded.
  size_t mappings_waiting() const { return mappings_waiting_; }
  size_t descriptors_waiting() const { return descriptors_waiting_; }

 private:
  std::atomic<size_t> mappings_waiting_ = 0;
  std::atomic<size_t> descriptors_waiting_ = 0;

  // Separate threads, so that descriptors do not pile up while a large mapping is freed.
  Worker unmapper_;
  Worker closer_;
};

}  // namespace weft::clients
