#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "core/base/result.h"
#include "core/base/time.h"

namespace weft::clients {

// Where the daemon reports on one request. It lies in the client's memory, so it outlives the
// daemon, and the daemon believes nothing in it that could harm anyone but that client's group.
class Slot {
 public:
  // By the client, before it names the slot in a message.
  void clear();

  // Stores the outcome and wakes whoever waits.
  void conclude(const Status& status);
  void wake();

  bool is_concluded() const { return outcome_.load(std::memory_order_acquire) != kPending; }
  Status outcome() const;

  // May return early.
  void sleep(Duration at_most);

  // Set for every local rank before any is told of success. A rank that has been told may leave at
  // once, so should the daemon die just then, the others must be able to tell without it.
  std::atomic<uint32_t> succeeded;

  // Names the schedule that the workspace's progress words belong to. Zero until they are cleared.
  std::atomic<uint64_t> schedule_fingerprint;

  // That of the host's ranks in the operation. Zero until it has started with this rank in it.
  std::atomic<uint64_t> incarnation;

  // The answers to questions.
  int32_t caller;  // A host, or -1.
  enum class FileState : uint32_t { kUnknown, kPartial, kSaved, kCancelled };
  FileState file_state;
  uint64_t file_bytes_saved;
  uint64_t file_bytes_in_all;

 private:
  static constexpr uint32_t kPending = 0;
  static constexpr uint32_t kSuccess = 1;
  static constexpr uint32_t kFirstError = 2;

  std::atomic<uint32_t> outcome_;  // A futex.
  std::array<char, 972> message_;
};

inline constexpr uint32_t kSlots = 1024;

// The start of a client's shared memory. All zeros at first.
struct SlotTable {
  std::atomic<uint64_t> heartbeat;
  std::array<Slot, kSlots> slots;
};

// A client shares one sparse file of this size. Only the pages that it uses take memory.
inline constexpr uint64_t kClientMemoryBytes = uint64_t{64} << 30;

}  // namespace weft::clients
