#pragma once

#include <map>
#include <vector>

#include "core/base/record_table.h"
#include "core/base/users.h"

namespace weft::clients {

// A share of the daemon's clients depends on who came first, and after a restart they come in
// another order. So each client has a record, and the next daemon reserves its place for a while.
class ReservedPlaces {
 public:
  explicit ReservedPlaces(RecordTable& table) : table_(table) {
    for (const auto& [row, record] : table.read<Record>()) {
      shares_[record.share].rows.push_back(row);
      ++shares_[record.share].reserved;
      ++vacant_;
    }
  }

  void note_arrival(UserId share) {
    Places& own = shares_[share];
    if (own.taken++ < own.reserved) {
      --vacant_;
    } else {
      own.rows.push_back(table_.add(Record{share}));
    }
  }

  void note_departure(UserId share) {
    Places& own = shares_[share];
    if (--own.taken < own.reserved) ++vacant_;
    trim(own);
  }

  void stop_reserving() {
    vacant_ = 0;
    for (auto& [share, own] : shares_) {
      own.reserved = 0;
      trim(own);
    }
  }

  size_t reserved_for(UserId share) const {
    return shares_.contains(share) ? shares_.at(share).reserved : 0;
  }
  size_t vacant() const { return vacant_; }  // Of all that are reserved.

 private:
  struct Record {
    static constexpr RecordTable::Kind kKind = RecordTable::Kind::kClient;
    UserId share = kOperator;
  };

  struct Places {
    size_t taken = 0;
    size_t reserved = 0;
    std::vector<RecordTable::Row> rows;
  };

  void trim(Places& own) {
    for (; own.rows.size() > std::max(own.taken, own.reserved); own.rows.pop_back()) {
      table_.erase(own.rows.back());
    }
  }

  RecordTable& table_;
  std::map<UserId, Places> shares_;
  size_t vacant_ = 0;
};

}  // namespace weft::clients
