#pragma once

#include <map>
#include <optional>
#include <vector>

#include "core/base/random.h"
#include "core/base/record_table.h"
#include "core/base/ring.h"
#include "core/transport/request.h"
#include "daemon/clients/gone_rows.h"

namespace weft::clients {

// Stands for a client, under any daemon. Clients that cannot be told apart share one.
using OwnerKey = uint64_t;

struct Whereabouts {
  enum class Kind { kHereOrLate, kGone, kUnknown } kind = Kind::kHereOrLate;
  UserId user = kOperator;
};

// Finds ranks that went before they joined a group, also under an earlier daemon.
//
// A rank keeps its incarnation in subsets and successors, and joins those only while it is in their
// parent. A ticket has a group of its own until it is used. So an incarnation that is in no group
// any more will never join another.
class IncarnationTable {
 public:
  // It remembers `most_gone` for each user, and as many in all for the next daemon.
  IncarnationTable(RecordTable& table, size_t most_gone);

  // Unless the membership `is_on_record`, the next daemon will not wait for it to come back.
  void note_join(Incarnation incarnation, UserId user, OwnerKey owner, bool is_on_record);
  void note_departure(Incarnation incarnation);

  // For when each rank of an earlier daemon has come back, or is known to have gone.
  void give_up_inherited();

  Whereabouts look_for(Incarnation incarnation) const;

  // Until give_up_inherited(), for one that an earlier daemon knew.
  std::optional<std::pair<OwnerKey, UserId>> earlier_owner_of(Incarnation incarnation) const;

 private:
  // It has been in a group on this host.
  struct Record {
    static constexpr RecordTable::Kind kKind = RecordTable::Kind::kIncarnation;
    Incarnation incarnation = 0;
    UserId user = kOperator;
    OwnerKey owner = 0;
    uint64_t check = mix(incarnation, owner);  // A shorter record has any bytes in these two.
  };
  struct Process {
    int groups = 0;
    UserId user = kOperator;
    RecordTable::Row row = RecordTable::kNoRow;  // While it is in a group.
  };
  struct Inherited : Record {
    RecordTable::Row row = RecordTable::kNoRow;  // Until it comes back.
    size_t place_by_age = 0;
  };

  RecordTable::Row row_for(const Record& record);
  void note_gone(Incarnation incarnation, Process& process);

  RecordTable& table_;
  size_t most_gone_;
  std::map<Incarnation, Process> processes_;
  std::map<UserId, Ring<Incarnation>> gone_;
  GoneRows rows_of_gone_{table_, most_gone_};
  std::vector<Inherited> inherited_;  // Sorted. A map of a million would delay the start.
};

}  // namespace weft::clients
