#pragma once

#include <condition_variable>
#include <cstdint>
#include <mutex>
#include <optional>
#include <vector>

#include "client_protocol/protocol.h"
#include "io/huge_pages.h"
#include "io/worker.h"

namespace weft::clients {

// Moves the shared memory that calls use again and again into huge pages, on a thread of its own.
//
// That costs about as much as the memory's first faults did, so a single use does not earn it. A
// huge page replaces only small ones that all exist, so it adds no memory and is charged to this
// process. And none is begun while it is lent, since the daemon's packet thread would wait for it.
class PageCollapser {
 public:
  explicit PageCollapser(int file) : file_(file) {}
  ~PageCollapser();

  // Only one thread may call these at a time. Each extent lies in one block of the arena.
  void note_lent(Extent extent);
  void note_returned(Extent extent) noexcept;

  // Before the block's pages are freed, or a collapse might bring some back.
  void forget(Extent block);

 private:
  struct Page {
    uint32_t loans = 0;  // Of any of its bytes.
    uint8_t uses = 0;    // Of all of them at once.
    uint8_t tries_left = 0;

    bool is_ready() const { return tries_left > 0 && loans == 0; }
  };

  void collapse_ready_pages();
  Collapse collapse(uint64_t page) const;

  const int file_;
  std::mutex mutex_;
  std::condition_variable has_collapsed_;
  std::vector<Page> pages_;  // By their place in the file, up to the last that has been lent.
  std::optional<uint64_t> being_collapsed_;
  bool is_working_ = false;
  Worker worker_{/*ends_when_idle=*/true};
};

}  // namespace weft::clients
