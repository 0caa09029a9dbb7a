#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "core/base/users.h"

namespace weft::clients {

// Tells the next daemon which pieces of tenants' memory this one has filled: see HoleFiller. Those
// stay with their tenants when the daemon ends.
class FillNotes {
 public:
  struct Note {
    uint64_t memory = 0;  // Tells it from all other memory since the machine started. Never 0.
    UserId share = kOperator;
    uint32_t piece = 0;
  };
  using Place = std::optional<size_t>;  // None if there was no room for the note.

  static size_t words_for(size_t places);

  FillNotes() = default;  // Has no room.

  // Drops the notes in `words` if they were made before the machine last started.
  explicit FillNotes(std::span<uint64_t> words);

  size_t places() const;
  std::optional<Note> read(size_t place) const;

  Place add(const Note& note);
  void erase(Place place);

 private:
  std::span<uint64_t> words_;  // Two for each place.
  std::vector<size_t> empty_;
};

}  // namespace weft::clients
