#pragma once

#include <list>
#include <map>
#include <tuple>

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
  using Runs = std::list<std::pair<RecordTable::Row, Run>>;

  SuccessLog(RecordTable& table, size_t most_runs);

  void append(const OperationId& id, Incarnation incarnation);
  const Runs& runs() const { return runs_; }  // The oldest first.

 private:
  using Start = std::tuple<GroupId, Incarnation, Sequence>;

  void erase(Runs::iterator run);

  RecordTable& table_;
  size_t most_runs_;
  Runs runs_;
  std::map<Start, Runs::iterator> by_start_;
};

}  // namespace weft
