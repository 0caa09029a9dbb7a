// The operations that are only transfers of S bytes from one rank to another, all in one step:
// send, permutation and gather. Between ranks of one host a transfer is a copy.

#include "core/collective/operations/operations.h"

namespace weft {
namespace {

// Transfers between two hosts share a stream, so both must add them in the same order.
class Transfers {
 public:
  explicit Transfers(const Planning& planning) : planning_(planning) {}

  void add(int sender, int receiver, uint64_t output_offset) {
    const Roster& roster = planning_.roster;
    const HostId from_host = roster.host_of(sender);
    const HostId to_host = roster.host_of(receiver);
    if (from_host != planning_.self && to_host != planning_.self) return;

    Builder& builder = planning_.builder;
    const uint64_t origin = sender * planning_.bytes;
    Range range{.length = planning_.bytes};
    Place from = input_at(0, roster.local_index_of(sender));
    Place to = output_at(output_offset, roster.local_index_of(receiver));
    if (range.length == 0) {
      // An empty message must still be waited for.
      range.length = kTokenBytes;
      from = builder.allocate_scratch(kTokenBytes);
      to = builder.allocate_scratch(kTokenBytes);
    }

    if (from_host == planning_.self) range.from = from;
    if (to_host == planning_.self) {
      range.to = to;
      builder.add(streams_.from(roster.member_of(sender)), range, origin);
    } else {
      builder.add(streams_.to(roster.member_of(receiver)), range, origin);
    }
  }

 private:
  const Planning& planning_;
  MemberStreams streams_{planning_.builder, planning_.roster};
};

}  // namespace

void plan_send(const Planning& planning) {
  Transfers(planning).add(planning.collective.root, planning.collective.peer, 0);
}

void plan_permutation(const Planning& planning) {
  Transfers transfers(planning);
  const int ranks = planning.roster.ranks();
  for (int rank = 0; rank < ranks; ++rank) transfers.add(rank, (rank + 1) % ranks, 0);
}

void plan_gather(const Planning& planning) {
  Transfers transfers(planning);
  for (int rank = 0; rank < planning.roster.ranks(); ++rank) {
    transfers.add(rank, planning.collective.root, rank * planning.bytes);
  }
}

}  // namespace weft
