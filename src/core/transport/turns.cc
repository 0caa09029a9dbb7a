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
  const auto [entry, is_new] = groups_.try_emplace(class_of(request));
  if (is_new) entry->second = insert({.group = entry->first});
  const Classes::iterator found = entry->second;
  set_weight(*found, request.weight);
  found->line.add(operation, request.id, only_peer(request));
  class_of_[&operation] = found;
  wake(found);
}

// At the head of the line.
Turns::Classes::iterator Turns::insert(Class made) {
  made.number = -++numbers_;
  const auto inserted = classes_.insert(classes_.end(), std::move(made));
  wake(inserted);
  return inserted;
}

void Turns::erase(Classes::iterator gone) {
  awake_.erase({gone->due, gone->number});
  aside_.erase({gone->due, gone->number});
  classes_.erase(gone);
}

void Turns::wake(Classes::iterator woken) {
  awake_.try_emplace({woken->due, woken->number}, woken);
  aside_.erase({woken->due, woken->number});
}

void Turns::note_refusal(Classes::iterator group) {
  const InOrder::key_type order{group->due, group->number};
  if (group->line.is_idle()) {
    awake_.erase(order);
  } else if (Crowd::stands_aside(classes_.size(), refusals_++)) {
    aside_.insert(awake_.extract(order));
  }
}

Turns::Classes::iterator Turns::class_of_tenant(UserId tenant) {
  const auto [entry, is_new] = tenants_.try_emplace(tenant);
  if (is_new) {
    entry->second = insert({.tenant = tenant, .groups = std::make_unique<Turns>()});
  }
  return entry->second;
}

void Turns::wake(const Operation& operation) {
  const auto found = class_of_.find(&operation);
  if (found == class_of_.end()) return;
  if (found->second->groups != nullptr) return found->second->groups->wake(operation);
  found->second->line.wake(operation);
  wake(found->second);
  first_.wake(operation);
}

void Turns::remove(const Operation& operation) {
  const auto entry = class_of_.extract(&operation);
  if (entry.empty()) return;
  const Classes::iterator found = entry.mapped();
  if (found->groups != nullptr) return found->groups->remove(operation);
  found->line.remove(operation);
  first_.remove(operation);
  if (!found->line.empty()) return wake(found);
  set_weight(*found, 0);
  groups_.erase(found->group);
  erase(found);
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
  among.first_.add(operation, request.id, only_peer(request));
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
  was_out_of_turn_ = false;
  virtual_time_ = std::max(virtual_time_, sender->due);
  const auto owed =
      static_cast<uint64_t>(std::exchange(sender->acks_owed, 0) * kTenantsTimePerPacket);
  sender->due_at_best = virtual_time_ + packets * kTenantsTimePerPacket + owed;
  put_off(sender, packets * time_per_packet(*sender) + owed);
}

// The debt is bounded, or a tenant's own data could be starved by what its peers send.
void Turns::charge_for_ack(UserId tenant, double packets) {
  constexpr double kMostOwed = 8;
  const auto found = tenants_.find(tenant);
  if (found == tenants_.end()) return;
  found->second->acks_owed = std::min(found->second->acks_owed + packets, kMostOwed);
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
  wake(sender);
  auto entry = awake_.extract({sender->due, sender->number});
  sender->due = std::max(virtual_time_, sender->due) + time;
  sender->number = ++numbers_;
  entry.key() = {sender->due, sender->number};
  awake_.insert(std::move(entry));
  if (!aside_.empty()) wake(aside_.begin()->second);
}

}  // namespace weft
