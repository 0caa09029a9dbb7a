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
  static constexpr pid_t kAnyProcess = 0;  // The records of 0.4.0 name none.
  static constexpr pid_t kUnseen = -1;     // All that the daemon cannot see count as one.

  struct Holder {
    UserId share = kOperator;
    pid_t process = kAnyProcess;

    auto operator<=>(const Holder&) const = default;
  };

  // A process's number means nothing after another `boot` of the machine.
  ReservedPlaces(RecordTable& table, const std::function<bool(pid_t)>& has_ended, uint64_t boot = 0)
      : table_(table), boot_(boot) {
    for (const auto& [row, record] : table.read<Record>()) {
      const Holder& holder = record.holder;
      if (holder.process != kAnyProcess && record.boot != boot) {
        table.erase(row);
        continue;
      }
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
      if (own.taken < own.reserved && holder.process > 0 && has_ended(holder.process)) {
        vacant_[holder.share] -= own.reserved - own.taken;
        own.reserved = 0;
        trim(own);
      }
      next = own.rows.empty() ? holders_.erase(next) : std::next(next);
    }
  }

  void note_arrival(const Holder& holder) {
    if (const Holder anybody{holder.share}; !is_vacant(holder) && is_vacant(anybody)) {
      release_one(anybody);
    }
    Places& own = holders_[holder];
    if (own.taken++ < own.reserved) {
      --vacant_[holder.share];
    } else {
      own.rows.push_back(table_.add(Record{holder, boot_}));
    }
  }

  // A reserved place stays so, since its process may have been dropped and be coming back.
  void note_departure(const Holder& holder) {
    Places& own = holders_[holder];
    if (--own.taken < own.reserved) ++vacant_[holder.share];
    trim(own);
    if (own.rows.empty()) holders_.erase(holder);
  }

  // For a client that will not come back. An unseen one may have had another process's place.
  void note_goodbye(const Holder& holder) {
    note_departure(holder);
    if (holder.process != kUnseen && is_vacant(holder)) release_one(holder);
  }

  void stop_reserving() {
    vacant_.clear();
    for (auto& [holder, own] : holders_) {
      own.reserved = 0;
      trim(own);
    }
    std::erase_if(holders_, [](const auto& each) { return each.second.rows.empty(); });
  }

  bool awaits(const Holder& holder) const { return is_vacant(holder) || is_vacant({holder.share}); }

  // Of all that are reserved.
  size_t vacant_of(UserId share) const { return vacant_.contains(share) ? vacant_.at(share) : 0; }
  size_t vacant() const {
    size_t all = 0;
    for (const auto& [share, count] : vacant_) all += count;
    return all;
  }

 private:
  struct Record {
    static constexpr RecordTable::Kind kKind = RecordTable::Kind::kClient;
    Holder holder;
    uint64_t boot = 0;
  };

  struct Places {
    size_t taken = 0;
    size_t reserved = 0;
    std::vector<RecordTable::Row> rows;
  };

  bool is_vacant(const Holder& holder) const {
    const auto found = holders_.find(holder);
    return found != holders_.end() && found->second.taken < found->second.reserved;
  }

  void release_one(const Holder& holder) {
    Places& own = holders_[holder];
    --own.reserved;
    --vacant_[holder.share];
    trim(own);
    if (own.rows.empty()) holders_.erase(holder);
  }

  void trim(Places& own) {
    for (; own.rows.size() > std::max(own.taken, own.reserved); own.rows.pop_back()) {
      table_.erase(own.rows.back());
    }
  }

  RecordTable& table_;
  uint64_t boot_;
  std::map<Holder, Places> holders_;
  std::map<UserId, size_t> vacant_;
};

}  // namespace weft::clients
