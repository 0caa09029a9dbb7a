#pragma once

#include <vector>

#include "client/arena.h"
#include "client/call.h"

namespace weft::clients {

// The memory that one rank lends to one operation. After an error it must still be returned.
class Loan {
 public:
  // When the call is made. Keeps those of its buffers that lie in the arena from being freed.
  Status pin(Arena& arena, const Call& call);

  // When its turn has come. Uses the application's buffers where they lie in the arena, and borrows
  // room for the rest.
  Status arrange(Arena& arena, const Call& call, const Membership& membership,
                 const Welcome& fabric);
  void return_to(Arena& arena);

  // For an operation that is taken back from a daemon which may yet wake and use them.
  void add_buffers_to(Arena::InUse& in_use) const;

  // For an input that will be copied later. Fails if either end of a buffer cannot be read.
  Status probe_input() const;

  uint64_t bytes_to_stage() const { return input_.is_borrowed ? input_.extent.bytes : 0; }
  uint64_t bytes_to_deliver() const {
    return output_.is_borrowed && !output_.buffers.empty() ? output_.extent.bytes : 0;
  }

  // The copies, which need no lock.
  Status stage_input(const Arena& arena) const;
  Status deliver_output(const Arena& arena) const;

  // Lacks only what the group and its queue know.
  Submit submission_of(const Call& call) const;

 private:
  // A tensor as the daemon sees it.
  struct Piece {
    Buffers buffers;
    std::vector<Extent> pinned;  // Those of them that lie in the arena.
    Extent extent;
    bool is_borrowed = false;
    bool is_in_place = false;  // The daemon uses the application's own bytes.

    Status pin(Arena& arena, const Buffers& given);
    Status place(Arena& arena, uint64_t bytes, bool must_stage);
  };

  Piece input_;
  Piece output_;
  Piece workspace_;
  Piece counts_;
};

}  // namespace weft::clients
