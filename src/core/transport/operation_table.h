#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "core/transport/early_opens.h"
#include "core/transport/outcomes.h"
#include "core/transport/request.h"
#include "core/transport/stream_table.h"

namespace weft {

// What one lane knows of each operation: that it is awaited, queued, under way or ended.
//
// The work for a packet or a timer must not grow with the operations that wait. So only the first
// few of each queue are under way. The rest are mere requests, which send nothing and have no
// slices.
class OperationTable {
 public:
  OperationTable();
  ~OperationTable();

  EarlyOpens early_opens;
  Outcomes outcomes;
  StreamTable streams;  // Of those under way.

  // Those under way. Each look-up gives null if there is none.
  Operation* find(const OperationId& id) const;
  Operation* first_in_queue(const OperationId& id) const;
  Operation* next_in_queue(const OperationId& id) const;  // `id` need not be here.
  Operation* first_of(GroupId group) const;
  std::vector<Operation*> all_of(GroupId group) const;
  const auto& by_id() const { return under_way_; }
  Operation& add(std::unique_ptr<Operation> operation);
  void erase(const OperationId& id);

  // Those that are too far back in their queues.
  bool must_queue(const Request& request) const;
  void enqueue(Request request);
  bool is_queued(const OperationId& id) const { return queued_.contains(id); }
  bool has_queued() const { return !queued_.empty(); }
  std::optional<Request> dequeue(const OperationId& in_queue);  // The next, if its turn has come.
  bool drop_queued(const OperationId& id) { return queued_.erase(id) > 0; }
  std::vector<OperationId> drop_queued_of(GroupId group);
  template <typename Visitor>
  void for_each_queued_behind(const OperationId& id, Visitor visit) {
    for (auto each = queued_.lower_bound(id);
         each != queued_.end() && are_in_one_queue(each->first, id); ++each) {
      visit(each->second);
    }
  }

  // The operator, for a group that has no operation here and has not failed with one.
  UserId user_of(GroupId group) const;

 private:
  std::map<OperationId, std::unique_ptr<Operation>> under_way_;
  std::map<OperationId, Request> queued_;
};

}  // namespace weft
