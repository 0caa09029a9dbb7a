#include "core/transport/early_opens.h"

namespace weft {

void EarlyOpens::keep(const OperationId& id, uint16_t ordinal, const Packet& packet) {
  const auto [entry, is_new] = entries_.try_emplace({id, packet.source.index(), ordinal});
  entry->second.packet = packet.with_own_payload();
  if (!is_new) return;
  entry->second.arrival = ++arrivals_;
  by_arrival_[arrivals_] = entry->first;
  if (entries_.size() <= kMost) return;
  entries_.erase(by_arrival_.begin()->second);
  by_arrival_.erase(by_arrival_.begin());
}

std::vector<Packet> EarlyOpens::take(const OperationId& id) {
  std::vector<Packet> packets;
  auto entry = entries_.lower_bound({id});
  for (; entry != entries_.end() && entry->first.id == id; entry = entries_.erase(entry)) {
    packets.push_back(std::move(entry->second.packet));
    by_arrival_.erase(entry->second.arrival);
  }
  return packets;
}

void EarlyOpens::note_query(const OperationId& id) {
  if (!asked_after_.insert(id).second) return;
  queries_.push(id);
  if (queries_.size() > kMost) asked_after_.erase(queries_.pop());
}

std::vector<Sequence> EarlyOpens::queried_operations(GroupId group) const {
  std::vector<Sequence> sequences;
  auto id = asked_after_.lower_bound({group, 0});
  for (; id != asked_after_.end() && id->group == group; ++id) sequences.push_back(id->sequence);
  return sequences;
}

bool EarlyOpens::is_awaited(const OperationId& id) const {
  const auto entry = entries_.lower_bound({id});
  return (entry != entries_.end() && entry->first.id == id) || asked_after_.contains(id);
}

std::optional<HostId> EarlyOpens::caller_of(GroupId group) const {
  const auto entry = entries_.lower_bound({{group, 0}});
  if (entry == entries_.end() || entry->first.id.group != group) return std::nullopt;
  return entry->first.host;
}

std::vector<Sequence> EarlyOpens::awaited_operations(GroupId group) const {
  std::vector<Sequence> sequences;
  auto entry = entries_.lower_bound({{group, 0}});
  for (; entry != entries_.end() && entry->first.id.group == group; ++entry) {
    sequences.push_back(entry->first.id.sequence);
  }
  return sequences;
}

}  // namespace weft
