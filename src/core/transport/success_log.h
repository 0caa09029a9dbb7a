#pragma once

#include <tuple>

#include "core/base/lru_map.h"
#include "core/base/record_table.h"
#include "core/transport/request.h"

namespace weft {

// The operations that succeeded here, for the next daemon. A peer that missed the last
// acknowledgement asks again, and if the ranks have exited by then, nothing else knows the answer.
//
// A record is a run of consecutive operations, so a queue needs only one however busy it is. Beyond
// `most_runs`, the one that has not grown for longest is forgotten.
class SuccessLog {
 public:
  struct Run {
    static constexpr RecordTable::Kind kKind = RecordTable::Kind::kSuccesses;
    GroupId group = 0;
    Incarnation incarnation = 0;
    Sequence first = 0;
    Sequence last = 0;
  };
  struct Entry : Run {
    RecordTable::Row row = RecordTable::kNoRow;
  };
  using Start = std::tuple<GroupId, Incarnation, Sequence>;
  using Runs = LruMap<Start, Entry>::Entries;

  SuccessLog(RecordTable& table, size_t most_runs);

  void append(const OperationId& id, Incarnation incarnation);
  const Runs& runs() const { return runs_.by_age(); }  // The oldest first.

 private:
  RecordTable& table_;
  size_t most_runs_;
  LruMap<Start, Entry> runs_;
};

}  // namespace weft
