#pragma once

#include <algorithm>
#include <cstddef>

#include "core/base/time.h"

namespace weft {

// Counts what waits on one lane. Each waiting operation repeats its own opens and queries, and
// however many there are, these must take only a small part of the processor. So beyond a few, each
// adds to the pause of all.
struct Crowd {
  // Is counted in one of the numbers below, or in none.
  class Member {
   public:
    explicit Member(size_t* count) { move_to(count); }
    Member(const Member&) = delete;
    Member& operator=(const Member&) = delete;
    ~Member() { move_to(nullptr); }

    void move_to(size_t* count) {
      if (count_ != nullptr) --*count_;
      count_ = count;
      if (count_ != nullptr) ++*count_;
    }
    size_t count() const { return count_ != nullptr ? *count_ : 0; }

   private:
    size_t* count_ = nullptr;
  };

  static constexpr size_t kFew = 256;

  // The link is offered for every packet. In a long line, whoever declines it after some others
  // have, for whatever reason, stands aside until those move on or something concerns it.
  static bool stands_aside(size_t in_line, int refusals_before) {
    return in_line > kFew && refusals_before >= 8;
  }

  size_t operations = 0;
  size_t queries = 0;  // About as many as those send in a round.

  // Counted apart, so that a lost open is repeated at once beside thousands whose peers are late.
  size_t unanswered_senders = 0;
  size_t early_senders = 0;

  // One operation bounds its own senders.
  Duration between_opens(const Member& sender) const {
    return pause_among(std::min(sender.count(), operations));
  }
  Duration between_looks() const { return pause_among(operations); }  // At a backlog.
  Duration between_queries() const { return pause_among(queries); }

 private:
  static Duration pause_among(size_t count) {
    return static_cast<int64_t>(std::max(count, kFew) - kFew) * 200us;
  }
};

}  // namespace weft
