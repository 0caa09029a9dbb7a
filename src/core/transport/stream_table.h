#pragma once

#include <cstdint>
#include <unordered_map>
#include <vector>

#include "core/base/check.h"
#include "core/base/prefetcher.h"
#include "core/base/random.h"

namespace weft {

class Operation;
class Receiver;
class Sender;

// A stream id names one end of one stream, in one life of its daemon: an index for finding it,
// under 40 random bits. Packets carry their destination's stream id, so one from an earlier
// transfer, step or incarnation finds nothing, however old the disk that the daemon came back with.
// The id of a ticket (tickets.h) is a hash of the one before it, and has no index.
class StreamTable {
 public:
  struct Holder {
    uint64_t stream_id = 0;
    Operation* operation = nullptr;
    Sender* sender = nullptr;
    Receiver* receiver = nullptr;
  };

  // The caller fills in whose it is.
  Holder& issue(Operation& operation, Random& random) {
    if (free_.empty()) {
      WEFT_CHECK(holders_.size() <= kIndexMask);
      free_.push_back(static_cast<uint32_t>(holders_.size()));
      holders_.emplace_back();
    }
    const uint32_t index = free_.back();
    free_.pop_back();
    const uint64_t nonce = (random.next() | kDrawn) & ~kIndexMask;
    return holders_[index] = {.stream_id = nonce | index, .operation = &operation};
  }

  // Never zero, and never an id that was drawn.
  static uint64_t successor_of(uint64_t stream_id) { return (mix(stream_id) & ~kDrawn) | 1; }

  // For an id from successor_of().
  Holder& issue_agreed(uint64_t stream_id, Operation& operation) {
    return agreed_[stream_id] = {.stream_id = stream_id, .operation = &operation};
  }

  void revoke(uint64_t stream_id) {
    if (agreed_.erase(stream_id) > 0 || find(stream_id) == nullptr) return;
    holders_[stream_id & kIndexMask] = {};
    free_.push_back(stream_id & kIndexMask);
  }

  const Holder* find(uint64_t stream_id) const {
    if ((stream_id & kDrawn) == 0) {
      const auto found = agreed_.find(stream_id);
      return found != agreed_.end() ? &found->second : nullptr;
    }
    const uint64_t index = stream_id & kIndexMask;
    const bool is_held = index < holders_.size() && holders_[index].stream_id == stream_id;
    return is_held ? &holders_[index] : nullptr;
  }

  void prefetch(uint64_t stream_id) const {
    const uint64_t index = stream_id & kIndexMask;
    if (index < holders_.size()) fetch_ahead(&holders_[index], sizeof(Holder));
  }

 private:
  static constexpr uint64_t kIndexMask = (1 << 24) - 1;
  static constexpr uint64_t kDrawn = uint64_t{1} << 63;

  std::unordered_map<uint64_t, Holder> agreed_;
  std::vector<Holder> holders_;
  std::vector<uint32_t> free_;
};

}  // namespace weft
