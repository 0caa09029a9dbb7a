#pragma once

#include <functional>
#include <span>
#include <vector>

#include "core/transport/request.h"

namespace weft::clients {

// The failures that other hosts may have yet to hear of, in memory that outlives the daemon. A rank
// that has died, or has aborted and exited, cannot tell the next daemon of its own.
//
// A record never becomes false, since a group stays failed. So an old or an empty log is safe: the
// rank then counts as having died while its daemon was down.
class FailureLog {
 public:
  // At first it has room for about 5,000 failures of small groups, or 120 of groups of 2,048 hosts.
  // Beyond the larger size it starts again, since tenants must not fill the daemon's folder.
  static constexpr size_t kWords = 1 << 16;
  static constexpr size_t kMostWords = 1 << 24;

  // Gives the same words followed by more, so many in all, or none if it cannot.
  using Grow = std::function<std::span<uint64_t>(size_t words)>;

  struct Record {
    GroupId group = 0;
    std::vector<HostId> hosts;
    Error error;
    UserId share = kOperator;
    Instant until = kNever;  // When reminding ends.
  };

  FailureLog() = default;
  FailureLog(std::span<uint64_t> words, HostId self, Grow grow = {})
      : words_(words), self_(self), grow_(std::move(grow)) {}

  // A log that is full keeps only the records for which `is_needed` holds, and grows if they are
  // many.
  using IsNeeded = std::function<bool(const Record&)>;
  void append(const Record& record, const IsNeeded& is_needed = {});
  void clear();

  // Up to the first that a crash has torn. None if they were written for another host.
  std::vector<Record> records() const;

 private:
  void make_room(size_t words, const IsNeeded& is_needed);

  // A record is its length in bytes, its checksum, and its bytes. A length of 0 ends the log.
  std::span<uint64_t> words_;
  HostId self_ = 0;
  Grow grow_;
  size_t end_ = 0;
};

}  // namespace weft::clients
