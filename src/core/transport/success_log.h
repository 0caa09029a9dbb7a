#pragma once

#include <compare>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "core/transport/request.h"

namespace weft {

// The operations that succeeded here, in memory that outlives the daemon.
//
// A peer that missed the last acknowledgement asks again. If the ranks have exited by then, and the
// daemon has restarted, nothing else knows the answer. An entry never becomes false, so an old or
// an empty log is safe: it can only leave that peer with an error.
//
// An entry is a run of consecutive operations, so a queue needs only one however busy it is. When
// the log is full, the run that has not grown for longest is forgotten.
//
// An entry answers for one host's number, so a host that has moved finds its log empty.
class SuccessLog {
 public:
  struct Run {
    GroupId group = 0;
    Incarnation incarnation = 0;
    Sequence first = 0;
    Sequence last = 0;
  };

  static constexpr size_t words_for(size_t entries) {
    return 1 + entries * (kHeadWords + kTailWords);
  }

  SuccessLog() = default;
  SuccessLog(std::span<uint64_t> words, HostId self);

  void append(const OperationId& id, Incarnation incarnation);

  // The oldest first. Leaves out what a crash has torn.
  std::vector<Run> runs() const;

 private:
  // After a count of appends come all heads, then all tails. A head names a run's first operation:
  // group, sequence, incarnation and checksum. A tail says how far the run extends, and when it
  // last grew. A head whose tail is missing, or is another's, stands for one operation.
  static constexpr size_t kHeadWords = 4;
  static constexpr size_t kTailWords = 2;

  struct Start {
    GroupId group = 0;
    Incarnation incarnation = 0;
    Sequence sequence = 0;

    auto operator<=>(const Start&) const = default;
  };

  std::optional<Run> read(size_t place) const;
  size_t begin_run(const Start& start);
  bool extend(size_t place, Sequence last);
  void mark_as_latest(size_t place);
  void release(size_t place);

  uint64_t checksum(std::span<const uint64_t> head) const;
  size_t capacity() const;
  std::span<uint64_t> head(size_t place) const;
  uint64_t& extent(size_t place) const;
  uint64_t& grown_at(size_t place) const;

  std::span<uint64_t> words_;
  HostId self_ = 0;
  std::map<Start, size_t> places_;
  std::set<std::pair<uint64_t, size_t>> by_age_;
  std::vector<size_t> free_;
};

}  // namespace weft
