#pragma once

#include <cstdint>
#include <optional>
#include <utility>

#include "core/files/messages.pb.h"

namespace weft {

// Tells from a receiver's answers whether its disk gets work done that a request waits for.
//
// A receiver that restarts, or gives a transfer's place away, does the same work again. That counts
// only so often while nothing more is saved, or it could hold the request for ever.
class ReceiversWork {
 public:
  // Returns whether there has been progress since the answer before.
  bool follow(const files::Answer& answer) {
    if (!answer.has_disk_mark()) return false;
    const bool has_moved = std::exchange(mark_, answer.disk_mark()) != answer.disk_mark();
    if (std::exchange(attempt_, answer.attempt()) == answer.attempt()) {
      return has_moved && !is_going_in_circles();
    }
    if (answer.attempt() != 0) ++attempts_;
    return false;
  }

  bool is_going_in_circles() const { return attempts_ > kMostAttempts; }
  void forget_attempts() { attempts_ = 0; }

 private:
  static constexpr int kMostAttempts = 6;  // The turn, the first try, and four more.

  int64_t mark_ = 0;
  std::optional<uint64_t> attempt_;
  int attempts_ = 0;
};

}  // namespace weft
