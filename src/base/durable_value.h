#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/disk.h"

namespace weft {

// A small value on a disk. Whenever the power is cut, it reads back as the last value that was
// saved or as a later one, never as a mixture.
//
// It lives in two files, NAME.0 and NAME.1, each with a serial number and a checksum. A new value
// goes to the one that does not hold the last saved value.
class DurableValue {
 public:
  DurableValue(Disk& disk, std::string name);

  // To be called once, first. Gives nothing if no whole value is there. What it gives may have been
  // left unsynced by a process that died, so it too counts as saved only when is_saved() says so.
  Result<std::optional<std::string>> load(Instant now);

  // Takes the place of any value that is still waiting for its turn.
  void store(std::string value);

  // Writes and syncs, as far as it can without waiting. To be called after store(), and at the
  // deadline. After an error the value is given up, and another may be stored.
  Status advance(Instant now);
  Instant deadline() const { return sync_ ? sync_->deadline() : kNever; }

  // Whether the last value is durable, and with it all that was written to the disk before it.
  bool is_saved() const { return !sync_ && !waiting_ && !failed_; }

  Status erase();

  std::string file_name(int slot) const;  // Of slot 0 or 1.

 private:
  Status write_spare(const std::string& value);

  Disk& disk_;
  std::string name_;
  uint64_t serial_ = 0;
  int spare_ = 0;  // While a sync runs, this slot holds the value that is being synced.
  bool failed_ = false;
  std::optional<std::string> waiting_;
  SyncTask sync_;
};

}  // namespace weft
