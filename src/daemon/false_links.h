#pragma once

#include <filesystem>
#include <functional>
#include <map>

#include "core/base/disk.h"
#include "core/files/messages.pb.h"
#include "core/files/receiver_layout.h"

// tar stores a file as a link to an earlier one if they have the same inode number. Beside a
// running daemon the earlier one may be its half-written self, or another that has been removed
// since. So in a restored copy, a file with several names may not be what its record says.
namespace weft {

struct CopiedRecords {
  std::map<TransferKey, files::ReceiverJournal> journals;  // Those that say "saved".
  CalendarTime copied_after;  // If that is known. No file that was saved before can be affected.

  // The copy's latest time mark. It need not hold what was saved later. See TimeMarks.
  std::optional<CalendarTime> begun_after;
};
using PutInDoubt = std::function<Status(TransferKey)>;

// Moves a file to transfers/set-aside if it is surely a stump, or surely not its tenant's, or was
// delivered while the copy ran and is a link to another name's delivery. Any other may be a
// consumer's link. It stays, and only its record is put in doubt. It blocks.
Status undo_false_links(Disk& disk, const std::filesystem::path& state,
                        const CopiedRecords& records, const PutInDoubt& put_in_doubt);

}  // namespace weft
