#pragma once

#include <atomic>
#include <memory>

#include "daemon/clients/closer_process.h"
#include "io/descriptor.h"
#include "io/disk/thread_pool.h"

namespace weft::clients {

// For one tenant. With half as many descriptors stuck, its clients that pass more are paused.
inline constexpr int kMostClosingThreads = 32;

// Closing a socket with SO_LINGER waits for as long as its maker chose, and so does closing a
// client's connection that has such a socket in an unread message. This cuts the wait short.
void close_without_lingering(int descriptor);

// Closes descriptors that clients gave the daemon, on other threads than the one that moves
// packets. Whoever drops the last reference to a file pays for freeing it: a second for 24 GB of
// shared memory or of a deleted file, and any time at all on a file system that the client serves.
//
// Copies share their threads and counts, and any thread may use them.
class Closer {
 public:
  Closer() = default;  // The operator's.

  // A tenant's leaves the last close to the closer process, and waits for it.
  explicit Closer(UserId tenant) : user_(tenant), threads_(1, kMostClosingThreads) {}

  // `kept` is the closer process's hold on it, if there is one already. `held` lives until it is
  // closed.
  void close(Descriptor descriptor, Kept kept = {}, std::shared_ptr<const void> held = {}) const;

  // A descriptor that is closed here once the last copy of the result is gone.
  std::shared_ptr<Descriptor> share(Descriptor descriptor) const;

  // Callers keep these bounded.
  size_t waiting() const { return counts_->waiting; }
  size_t shared() const { return counts_->shared; }

  // The descriptors that all users' shared files take. A tenant's take a second for the closer
  // process.
  static size_t descriptors_shared_by_all();

 private:
  struct Counts {
    std::atomic<size_t> waiting = 0;
    std::atomic<size_t> shared = 0;
  };

  UserId user_ = kOperator;
  std::shared_ptr<Counts> counts_ = std::make_shared<Counts>();
  ThreadPool threads_{1};
};

}  // namespace weft::clients
