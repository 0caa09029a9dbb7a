#pragma once

#include <sys/types.h>

#include <compare>
#include <functional>
#include <map>
#include <vector>

#include "core/base/record_table.h"
#include "core/base/users.h"

namespace weft::clients {

// A share of the daemon's clients depends on who came first, and after a restart they come in
// another order. So each client has a record, and the next daemon reserves its place for a while,
// for the process that had it.
class ReservedPlaces {
 public:
  struct Holder {
    static constexpr RecordTable::Kind kKind = RecordTable::Kind::kClient;
    UserId share = kOperator;
    pid_t process = 0;  // All that the daemon cannot see count as one.

    auto operator<=>(const Holder&) const = default;
  };

  ReservedPlaces(RecordTable& table, const std::function<bool(pid_t)>& has_ended) : table_(table) {
    for (const auto& [row, holder] : table.read<Holder>()) {
      holders_[holder].rows.push_back(row);
      ++holders_[holder].reserved;
      ++vacant_[holder.share];
    }
    release_ended(has_ended);
  }

  // No place stays vacant for a process that has ended.
  void release_ended(const std::function<bool(pid_t)>& has_ended) {
    for (auto next = holders_.begin(); next != holders_.end();) {
      auto& [holder, own] = *next;
      if (own.taken < own.reserved && holder.process != 0 && has_ended(holder.process)) {
        vacant_[holder.share] -= own.reserved - own.taken;
        own.reserved = 0;
        trim(own);
      }
      next = own.rows.empty() ? holders_.erase(next) : std::next(next);
    }
  }

  void note_arrival(const Holder& holder) {
    Places& own = holders_[holder];
    if (own.taken++ < own.reserved) {
      --vacant_[holder.share];
    } else {
      own.rows.push_back(table_.add(holder));
    }
  }

  // A reserved place stays so, since its process may have been dropped and be coming back.
  void note_departure(const Holder& holder) {
    Places& own = holders_[holder];
    if (--own.taken < own.reserved) ++vacant_[holder.share];
    trim(own);
    if (own.rows.empty()) holders_.erase(holder);
  }

  void stop_reserving() {
    vacant_.clear();
    for (auto& [holder, own] : holders_) {
      own.reserved = 0;
      trim(own);
    }
    std::erase_if(holders_, [](const auto& each) { return each.second.rows.empty(); });
  }

  bool awaits(const Holder& holder) const {
    const auto found = holders_.find(holder);
    return found != holders_.end() && found->second.taken < found->second.reserved;
  }

  // Of all that are reserved.
  size_t vacant_of(UserId share) const { return vacant_.contains(share) ? vacant_.at(share) : 0; }
  size_t vacant() const {
    size_t all = 0;
    for (const auto& [share, count] : vacant_) all += count;
    return all;
  }

 private:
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
  std::map<Holder, Places> holders_;
  std::map<UserId, size_t> vacant_;
};

}  // namespace weft::clients
