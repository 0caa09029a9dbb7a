#pragma once

#include <cstdint>
#include <optional>

#include "core/base/disk.h"

// For each name, a receiver notes the latest turn that took it. Once an application has moved that
// file away, the note is all that keeps an earlier send out, so it is kept for good: at first in a
// file of its own, and later in the archive.
//
// These functions block, and are for jobs on the disk. They know a name by its hash.
namespace weft {

struct TurnNote {
  uint64_t incarnation = 0;
  uint64_t serial = 0;

  // Fingerprints of files, or 0. They only ever permit a replacement.
  uint64_t placed = 0;
  uint64_t replaced = 0;  // It has the name again if a power cut undoes the rename.

  // Stands for the turn, and is never 0.
  uint64_t turn_hash() const;

  bool operator==(const TurnNote&) const = default;
};

Result<std::optional<TurnNote>> read_note(Directory& directory, uint64_t name_hash);

// Whether one of the last few turns that came after the one with `turn_hash` has announced a file
// with this fingerprint.
Result<bool> was_announced_since(Directory& directory, uint64_t name_hash, uint64_t turn_hash,
                                 uint64_t fingerprint);

// Until the disk is synced, a power cut may bring back the note before.
Status write_note(Directory& directory, uint64_t name_hash, const TurnNote& note);

// The two steps of collecting a note, with a sync between them.
Status archive_note(Directory& directory, uint64_t name_hash);
Status remove_note_if_archived(Directory& directory, uint64_t name_hash);

Result<bool> is_note_archived(Directory& directory, uint64_t name_hash);

}  // namespace weft
