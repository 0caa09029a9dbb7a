#pragma once

#include <algorithm>
#include <map>
#include <set>
#include <span>
#include <vector>

#include "core/base/record_table.h"
#include "core/base/time.h"
#include "core/topology/link_state.h"

namespace weft {

// Keeps the list of blackholed links across a daemon's restart. If all daemons restart at once, the
// verdicts take seconds to be made again. A small collective that began meanwhile would join hosts
// that have no path, and cannot change its plan later.
//
// The links may have healed since, so they count only for such plans, and only for a while.
class DeadLinkLog {
 public:
  DeadLinkLog(RecordTable& table, Instant now);

  // The last daemon's dead links, but for those of which `known` says anything.
  std::vector<LinkState> recall(std::span<const LinkState> known) const;
  bool recalls_any() const { return !recalled_.empty(); }

  void note_change(Instant now);
  Instant deadline() const { return std::min(save_at_, forget_at_); }
  void expire(std::span<const LinkState> known, Instant now);

 private:
  struct Record {
    static constexpr auto kKind = RecordTable::Kind::kDeadLink;
    Link link;
  };

  RecordTable& table_;
  std::map<Link, RecordTable::Row> rows_;
  std::set<Link> recalled_;
  Instant save_at_ = kNever;
  Instant forget_at_;
};

}  // namespace weft
