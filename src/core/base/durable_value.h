#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include "core/base/disk.h"

namespace weft {

// A small value on a disk. Whenever the power is cut, it reads back as the last value that was
// saved or as a later one, never as a mixture.
//
// It lives in two files, NAME.0 and NAME.1, each with a serial number and a checksum. A new value
// goes to the one that does not hold the last saved value.
class DurableValue {
 public:
  // What the two files hold.
  struct Found {
    std::optional<std::string> value;  // Nothing if no whole value is there.
    uint64_t serial = 0;
    int slot = 0;
    bool was_copied = false;  // By copy_job(), which proves that it is durable.
  };

  DurableValue(Disk& disk, std::string name);

  // For a job. They block.
  static Result<Found> read(Directory& directory, const std::string& name);
  static Result<bool> exists(Directory& directory, const std::string& name);  // Even if torn.
  static Status erase(Directory& directory, const std::string& name);

  // To be called once, first, with what read() gave. An earlier process may have died before
  // its sync, or seen that fail, so the value is written again. It too counts as saved only when
  // is_saved() says so.
  void adopt(const Found& found, Instant now);

  // Takes the place of any value that is still waiting for its turn.
  void store(std::string value);

  // Starts or continues the write and the sync. Call it after store(), and at the deadline. After
  // an error the value is given up, and another may be stored.
  Status advance(Instant now);
  Instant deadline() const { return writing_ ? writing_->deadline() : earliest_deadline(sync_); }
  Instant last_progress(Instant now) const { return latest_progress(now, writing_, sync_); }

  // Whether the last value is durable, and with it all that was written to the disk before it.
  bool is_saved() const { return !sync_ && !waiting_ && !failed_; }

  // A job that puts a last value, once it is saved, into the other file too. Damage to one file
  // then no longer brings back the value before. It needs no sync, and nothing may be stored after.
  std::function<Status(Directory&)> copy_job(std::string value) const;

  // Gives up the value, and removes both files. A sync must follow to make that durable.
  [[nodiscard]] DiskTaskOf<std::monostate> erase(Instant now);

  static std::string file_name(const std::string& name, int slot);  // Of slot 0 or 1.

 private:
  void save(std::string value, Instant now);
  Status finish_saving(Instant now);

  Disk& disk_;
  std::string name_;
  uint64_t serial_ = 0;
  int spare_ = 0;  // While a sync runs, this slot holds the value that is being synced.
  bool failed_ = false;
  std::optional<std::string> waiting_;
  DiskTaskOf<std::monostate> writing_;
  SyncTask sync_;  // Given right after the write.
};

}  // namespace weft
