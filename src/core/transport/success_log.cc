#include "core/transport/success_log.h"

namespace weft {

SuccessLog::SuccessLog(RecordTable& table, size_t most_runs)
    : table_(table), most_runs_(most_runs) {
  for (const auto& [row, run] : table.read<Run>()) {
    const Start start{run.group, run.incarnation, run.first};
    // The last daemon died just as it replaced this one.
    if (by_start_.contains(start)) erase(by_start_.at(start));
    by_start_[start] = runs_.emplace(runs_.end(), row, run);
  }
}

void SuccessLog::append(const OperationId& id, Incarnation incarnation) {
  const Start start{id.group, incarnation, id.sequence};
  const auto after = by_start_.upper_bound(start);
  auto grown = after != by_start_.begin() ? std::prev(after)->second : runs_.end();
  if (grown == runs_.end() || grown->second.group != id.group ||
      grown->second.incarnation != incarnation || grown->second.last + 1 < id.sequence) {
    grown =
        runs_.emplace(runs_.end(), RecordTable::kNoRow, Run{id.group, incarnation, id.sequence});
    by_start_.emplace(start, grown);
  }
  runs_.splice(runs_.end(), runs_, grown);

  // Operations end out of order, and this one may close a gap.
  const bool closes_gap =
      after != by_start_.end() && after->first == Start{id.group, incarnation, id.sequence + 1};
  auto& [row, run] = *grown;
  run.last = std::max(run.last, closes_gap ? after->second->second.last : id.sequence);
  table_.replace(row, run);
  if (closes_gap) erase(after->second);
  if (runs_.size() > most_runs_) erase(runs_.begin());
}

void SuccessLog::erase(Runs::iterator run) {
  table_.erase(run->first);
  by_start_.erase({run->second.group, run->second.incarnation, run->second.first});
  runs_.erase(run);
}

}  // namespace weft
