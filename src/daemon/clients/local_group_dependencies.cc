// A rank is not late for a call that it has started, and that waits in its client for the buffer or
// the room of another call. The progress of that one counts for it, here and on the other hosts.

#include "daemon/clients/local_group.h"

namespace weft::clients {

// Or from the first of its queue, if that is an earlier one.
std::vector<int> LocalGroup::ranks_missing_from(Sequence sequence) const {
  const auto first = operations_.lower_bound(start_of_queue({id_, sequence}).sequence);
  if (first != operations_.end() && first->first <= sequence) {
    return first->second.operation->missing_ranks();
  }
  const std::span<const int> here = roster_->ranks_of(roster_->member_at(daemon_.self));
  if (sequence < kFirstSendSequence) return {here.begin(), here.end()};
  std::vector<int> ends{sending_rank(sequence), receiving_rank(sequence)};
  std::erase_if(ends, [this](int rank) {
    return rank >= roster_->ranks() || roster_->host_of(rank) != daemon_.self;
  });
  return ends;
}

// Nothing if any rank is simply late. Of several, the one that advanced last: the others have
// timeouts of their own.
std::optional<LocalGroup::Awaited> LocalGroup::direct_dependency_of(Sequence sequence) const {
  std::optional<Awaited> latest;
  for (const int rank : ranks_missing_from(sequence)) {
    const std::optional<Sequence> queue = dependencies_.awaited_by(rank, sequence);
    if (!queue) return std::nullopt;
    const auto first = operations_.lower_bound(*queue);
    if (first == operations_.end() || queue_of(first->first) != queue_of(*queue)) {
      return std::nullopt;
    }
    const Instant advanced_at = daemon_.host.last_progress_of({id_, first->first})
                                    .value_or(first->second.operation->last_progress().at);
    if (!latest || advanced_at > latest->advanced_at) latest = {first->first, advanced_at};
  }
  return latest;
}

// The ranks of this host may wait for one another in a chain, or in a circle. Progress comes down a
// longer chain too, by way of expire().
std::optional<LocalGroup::Awaited> LocalGroup::dependency_of(Sequence sequence) const {
  constexpr int kMostLinks = 16;
  if (dependencies_.empty()) return std::nullopt;
  std::optional<Awaited> awaited = direct_dependency_of(sequence);
  for (int links = 1; awaited && links < kMostLinks; ++links) {
    const std::optional<Awaited> next = direct_dependency_of(awaited->sequence);
    if (!next) break;
    awaited = next;
  }
  return awaited;
}

// The receive has begun, but an earlier call has its buffer.
void LocalGroup::note_progress_before_receive(int rank, Sequence receive, Instant at) {
  const auto entry = operations_.find(receive);
  if (entry == operations_.end() || receive < kFirstSendSequence) return;
  if (receiving_rank(receive) == rank) entry->second.operation->note_progress_before_receive(at);
}

// If all the missing ranks wait for room in their clients.
std::optional<Instant> LocalGroup::progress_ahead_in_clients(Sequence sequence, Instant now) const {
  if (dependencies_.empty()) return std::nullopt;
  std::optional<Instant> latest;
  for (const int rank : ranks_missing_from(sequence)) {
    const std::optional<Instant> ahead = dependencies_.progress_ahead_of(rank, sequence);
    if (!ahead) return std::nullopt;
    latest = std::clamp(*ahead, latest.value_or(Instant()), now);
  }
  return latest;
}

// If the transport is about to time out the awaited one, its error must come first, since that
// names whom both wait for.
Duration LocalGroup::time_for_dependency(Sequence sequence) const {
  const std::optional<Awaited> awaited = dependency_of(sequence);
  if (!awaited) return {};
  const LocalOperation& cause = *operations_.at(awaited->sequence).operation;
  const Duration timeout = operations_.at(sequence).operation->timeout();
  if (!cause.is_running() || cause.timeout() > timeout) return {};
  return (timeout_in_transport(timeout) - timeout) * 3 / 2;
}

// Returns when to look again, which must be well before the awaited one ends unseen.
Instant LocalGroup::follow_dependency(Sequence sequence, LocalOperation& operation,
                                      Instant now) const {
  constexpr int kLooksPerTimeout = 8;
  if (const auto ahead = progress_ahead_in_clients(sequence, now)) {
    operation.note_progress({*ahead});
  }
  const std::optional<Awaited> awaited = dependency_of(sequence);
  if (!awaited) return kNever;
  operation.note_progress({std::min(awaited->advanced_at, now)});
  return now + std::max<Duration>(operation.timeout() / kLooksPerTimeout, 10ms);
}

}  // namespace weft::clients
