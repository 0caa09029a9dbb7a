#pragma once

#include <array>
#include <list>
#include <optional>

#include "client_protocol/protocol.h"

namespace weft::clients {

// Blocks that have been given back, and keep their pages for a while: to fault one in costs five
// times as much as to copy it. A program that repeats its steps so pays for faults only at first.
class Spares {
 public:
  struct Entry {
    Extent block;
    Instant since;  // It was last used whole.
    Duration used_for{};
  };
  using Place = std::list<Entry>;  // Of one, made beforehand so that giving back cannot fail.

  // Calls touch a bounded part of a workspace, whatever its size, and its faults stop the daemon's
  // packet thread. So it is kept from its first use on, and for as long as that use lasted.
  explicit Spares(bool are_workspaces = false) : are_workspaces_(are_workspaces) {}

  // Eight sizes to each doubling.
  static uint64_t size_for(uint64_t bytes, uint64_t page_bytes);

  // The smallest that has this size, and less than twice as much.
  std::optional<Extent> take(uint64_t size);

  // A large block serves smaller calls too, in parts, so that a step needs only the pages of its
  // largest. But no part is so small that it would keep many times its size from being freed. Nor
  // do parts count as a use of the whole, which would then be kept for as long as they came.
  static bool can_divide(uint64_t whole, uint64_t part);
  bool may_divide(const Entry& entry, uint64_t part) const;
  Place take_to_divide(uint64_t part);  // Empty if there is none.

  // One that a new block of this size can stand in for.
  std::optional<Extent> take_superseded_by(uint64_t size);

  // A large block is not, unless one about as large, or larger, has been given back lately. Many a
  // job makes one call that is far larger than all that follow.
  bool is_worth_keeping(uint64_t size) const;
  void note_need(uint64_t size, Place& place);
  void note_return(uint64_t size, Place& place);
  void keep(Place& place);

  // Times are as fine as the calls of this.
  void set_time(Instant now) { now_ += now - std::exchange(last_set_, now).value_or(now); }
  std::optional<Extent> take_stale();
  std::optional<Extent> take_surplus();
  std::optional<Extent> take_oldest();

 private:
  // Of the blocks of about one size.
  struct History {
    std::optional<Instant> returned_at;
    Duration pause{};  // The last long one after which such a block was needed again.
    Instant pause_ended_at{};
  };

  Extent take(Place::iterator entry);
  Duration longest_idle(const Entry& entry) const;

  bool are_workspaces_;
  std::list<Entry> entries_;           // The latest first.
  std::array<History, 64> histories_;  // By the logarithm of the size.
  std::optional<Instant> last_set_;
  Instant now_{};  // Counted from the first time that it was set.
};

}  // namespace weft::clients
