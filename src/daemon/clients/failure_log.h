#pragma once

#include <span>
#include <vector>

#include "core/transport/request.h"

namespace weft::clients {

// The failures that other hosts may have yet to hear of, in memory that outlives the daemon. A rank
// that has died, or has aborted and exited, cannot tell the next daemon of its own.
//
// A record never becomes false, since a group stays failed. So an old or an empty log is safe: the
// rank then counts as having died while its daemon was down. A log that is full starts again.
class FailureLog {
 public:
  // Room for about 5,000 failures of small groups, or 120 of groups of 2,048 hosts.
  static constexpr size_t kWords = 1 << 16;

  struct Record {
    GroupId group = 0;
    std::vector<HostId> hosts;
    Error error;
    UserId share = kOperator;
    Instant until = kNever;  // When reminding ends.
  };

  FailureLog() = default;
  FailureLog(std::span<uint64_t> words, HostId self) : words_(words), self_(self) {}

  void append(const Record& record);
  void clear();

  // Up to the first that a crash has torn. None if they were written for another host.
  std::vector<Record> records() const;

 private:
  // A record is its length in bytes, its checksum, and its bytes. A length of 0 ends the log.
  std::span<uint64_t> words_;
  HostId self_ = 0;
  size_t end_ = 0;
};

}  // namespace weft::clients
