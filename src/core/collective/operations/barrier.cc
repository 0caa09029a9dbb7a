// Barrier, by dissemination: ceil(log2 N) rounds of one token. In round i a host tells the one 2^i
// positions on that it, and all it has heard of so far, have come.

#include "core/collective/counts.h"
#include "core/collective/dataflow.h"
#include "core/collective/operations/operations.h"

namespace weft {
namespace {

// The token's value is not used. Reducing it makes each round wait for all earlier rounds.
class Token {
 public:
  explicit Token(Builder& builder, Gate gate = {})
      : flow_(builder, {.landing = LandingLimit(kTokenBytes)}) {
    flow_.hold(kExtent, builder.allocate_scratch(kTokenBytes), gate);
  }

  void tell(HostId peer) {
    Outlet outlet = flow_.builder().outlet_to(peer);
    flow_.send(outlet, {kExtent});
  }

  void await(HostId peer) {
    Inlet inlet = flow_.builder().inlet_from(peer);
    flow_.receive_and_reduce(inlet, {kExtent}, Outcome::kPartial);
  }

  void disseminate(const Team& team) {
    for (int distance = 1; distance < team.size(); distance *= 2) {
      tell(team.host(team.own_position() + distance));
      await(team.host(team.own_position() - distance));
    }
  }

  void pass_up_and_down(const Branch& branch) {
    for (const HostId child : branch.children) await(child);
    if (branch.parent) {
      tell(*branch.parent);
      await(*branch.parent);
    }
    for (const HostId child : branch.children) tell(child);
  }

 private:
  static constexpr Extent kExtent{0, kTokenBytes};
  Dataflow flow_;
};

// None if the call has no root.
std::optional<Branch> branch_of(const Planning& planning) {
  using enum CollectiveKind;
  const CollectiveKind kind = planning.collective.kind;
  if (kind == kBroadcast) return branch_of_broadcast(planning);
  if (kind != kUnevenGather && kind != kUnevenScatter) return std::nullopt;
  const HostId root = planning.roster.host_of(planning.collective.root);
  if (root != planning.self) return Branch{.parent = root};
  Branch star{.children = planning.roster.hosts()};
  std::erase(star.children, root);
  return star;
}

}  // namespace

void plan_barrier(const Planning& planning) {
  Token(planning.builder).disseminate(Team::in_leaf_order(planning.roster, planning.self));
}

// A token passes only between hosts that make the same call. Pair counts are compared only by the
// two ends of a stream, so a host then keeps its token until bytes have come from all its senders.
void plan_agreement(const Planning& planning, Finish finish) {
  Builder& builder = planning.builder;
  Gate agreed;
  if (has_pair_counts(planning.collective.kind)) {
    Inlet local = builder.local_work();
    const Place from = builder.allocate_scratch(kTokenBytes);
    for (const Gate first : builder.first_bytes_from_peers()) {
      Range range{.length = kTokenBytes, .from = from, .to = builder.allocate_scratch(kTokenBytes)};
      range.gates = {first};
      agreed = builder.add(local, range);
    }
  }
  Token token(builder, agreed);
  const std::optional<Branch> branch =
      finish == Finish::kOnceAllAgreeThroughRoot ? branch_of(planning) : std::nullopt;
  branch ? token.pass_up_and_down(*branch)
         : token.disseminate(Team::in_leaf_order(planning.roster, planning.self));
}

// Each relieved host meets only one sound host, which answers for it among the others.
void plan_relieved_barrier(const Planning& planning, const Relief& relief) {
  const Team all = Team::in_leaf_order(planning.roster, planning.self);
  const HostRates rates = relief.rates(all.size());
  std::vector<int> sound;
  std::vector<int> guests;
  for (int position = 0; position < all.size(); ++position) {
    (rates[position] == kFullRate ? sound : guests).push_back(all.member(position));
  }
  const std::vector<HostId>& hosts = planning.roster.hosts();
  Token token(planning.builder);
  std::vector<HostId> own_guests;
  for (size_t guest = 0; guest < guests.size(); ++guest) {
    const HostId proxy = hosts[sound[guest % sound.size()]];
    if (proxy == planning.self) own_guests.push_back(hosts[guests[guest]]);
    if (hosts[guests[guest]] != planning.self) continue;
    token.tell(proxy);
    return token.await(proxy);
  }
  for (const HostId guest : own_guests) token.await(guest);
  planning.builder.note_that_all_need_tokens_so_far();
  token.disseminate({planning.roster, std::move(sound), planning.self});
  for (const HostId guest : own_guests) token.tell(guest);
}

}  // namespace weft
