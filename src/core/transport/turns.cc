#include "core/transport/turns.h"

#include <algorithm>
#include <iterator>
#include <utility>

namespace weft {
namespace {

// At weight 1. Large enough for every weight to divide it with little rounding.
constexpr uint64_t kVirtualTimePerPacket = 1 << 16;

std::optional<GroupId> class_of(const Request& request) {
  return request.is_file() ? std::nullopt : std::optional(request.id.group);
}

std::optional<HostId> only_peer(const Request& request) {
  std::optional<HostId> peer;
  for (const Stream& stream : request.schedule.outgoing) {
    if (stream.ranges.empty()) continue;
    if (peer && *peer != stream.peer) return std::nullopt;
    peer = stream.peer;
  }
  return peer;
}

}  // namespace

Turns::Classes::iterator Turns::find(const Request& request) {
  return std::ranges::find(classes_, class_of(request), &Class::group);
}

void Turns::add(Operation& operation, const Request& request) {
  auto found = find(request);
  if (found == classes_.end()) {
    found = classes_.insert(classes_.begin(), {.group = class_of(request), .user = request.user});
  }
  set_weight(*found, request.weight);
  found->line.add(operation, only_peer(request));
  class_of_[&operation] = found;
}

void Turns::wake(const Operation& operation) {
  const auto found = class_of_.find(&operation);
  if (found == class_of_.end()) return;
  found->second->line.wake(operation);
  first_.wake(operation);
}

void Turns::remove(const Operation& operation) {
  const auto entry = class_of_.extract(&operation);
  if (entry.empty()) return;
  const Classes::iterator found = entry.mapped();
  found->line.remove(operation);
  first_.remove(operation);
  if (!found->line.empty()) return;
  set_weight(*found, 0);
  classes_.erase(found);
}

void Turns::set_weight(Class& changed, Weight weight) {
  const Weight before = std::exchange(changed.weight, weight);
  if (changed.user == kOperator) return;
  if ((tenant_weights_[changed.user] += weight - before) == 0) tenant_weights_.erase(changed.user);
}

// Or else a tenant could take the whole link, by forming many groups or heavy ones.
uint64_t Turns::time_per_packet(const Class& sender) const {
  const uint64_t time = kVirtualTimePerPacket / sender.weight;
  if (sender.user == kOperator) return time;
  return time * std::max(tenant_weights_.at(sender.user), kDefaultWeight) / kDefaultWeight;
}

void Turns::put_first(Operation& operation, const Request& request) {
  if (class_of_.contains(&operation)) first_.add(operation, only_peer(request));
}

// A class that has been waiting goes first, but has saved up nothing meanwhile.
void Turns::charge(Classes::iterator sender) {
  virtual_time_ = std::max(virtual_time_, sender->due);
  sender->due = virtual_time_ + time_per_packet(*sender);
  auto place = classes_.end();
  while (std::prev(place) != sender && std::prev(place)->due > sender->due) --place;
  classes_.splice(place, classes_, sender);
}

}  // namespace weft
