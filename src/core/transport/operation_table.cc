#include "core/transport/operation_table.h"

#include <iterator>

#include "core/transport/operation.h"

namespace weft {
namespace {

constexpr int kMostUnderWay = 16;  // In one queue.

}  // namespace

OperationTable::OperationTable() = default;
OperationTable::~OperationTable() = default;

Operation* OperationTable::find(const OperationId& id) const {
  const auto found = under_way_.find(id);
  return found != under_way_.end() ? found->second.get() : nullptr;
}

Operation* OperationTable::first_in_queue(const OperationId& id) const {
  const auto first = under_way_.lower_bound(start_of_queue(id));
  const bool exists = first != under_way_.end() && are_in_one_queue(id, first->first);
  return exists ? first->second.get() : nullptr;
}

Operation* OperationTable::next_in_queue(const OperationId& id) const {
  const auto next = under_way_.upper_bound(id);
  const bool exists = next != under_way_.end() && are_in_one_queue(id, next->first);
  return exists ? next->second.get() : nullptr;
}

Operation* OperationTable::first_of(GroupId group) const {
  const auto first = under_way_.lower_bound({group, 0});
  return first != under_way_.end() && first->first.group == group ? first->second.get() : nullptr;
}

std::vector<Operation*> OperationTable::all_of(GroupId group) const {
  std::vector<Operation*> found;
  for (auto next = under_way_.lower_bound({group, 0});
       next != under_way_.end() && next->first.group == group; ++next) {
    found.push_back(next->second.get());
  }
  return found;
}

Operation& OperationTable::add(std::unique_ptr<Operation> operation) {
  const OperationId id = operation->request().id;
  return *(under_way_[id] = std::move(operation));
}

void OperationTable::erase(const OperationId& id) {
  under_way_.erase(id);
}

// Every rank starts a queue's operations in order, so none needs a later one in order to end.
bool OperationTable::must_queue(const Request& request) const {
  if (request.is_on_side_lane || request.is_file()) return false;
  const OperationId start = start_of_queue(request.id);
  return queued_.lower_bound(start) != queued_.lower_bound(request.id) ||
         std::distance(under_way_.lower_bound(start), under_way_.lower_bound(request.id)) >=
             kMostUnderWay;
}

void OperationTable::enqueue(Request request) {
  const OperationId id = request.id;
  queued_.emplace(id, std::move(request));
}

std::optional<Request> OperationTable::dequeue(const OperationId& in_queue) {
  const auto next = queued_.lower_bound(start_of_queue(in_queue));
  if (next == queued_.end() || !are_in_one_queue(next->first, in_queue) ||
      must_queue(next->second)) {
    return std::nullopt;
  }
  return std::move(queued_.extract(next).mapped());
}

std::vector<OperationId> OperationTable::drop_queued_of(GroupId group) {
  std::vector<OperationId> dropped;
  for (auto next = queued_.lower_bound({group, 0});
       next != queued_.end() && next->first.group == group; next = queued_.erase(next)) {
    dropped.push_back(next->first);
  }
  return dropped;
}

UserId OperationTable::user_of(GroupId group) const {
  const Operation* first = first_of(group);
  return first != nullptr ? first->request().user : outcomes.user_of_failed(group);
}

}  // namespace weft
