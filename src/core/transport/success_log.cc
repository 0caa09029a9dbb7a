#include "core/transport/success_log.h"

namespace weft {

SuccessLog::SuccessLog(RecordTable& table, size_t most_runs)
    : table_(table), most_runs_(most_runs) {
  for (const auto& [row, run] : table.read<Run>()) {
    Entry& entry = runs_.renew({run.group, run.incarnation, run.first});
    table_.erase(entry.row);  // It has one if the last daemon died just as it replaced that.
    entry = {run, row};
  }
}

void SuccessLog::append(const OperationId& id, Incarnation incarnation) {
  Run run{id.group, incarnation, id.sequence, id.sequence};
  const auto after = runs_.by_key().upper_bound({id.group, incarnation, id.sequence});
  if (after != runs_.by_key().begin()) {
    const Run& before = std::prev(after)->second->second;
    if (before.group == id.group && before.incarnation == incarnation &&
        before.last + 1 >= id.sequence) {
      run = {id.group, incarnation, before.first, std::max(before.last, id.sequence)};
    }
  }
  // Operations end out of order, and this one may close a gap.
  const std::optional<Entry> next = runs_.take({id.group, incarnation, id.sequence + 1});
  if (next) run.last = std::max(run.last, next->last);
  Entry& grown = runs_.renew({id.group, incarnation, run.first});
  grown = {run, grown.row};
  table_.replace(grown.row, run);
  if (next) table_.erase(next->row);
  if (runs_.size() > most_runs_) table_.erase(runs_.take(runs_.oldest())->row);
}

}  // namespace weft
