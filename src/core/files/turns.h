#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "core/base/disk.h"
#include "core/files/messages.pb.h"
#include "core/files/turn_notes.h"

// A turn is a token that orders the sends to one file name, so that an earlier send never replaces
// a later one's file.
//
// A send begins by asking the receiver for a turn, and keeps it for good. It may replace the file
// that had the name at that moment, or one that an earlier turn is known to have put there, and
// nothing else. If no file has the name, it must be known to follow the last turn that took it (see
// turn_notes.h). An order that cannot be proved costs a refusal, never a file.
//
// A late send (see turn_deadline.h) gets a turn that is later than its call deserves. So it takes
// only a name that has never been taken, or was last taken by its own series: the sends of its host
// that were called before it, and were under way together with it.
//
// A send takes a name in three steps: it announces its turn in the name's note, the disk is synced,
// and it renames its file. It must hold the name's lock (name_locks.h) throughout. So whenever the
// power is cut, the note is that of the last rename, or of one that was allowed to follow it.
//
// These functions block, and are for jobs on the disk. `incarnation` is the receiver's present one.
namespace weft {

// The receiver leaves these bits of a turn's serial clear, and the sender puts there a random
// number that stands for its series. So every note, in any format, says which series took the name.
inline constexpr uint64_t kSeriesMask = (uint64_t{1} << 28) - 1;

// `count` must grow with each turn of this incarnation.
files::Turn issue_turn(Directory& directory, const std::string& name, uint64_t incarnation,
                       uint64_t count);

Result<bool> may_take_name(Directory& directory, const std::string& name, const files::Turn& turn,
                           uint64_t incarnation);

// A state directory that is copied or restored gives each file another inode, and so another
// fingerprint. A send's journal therefore keeps a hash of the size and the time of the file that
// its turn found. That is 0 if it has gone, or if its time is too coarse to tell it from others.
uint64_t describe_replaceable(Directory& directory, const std::string& name,
                              const files::Turn& turn);

// The journal's turn, as if it had found the copy of that file which may have the name by now.
files::Turn turn_after_restore(Directory& directory, const files::ReceiverJournal& journal,
                               uint64_t incarnation);

// Notes that `turn` is about to take the name, and returns that note. Nothing if it may not.
Result<std::optional<TurnNote>> announce_turn(Directory& directory, const FileFacts& checked,
                                              const std::string& name, const files::Turn& turn,
                                              uint64_t incarnation);

// For a send that may not take the name, but has found its very bytes there. Returns whether it may
// count as saved, which it may not if an earlier send could still replace them. Needs the name's
// lock, and a sync afterwards.
Result<bool> adopt_equal_file(Directory& directory, const std::string& name,
                              const files::Turn& turn, uint64_t incarnation, bool was_announced);

enum class PlaceResult {
  kPlaced,      // The checked file has the name. That is not synced yet.
  kSuperseded,  // Nothing was renamed: the name belongs to a later file.
  kLost,        // Nothing was renamed: the checked file has been removed, replaced or changed.
  kDisturbed,   // Something was renamed, but the name does not lead to the checked file.
};

// Renames `from`, if it is still the very file that was `checked`, and no other file has come under
// the name since it was `announced`. After an error nothing was renamed.
Result<PlaceResult> place_file(Directory& directory, const std::string& from,
                               const FileFacts& checked, const std::string& name,
                               const TurnNote& announced);

}  // namespace weft
