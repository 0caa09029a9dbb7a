#pragma once

#include <cstdint>
#include <map>
#include <span>

#include "core/base/users.h"

namespace weft::clients {

// Tells the next daemon how many clients each share has. A share depends on who came first, and
// after a restart they come in another order. So the next daemon keeps their places for a while,
// and others find them taken, just as before.
class SeatNotes {
 public:
  SeatNotes() = default;  // Notes nothing.

  // Keeps the places that `words` tell of. One word is needed for each share that has a client.
  explicit SeatNotes(std::span<uint64_t> words);

  void note_arrival(UserId share);
  void note_departure(UserId share);

  // Whether a client has come back to them or not.
  size_t kept_for(UserId share) const;

  // Of all that are kept, those that no client has.
  size_t vacant() const { return vacant_; }

  void stop_keeping();

 private:
  struct Seats {
    uint32_t taken = 0;
    uint32_t kept = 0;
    uint64_t* word = nullptr;
  };

  void write(UserId share);

  std::span<uint64_t> words_;
  std::map<UserId, Seats> shares_;
  size_t vacant_ = 0;
};

}  // namespace weft::clients
