#include "daemon/clients/incarnation_table.h"

#include <algorithm>

namespace weft::clients {

IncarnationTable::IncarnationTable(RecordTable& table, size_t most_gone)
    : table_(table), most_gone_(most_gone) {
  for (const auto& [row, record] : table.read<Record>()) {
    inherited_.push_back({record, row, inherited_.size()});
  }
  std::ranges::stable_sort(inherited_, {}, &Inherited::incarnation);
}

void IncarnationTable::note_join(Incarnation incarnation, UserId user, OwnerKey owner,
                                 bool is_on_record) {
  Process& process = processes_.try_emplace(incarnation, Process{.user = user}).first->second;
  if (process.groups++ == 0) process.row = row_for({incarnation, user, owner});
  if (!is_on_record) table_.erase(std::exchange(process.row, RecordTable::kNoRow));
}

RecordTable::Row IncarnationTable::row_for(const Record& record) {
  auto old = std::ranges::lower_bound(inherited_, record.incarnation, {}, &Inherited::incarnation);
  for (; old != inherited_.end() && old->incarnation == record.incarnation; ++old) {
    if (old->row == RecordTable::kNoRow) continue;
    const RecordTable::Row row = std::exchange(old->row, RecordTable::kNoRow);
    if (old->check == record.check) return row;
    table_.erase(row);
  }
  return table_.add(record);
}

void IncarnationTable::note_departure(Incarnation incarnation) {
  Process& process = processes_.at(incarnation);
  if (--process.groups == 0) note_gone(incarnation, process);
}

void IncarnationTable::note_gone(Incarnation incarnation, Process& process) {
  rows_of_gone_.add(process.user, std::exchange(process.row, RecordTable::kNoRow));
  Ring<Incarnation>& gone = gone_[process.user];
  gone.push(incarnation);
  if (gone.size() <= most_gone_) return;
  const auto oldest = processes_.find(gone.pop());
  if (oldest != processes_.end() && oldest->second.groups == 0) processes_.erase(oldest);
}

void IncarnationTable::give_up_inherited() {
  std::vector<Inherited> absent = std::exchange(inherited_, {});
  std::erase_if(absent, [](const Inherited& each) { return each.row == RecordTable::kNoRow; });
  std::ranges::sort(absent, {}, &Inherited::place_by_age);
  for (const Inherited& each : absent) {
    const auto [entry, is_new] =
        processes_.try_emplace(each.incarnation, Process{.user = each.user, .row = each.row});
    is_new ? note_gone(each.incarnation, entry->second) : table_.erase(each.row);
  }
}

Whereabouts IncarnationTable::look_for(Incarnation incarnation) const {
  const auto found = processes_.find(incarnation);
  if (found == processes_.end()) return {Whereabouts::Kind::kUnknown};
  if (found->second.groups > 0) return {};
  return {Whereabouts::Kind::kGone, found->second.user};
}

std::optional<std::pair<OwnerKey, UserId>> IncarnationTable::earlier_owner_of(
    Incarnation incarnation) const {
  const auto end = std::ranges::upper_bound(inherited_, incarnation, {}, &Inherited::incarnation);
  if (end == inherited_.begin() || std::prev(end)->incarnation != incarnation) return std::nullopt;
  const Inherited& last = *std::prev(end);
  if (last.check != mix(incarnation, last.owner)) return std::nullopt;
  return std::pair(last.owner, last.user);
}

}  // namespace weft::clients
