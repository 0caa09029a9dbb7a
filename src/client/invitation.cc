#include "client/invitation.h"

#include "core/base/hash.h"
#include "core/membership/vote_record.h"

namespace weft::clients {
namespace {

// The hash of all the rest comes before it, and each rank's host, incarnation and former rank
// after. The admission comes last.
struct Heading {
  GroupKey key{};
  uint32_t timeout_ms = 0;
  uint32_t weight = 0;
  Duration unreachable_timeout{};
  uint64_t ranks = 0;
};
constexpr size_t kBytesPerRank = sizeof(HostId) + sizeof(Incarnation) + sizeof(int);

}  // namespace

size_t Invitation::bytes_for(const Roster& roster) {
  return sizeof(uint64_t) + sizeof(Heading) + roster.ranks() * kBytesPerRank +
         membership::VoteRecord::bytes_of_admission(roster);
}

std::string Invitation::encoded() const {
  std::string bytes = encode(Heading{key, to_milliseconds(timeout), static_cast<uint32_t>(weight),
                                     unreachable_timeout, hosts.size()});
  for (size_t rank = 0; rank < hosts.size(); ++rank) {
    bytes += encode(hosts[rank], encode(roll[rank], encode(former_ranks[rank])));
  }
  bytes += admission;
  return encode(hash_of(bytes, kFormat), bytes);
}

std::optional<Invitation> Invitation::decode(std::string_view bytes) {
  const std::optional<uint64_t> hash = take<uint64_t>(bytes);
  if (hash != hash_of(bytes, kFormat)) return std::nullopt;
  const std::optional<Heading> heading = take<Heading>(bytes);
  if (!heading || heading->timeout_ms == 0 || heading->unreachable_timeout <= 0s ||
      heading->weight < 1 || heading->weight > kGreatestWeight || heading->ranks > kMostRanks ||
      bytes.size() < heading->ranks * kBytesPerRank) {
    return std::nullopt;
  }
  Invitation invitation{heading->key, heading->timeout_ms * 1ms, heading->unreachable_timeout,
                        static_cast<Weight>(heading->weight)};
  while (invitation.hosts.size() < heading->ranks) {
    invitation.hosts.push_back(take<HostId>(bytes).value_or(0));
    invitation.roll.push_back(take<Incarnation>(bytes).value_or(0));
    invitation.former_ranks.push_back(take<int>(bytes).value_or(-1));
  }
  invitation.admission = bytes;
  return invitation;
}

}  // namespace weft::clients
