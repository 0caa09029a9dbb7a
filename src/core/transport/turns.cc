#include "core/transport/turns.h"

#include <algorithm>
#include <iterator>
#include <utility>

namespace weft {
namespace {

// At weight 1. Large enough for every weight to divide it with little rounding.
constexpr uint64_t kVirtualTimePerPacket = 1 << 16;
constexpr uint64_t kTenantsTimePerPacket = kVirtualTimePerPacket / kDefaultWeight;  // At least.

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

void Turns::add(Operation& operation, const Request& request) {
  if (request.user == kOperator) return add_to_group(operation, request);
  const Classes::iterator tenant = class_of_tenant(request.user);
  tenant->groups->add_to_group(operation, request);
  class_of_[&operation] = tenant;
}

void Turns::add_to_group(Operation& operation, const Request& request) {
  auto found = std::ranges::find_if(classes_, [group = class_of(request)](const Class& each) {
    return each.groups == nullptr && each.group == group;
  });
  if (found == classes_.end()) {
    found = classes_.insert(classes_.begin(), {.group = class_of(request)});
  }
  set_weight(*found, request.weight);
  found->line.add(operation, only_peer(request));
  class_of_[&operation] = found;
}

Turns::Classes::iterator Turns::class_of_tenant(UserId tenant) {
  const auto [entry, is_new] = tenants_.try_emplace(tenant);
  if (is_new) {
    entry->second =
        classes_.insert(classes_.begin(), {.tenant = tenant, .groups = std::make_unique<Turns>()});
  }
  return entry->second;
}

void Turns::wake(const Operation& operation) {
  const auto found = class_of_.find(&operation);
  if (found == class_of_.end()) return;
  if (found->second->groups != nullptr) return found->second->groups->wake(operation);
  found->second->line.wake(operation);
  first_.wake(operation);
}

void Turns::remove(const Operation& operation) {
  const auto entry = class_of_.extract(&operation);
  if (entry.empty()) return;
  const Classes::iterator found = entry.mapped();
  if (found->groups != nullptr) return found->groups->remove(operation);
  found->line.remove(operation);
  first_.remove(operation);
  if (!found->line.empty()) return;
  set_weight(*found, 0);
  classes_.erase(found);
}

void Turns::set_weight(Class& changed, Weight weight) {
  total_weight_ += weight - std::exchange(changed.weight, weight);
}

uint64_t Turns::time_per_packet(const Class& sender) {
  if (sender.groups == nullptr) return kVirtualTimePerPacket / sender.weight;
  const Weight own = sender.groups->total_weight_;
  return kVirtualTimePerPacket / (own == 0 ? kDefaultWeight : std::min(own, kDefaultWeight));
}

void Turns::put_first(Operation& operation, const Request& request) {
  const auto found = class_of_.find(&operation);
  if (found == class_of_.end()) return;
  Turns& among = found->second->groups != nullptr ? *found->second->groups : *this;
  among.first_.add(operation, only_peer(request));
}

bool Turns::offer_to_control(Classes::iterator tenant, const SendControl& send_control) {
  const std::optional<double> packets = send_control(tenant->tenant);
  if (!packets) return false;
  tenant->control_sent += *packets;
  charge_share(tenant, *packets);
  return true;
}

// A class that has been waiting goes first, but has saved up nothing meanwhile.
void Turns::charge(Classes::iterator sender, int packets) {
  virtual_time_ = std::max(virtual_time_, sender->due);
  sender->due_at_best = virtual_time_ + packets * kTenantsTimePerPacket;
  put_off(sender, packets * time_per_packet(*sender));
}

// It may be one packet ahead.
bool Turns::has_share_left(const Class& tenant) const {
  return tenant.due_at_best <= virtual_time_ + kTenantsTimePerPacket;
}

// This does not advance the virtual time, or a tenant that is ahead could keep itself in share.
void Turns::charge_share(Classes::iterator tenant, double packets) {
  const auto time = static_cast<uint64_t>(packets * kTenantsTimePerPacket);
  tenant->due_at_best = std::max(virtual_time_, tenant->due_at_best) + time;
  put_off(tenant, time);
}

void Turns::put_off(Classes::iterator sender, uint64_t time) {
  sender->due = std::max(virtual_time_, sender->due) + time;
  auto place = classes_.end();
  while (std::prev(place) != sender && std::prev(place)->due > sender->due) --place;
  classes_.splice(place, classes_, sender);
}

}  // namespace weft
