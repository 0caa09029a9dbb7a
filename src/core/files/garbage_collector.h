#pragma once

#include <algorithm>
#include <functional>
#include <string>
#include <vector>

#include "core/base/disk.h"
#include "core/files/disk_step.h"
#include "core/files/receiver_layout.h"

namespace weft {

// Clears away what transfers leave on a receiver's disk, once it has been untouched for a day.
//
//   1. The record of a transfer that ended is copied to the archive. That of one that was
//      abandoned is removed, so a retry starts from the first byte.
//   2. The disk is synced.
//   3. Records that an earlier sweep has archived are removed if they are a day older still, so
//      that a backup gets one or the other. So are partial files that have no record.
//   4. Notes of turns are likewise archived, synced and removed.
//
// No answer depends on the clock: collecting too early only costs an abandoned transfer its bytes.
// Whatever fails is left for the next sweep.
class GarbageCollector {
 public:
  static constexpr Duration kRetention = 24h;
  static constexpr Duration kFirstSweep = 10s;

  using IsInUse = std::function<bool(TransferKey)>;

  GarbageCollector(Disk& disk, IsInUse is_in_use, Duration sweep_period, Instant now)
      : disk_(disk),
        is_in_use_(std::move(is_in_use)),
        sweep_period_(sweep_period),
        next_step_(now + std::min(kFirstSweep, sweep_period)) {}

  void advance(Instant now);
  Instant deadline() const { return step_.is_pending() ? step_.deadline() : next_step_; }

 private:
  enum class Stage { kIdle, kRecords, kArchivedRecords, kPartialFiles, kTurns, kArchivedTurns };

  void begin_next_stage(Instant now);
  void begin_listing(Stage stage, const char* folder, Instant now);
  void begin_removing(Stage stage, Instant now);
  void visit_some(Instant now);
  void rest(Instant now);

  Disk& disk_;
  IsInUse is_in_use_;
  Duration sweep_period_;
  Instant next_step_;
  Stage stage_ = Stage::kIdle;
  CalendarTime old_before_;
  Listing listing_;  // The rest of the folder in hand, if there is any.
  std::vector<std::string> to_visit_;
  std::vector<std::string> archived_;
  DiskStep step_;
};

}  // namespace weft
