#pragma once

#include <algorithm>
#include <chrono>
#include <filesystem>
#include <future>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "core/base/result.h"
#include "core/base/users.h"
#include "core/files/file_request.h"
#include "io/disk/held_files.h"
#include "io/disk/record_counts.h"
#include "io/disk/thread_pool.h"
#include "io/subordinate_ids.h"

namespace weft {

// Tenants' received files in a real state directory. A daemon without privilege cannot give a file
// away, so it keeps owning them, and lets the tenant in by an access control list.
//
// It also divides the disk. A tenant can send files to hosts where it cannot log in, and no quota
// of the file system would count them as its own.
class TenantFolders {
 public:
  static constexpr char kHeldFolder[] = "transfers/held";

  explicit TenantFolders(std::filesystem::path state)
      : state_(std::move(state)),
        held_(state_ / kHeldFolder, state_ / kTenantsFolder),
        records_(state_ / "transfers/counts") {}

  // See Directory::assign. It blocks. The error is kUnavailable until the tenant's folder has been
  // walked once, since only that finds the files which an earlier daemon kept no link to.
  Status assign(const std::string& file, UserId tenant, const std::string& folder, uint64_t size);

  // See Directory::charge_record.
  Status charge_record(UserId tenant, bool may_refuse);

  // For a daemon's start: a copy of the state may have lost them. `parent` holds tenants' folders.
  void restore_access_lists(const std::string& parent);

  const RetiredInodes& retired_inodes() const { return held_.retired(); }

 private:
  using Clock = std::chrono::steady_clock;

  // Of one share. Between two counts its figures only rise, which errs on the safe side.
  struct Ledger {
    std::set<UserId> tenants;  // More than one only for the ids of one user's containers.
    std::map<std::string, uint64_t> arriving;  // Whole sizes, by the file that they are bound for.
    uint64_t promised_bytes = 0;               // What those files have yet to take of the disk.
    uint64_t held_bytes = 0;                   // Of its HeldFiles, at their whole sizes.
    uint64_t other_bytes = 0;                  // Whatever else lies in its folder.
    uint64_t record_bytes = 0;                 // Of the records of all its transfers.
    int records_beyond_share = 0;              // Since one last fitted.
    bool is_counted = false;
    bool is_walked = false;
    Clock::time_point next_count;

    // The tenant decides what is in its folder, so that is walked by a thread of the tenant's.
    ThreadPool walker{1};
    std::future<uint64_t> walk;
    void take_walk(Clock::duration patience);

    // A file that is held counts with its records, so only their excess is added.
    uint64_t bytes() const { return std::max(held_bytes, record_bytes) + other_bytes; }
  };

  std::filesystem::path links_of(UserId tenant) const;
  UserId share_of(UserId tenant);
  Status admit(UserId tenant, Ledger& own, const std::string& folder, uint64_t size,
               uint64_t missing);
  void add_record(UserId tenant, Ledger& ledger);
  uint64_t unused_bytes() const;
  void count(Ledger& ledger, const std::string& folder_to_walk);
  void count_promises(Ledger& ledger) const;
  void walk_folders(Ledger& ledger, const std::filesystem::path& parent);

  std::filesystem::path state_;
  HeldFiles held_;
  RecordCounts records_;
  std::optional<SubordinateIds> subordinate_ids_;  // From the first file on.
  std::map<UserId, Ledger> ledgers_;
};

}  // namespace weft
