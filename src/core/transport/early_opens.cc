#include "core/transport/early_opens.h"

#include <algorithm>

namespace weft {

void EarlyOpens::keep(const OperationId& id, uint16_t ordinal, const Packet& packet, Instant now) {
  Kept& kept = opens_[{id, packet.source.index(), ordinal}];
  kept = {packet.with_own_payload(), std::min(kept.first_came, now)};
  if (opens_.size() > kMost) opens_.take(opens_.oldest());
}

std::vector<Packet> EarlyOpens::take(const OperationId& id) {
  std::vector<Packet> packets;
  auto entry = opens_.by_key().lower_bound({id});
  while (entry != opens_.by_key().end() && entry->first.id == id) {
    packets.push_back(opens_.take(entry++->first)->packet);
  }
  return packets;
}

Instant EarlyOpens::awaited_since(const OperationId& id) const {
  Instant since = kNever;
  auto entry = opens_.by_key().lower_bound({id});
  for (; entry != opens_.by_key().end() && entry->first.id == id; ++entry) {
    since = std::min(since, entry->second->second.first_came);
  }
  return since;
}

void EarlyOpens::note_query(const OperationId& id, std::optional<HostId> asker) {
  asked_after_.renew(id) = asker;
  if (asked_after_.size() > kMostQueries) asked_after_.take(asked_after_.oldest());
}

std::optional<HostId> EarlyOpens::last_asker_of(const OperationId& id) const {
  const auto entry = asked_after_.by_key().find(id);
  return entry != asked_after_.by_key().end() ? entry->second->second : std::nullopt;
}

void EarlyOpens::note_successes(GroupId group, Sequence first, Sequence last) {
  const auto erase_from = [&]<typename Key, typename Value>(LruMap<Key, Value>& records) {
    auto entry = records.by_key().lower_bound(Key{OperationId{group, first}});
    const Key end{OperationId{group, last + 1}};
    while (entry != records.by_key().end() && entry->first < end) records.take(entry++->first);
  };
  erase_from(opens_);
  erase_from(asked_after_);
}

std::vector<Sequence> EarlyOpens::queried_operations(GroupId group) const {
  std::vector<Sequence> sequences;
  auto entry = asked_after_.by_key().lower_bound({group, 0});
  for (; entry != asked_after_.by_key().end() && entry->first.group == group; ++entry) {
    sequences.push_back(entry->first.sequence);
  }
  return sequences;
}

bool EarlyOpens::is_awaited(const OperationId& id) const {
  const auto entry = opens_.by_key().lower_bound({id});
  return (entry != opens_.by_key().end() && entry->first.id == id) || was_queried(id);
}

std::optional<HostId> EarlyOpens::caller_of(GroupId group) const {
  const auto entry = opens_.by_key().lower_bound({{group, 0}});
  if (entry == opens_.by_key().end() || entry->first.id.group != group) return std::nullopt;
  return entry->first.host;
}

std::vector<Sequence> EarlyOpens::awaited_operations(GroupId group) const {
  std::vector<Sequence> sequences;
  auto entry = opens_.by_key().lower_bound({{group, 0}});
  for (; entry != opens_.by_key().end() && entry->first.id.group == group; ++entry) {
    sequences.push_back(entry->first.id.sequence);
  }
  return sequences;
}

}  // namespace weft
