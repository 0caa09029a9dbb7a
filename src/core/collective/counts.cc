#include "core/collective/counts.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "core/base/invalid.h"

namespace weft {
namespace {

bool may_have_counts(CollectiveKind kind) {
  return kind == CollectiveKind::kAllGather || kind == CollectiveKind::kReduceScatter;
}

// Of a rank's PairCounts: `sent`, and then `received`.
std::pair<size_t, size_t> lengths_for(const Collective& collective, const Roster& roster,
                                      int rank) {
  const Ranks senders = senders_in(collective, roster);
  const Ranks receivers = receivers_in(collective, roster);
  return {senders.contains(rank) ? receivers.size : 0, receivers.contains(rank) ? senders.size : 0};
}

Status validate_list(const Collective& collective, std::span<const uint64_t> counts,
                     size_t length) {
  if (counts.size() != length) {
    return invalid("{} needs {} counts, not {}", name_of(collective.kind), length, counts.size());
  }
  const uint64_t most = kMostBufferBytes / size_of(collective.element);
  if (sum_of(counts) <= most) return {};
  return invalid("the counts of this {} are too large; split it into pieces of at most {} {}",
                 name_of(collective.kind), most, name_of(collective.element));
}

std::vector<uint64_t> to_counts(std::span<const std::byte> bytes) {
  std::vector<uint64_t> counts(bytes.size() / sizeof(uint64_t));
  std::ranges::copy(bytes, std::as_writable_bytes(std::span(counts)).begin());
  return counts;
}

}  // namespace

Parts::Parts(const Collective& collective, const Roster& roster) : roster_(roster) {
  const uint64_t size = size_of(collective.element);
  if (collective.counts.empty()) {
    largest_bytes_ = collective.count * size;
    return;
  }
  largest_bytes_ = std::ranges::max(collective.counts) * size;
  starts_ = {0};
  for (const uint64_t count : collective.counts) starts_.push_back(starts_.back() + count * size);
}

Partition Parts::by_hosts(const Team& team) const {
  return [this, &team](int first, int count) {
    Extents extents;
    for (int position = first; position < first + count; ++position) {
      for (const int rank : roster_.ranks_of(team.member(position))) {
        if (of(rank).length > 0) extents.push_back(of(rank));
      }
    }
    return extents;
  };
}

Ranks senders_in(const Collective& collective, const Roster& roster) {
  return collective.kind == CollectiveKind::kUnevenScatter ? Ranks{collective.root, 1}
                                                           : Ranks{0, roster.ranks()};
}

Ranks receivers_in(const Collective& collective, const Roster& roster) {
  return collective.kind == CollectiveKind::kUnevenGather ? Ranks{collective.root, 1}
                                                          : Ranks{0, roster.ranks()};
}

uint64_t count_sent(const Collective& collective, int sender, int receiver) {
  const std::vector<uint64_t>& sent = collective.pair_counts.at(sender).sent;
  return sent[sent.size() == 1 ? 0 : receiver];
}

uint64_t count_received(const Collective& collective, int sender, int receiver) {
  const std::vector<uint64_t>& received = collective.pair_counts.at(receiver).received;
  return received[received.size() == 1 ? 0 : sender];
}

uint64_t sum_of(std::span<const uint64_t> counts) {
  uint64_t sum = 0;
  for (const uint64_t count : counts) {
    if (__builtin_add_overflow(sum, count, &sum)) return UINT64_MAX;
  }
  return sum;
}

Status validate_counts(const Collective& collective, const Roster& roster) {
  if (!collective.counts.empty()) {
    return validate_list(collective, collective.counts,
                         may_have_counts(collective.kind) ? roster.ranks() : 0);
  }
  for (const auto& [rank, counts] : collective.pair_counts) {
    const auto [sent, received] = lengths_for(collective, roster, rank);
    if (Status valid = validate_list(collective, counts.sent, sent); !valid) return valid;
    if (Status valid = validate_list(collective, counts.received, received); !valid) return valid;
  }
  return {};
}

Status check_pairs_within(HostId host, const Collective& collective, const Roster& roster) {
  if (!has_pair_counts(collective.kind)) return {};
  const std::span<const int> ranks = roster.ranks_of(roster.member_at(host));
  for (const int rank : ranks) {
    if (!collective.pair_counts.contains(rank)) return invalid("rank {} gave no counts", rank);
  }
  const Ranks senders = senders_in(collective, roster);
  const Ranks receivers = receivers_in(collective, roster);
  for (const int sender : ranks) {
    for (const int receiver : ranks) {
      if (!senders.contains(sender) || !receivers.contains(receiver)) continue;
      const uint64_t sent = count_sent(collective, sender, receiver);
      const uint64_t received = count_received(collective, sender, receiver);
      if (sent == received) continue;
      return Error{
          ErrorCode::kMismatch,
          fmt::format("ranks on host{} disagree about the counts of \"{}\": rank {} sends {} to "
                      "rank {}, which expects {}",
                      host, describe(collective, roster), sender, sent, receiver, received),
          host};
    }
  }
  return {};
}

std::vector<uint64_t> pack_counts(const Collective& collective) {
  std::vector<uint64_t> packed = collective.counts;
  for (const auto& [rank, counts] : collective.pair_counts) {
    packed.insert(packed.end(), counts.sent.begin(), counts.sent.end());
    packed.insert(packed.end(), counts.received.begin(), counts.received.end());
  }
  return packed;
}

bool unpack_counts(std::span<const std::byte> packed, const Roster& roster, int rank,
                   Collective& collective) {
  constexpr size_t kSize = sizeof(uint64_t);
  if (has_pair_counts(collective.kind)) {
    const auto [sent, received] = lengths_for(collective, roster, rank);
    if (packed.size() != (sent + received) * kSize) return false;
    collective.pair_counts[rank] = {to_counts(packed.first(sent * kSize)),
                                    to_counts(packed.last(received * kSize))};
    return true;
  }
  if (!packed.empty() && packed.size() != roster.ranks() * kSize) return false;
  collective.counts = to_counts(packed);
  return true;
}

}  // namespace weft
