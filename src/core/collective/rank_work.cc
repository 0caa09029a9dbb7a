#include "core/collective/rank_work.h"

namespace weft {

RoomForHelpers RoomForHelpers::of(const Collective& collective, const Roster& roster, HostId self) {
  using enum CollectiveKind;
  const CollectiveKind kind = collective.kind;
  const bool has_one_result = kind == kAllReduce || kind == kAllGather ||
                              (kind == kBroadcast && (collective.spares_root == 0 ||
                                                      roster.host_of(collective.root) != self));
  const bool has_sums = kind == kAllReduce || kind == kReduceScatter || kind == kReduce;
  if (!has_one_result && !has_sums) return {};
  const std::span<const int> ranks = roster.ranks_of(roster.member_at(self));
  if (ranks.size() == 1) return {};
  const BufferSizes sizes = buffer_sizes(collective, roster, ranks.front());
  RoomForHelpers room{.ranks = ranks.size(),
                      .input_bytes = has_sums ? sizes.input_bytes : 0,
                      .output_bytes = has_one_result ? sizes.output_bytes : 0};
  room.for_sums = SumsAhead::room_for(room.input_bytes);
  room.for_copies = ResultCopies::room_for(room.output_bytes, ranks.size());
  return room;
}

}  // namespace weft
