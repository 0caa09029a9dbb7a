#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <thread>

#include "daemon/clients/loans.h"
#include "io/event_loop.h"

namespace weft::clients {

// The kernel charges a page of shared memory to whoever touches it first. So a hole in a tenant's
// memory, once the daemon has touched it, is memory that the tenant has beyond its job's limit.
//
// The library allocates what it lends, and leaves no holes. But a tenant can punch one at any time,
// so no check in advance would hold. Instead each touch of a hole comes to this class's thread, by
// userfaultfd. That fills it, and counts it against the tenant's share until the memory is gone,
// which may be long after its client.
//
// A hole is always filled, since the thread that has touched it serves other users too. The client
// that thereby passes its share must then be given no more work.
//
// The count outlives the daemon. But the next one can see the end only of memory that is lent to it
// again, so any other counts until the machine restarts.
class HoleFiller {
 public:
  struct Adopted {
    std::shared_ptr<ClientMemory> memory;
    std::shared_ptr<Loans> loans;  // Of no use once the memory is gone.
  };

  // The loop calls `on_overdraft` when some memory has become overdrawn.
  HoleFiller(EventLoop& loop, std::function<void()> on_overdraft);
  ~HoleFiller();

  // Takes over an earlier daemon's count from this file, and keeps its own there. Before any
  // adopt().
  void keep_count_in(const std::filesystem::path& path);

  // Before the memory is touched. Fails while any of this share's is overdrawn, since each new
  // client could pass the share a little further. `memory` must stay mapped until the result is
  // gone.
  Result<Adopted> adopt(std::shared_ptr<ClientMemory> memory, int descriptor, UserId share);

  // If not, the system forbids userfaultfd, and MemoryLedger presumes the worst.
  bool sees_holes() const { return ledger_->faults() >= 0; }

 private:
  void run();
  void fill(uint64_t address);

  // Adopted memory has it too, and may be unmapped later.
  std::shared_ptr<MemoryLedger> ledger_ = std::make_shared<MemoryLedger>();
  Descriptor stop_;
  Watch overdraft_watch_;
  std::thread thread_;
};

}  // namespace weft::clients
