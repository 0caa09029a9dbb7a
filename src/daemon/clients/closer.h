#pragma once

#include <atomic>
#include <memory>

#include "io/descriptor.h"
#include "io/disk/thread_pool.h"

namespace weft::clients {

// Closes descriptors that clients gave the daemon, on other threads than the one that moves
// packets. Whoever drops the last reference to a file pays for freeing it: a second for 24 GB of
// shared memory or of a deleted file, and any time at all on a file system that the client serves.
//
// Copies share their threads and counts, and any thread may use them.
class Closer {
 public:
  void close(Descriptor descriptor) const;

  // A descriptor that is closed here once the last copy of the result is gone.
  std::shared_ptr<Descriptor> share(Descriptor descriptor) const;

  // Callers keep these bounded.
  size_t waiting() const { return counts_->waiting; }
  size_t shared() const { return counts_->shared; }

 private:
  struct Counts {
    std::atomic<size_t> waiting = 0;
    std::atomic<size_t> shared = 0;
  };

  std::shared_ptr<Counts> counts_ = std::make_shared<Counts>();
  ThreadPool threads_{1};
};

}  // namespace weft::clients
