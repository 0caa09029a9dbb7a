#include "core/transport/turns.h"

#include <algorithm>
#include <utility>

namespace weft {
namespace {

std::optional<GroupId> class_of(const Request& request) {
  return request.is_file() ? std::nullopt : std::optional(request.id.group);
}

}  // namespace

std::vector<Turns::Class>::iterator Turns::find(const Request& request) {
  return std::ranges::find(classes_, class_of(request), &Class::group);
}

void Turns::add(Operation& operation, const Request& request) {
  auto found = find(request);
  if (found == classes_.end()) found = classes_.insert(found, {.group = class_of(request)});
  found->weight = request.weight;
  found->operations.push_back(&operation);
  find_lightest();
}

void Turns::remove(const Operation& operation, const Request& request) {
  const auto found = find(request);
  if (found == classes_.end()) return;
  std::erase(found->operations, &operation);
  if (!found->operations.empty()) return;

  // The turn passes to the class after the one removed, as it would have anyway.
  const auto index = static_cast<size_t>(found - classes_.begin());
  classes_.erase(found);
  if (index == current_) deficit_ = 0;
  if (index <= current_ && !classes_.empty()) {
    current_ = (current_ + classes_.size() - 1) % classes_.size();
  }
  find_lightest();
}

void Turns::charge(size_t index, bool starts_turn) {
  Class& sender = classes_[index];
  if (starts_turn) deficit_ = sender.weight + std::exchange(sender.carried, 0);
  current_ = index;
  deficit_ -= lightest_;
  if (deficit_ < lightest_) sender.carried = std::exchange(deficit_, 0);
}

void Turns::find_lightest() {
  if (!classes_.empty()) lightest_ = std::ranges::min_element(classes_, {}, &Class::weight)->weight;
}

}  // namespace weft
