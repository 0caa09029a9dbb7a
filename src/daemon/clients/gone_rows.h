#pragma once

#include <algorithm>
#include <map>

#include "core/base/record_table.h"
#include "core/base/ring.h"
#include "core/base/users.h"

namespace weft::clients {

// The rows that tell the next daemon of departures. Beyond a limit, the user who has the most loses
// its oldest, so none is left with less than an equal share.
class GoneRows {
 public:
  GoneRows(RecordTable& table, size_t most) : table_(table), most_(most) {}

  void add(UserId user, RecordTable::Row row) {
    rows_[user].push(row);
    if (++count_ <= most_) return;
    const auto greatest =
        std::ranges::max_element(rows_, {}, [](const auto& each) { return each.second.size(); });
    table_.erase(greatest->second.pop());
    --count_;
    if (greatest->second.size() == 0) rows_.erase(greatest);
  }

 private:
  RecordTable& table_;
  size_t most_;
  size_t count_ = 0;
  std::map<UserId, Ring<RecordTable::Row>> rows_;
};

}  // namespace weft::clients
