#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <memory>
#include <span>
#include <thread>

#include "client_protocol/client_memory.h"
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
  // Of one client's memory.
  struct Standing {
    std::atomic<bool> is_overdrawn = false;
  };
  struct Adopted {
    std::shared_ptr<ClientMemory> memory;
    std::shared_ptr<const Standing> standing;
  };

  // The loop calls `on_overdraft` when some memory has become overdrawn.
  static Result<std::unique_ptr<HoleFiller>> start(EventLoop& loop,
                                                   std::function<void()> on_overdraft);
  ~HoleFiller();

  // Takes over an earlier daemon's count from this file, and keeps its own there. Before any
  // adopt().
  void keep_count_in(const std::filesystem::path& path);

  // Before the memory is touched. Fails while any of this share's is overdrawn, since each new
  // client could pass the share a little further. `memory` must stay mapped until the result is
  // gone.
  Result<Adopted> adopt(std::shared_ptr<ClientMemory> memory, int descriptor, UserId share);

  static Error overdraft(UserId user);

 private:
  class Ledger;

  HoleFiller(EventLoop& loop, Descriptor faults, std::function<void()> on_overdraft);
  void run();
  void fill(uint64_t address);

  Descriptor faults_;
  Descriptor stop_;
  Descriptor alarm_;
  Watch alarm_watch_;
  std::shared_ptr<Ledger> ledger_;  // Adopted memory has it too, and may be unmapped later.
  std::thread thread_;
};

}  // namespace weft::clients
