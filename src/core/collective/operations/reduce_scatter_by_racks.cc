// A reduce-scatter through Relays. A relay takes a block straight from all the hosts of its row and
// reduces it, and the block's owner does the same with all its relays. So an element is rounded as
// often as in a two-level all-reduce.

#include <vector>

#include "core/collective/collector.h"
#include "core/collective/counts.h"
#include "core/collective/operations/operations.h"
#include "core/collective/relays.h"

namespace weft {
namespace {

// A stretch of one rank's part that is on one lane.
struct PartOnLane : Extent {
  uint64_t origin = 0;
};

class ScatterByRacks {
 public:
  ScatterByRacks(const Planning& planning, const Parts& parts, const Relays& relays)
      : roster_(planning.roster),
        builder_(planning.builder),
        parts_(parts),
        relays_(relays),
        self_(roster_.member_at(planning.self)),
        own_row_(relays.row_of(self_)),
        input_widening_(input_widening(planning)),
        widening_(widening_for_rows(planning.collective)),
        streams_(builder_, roster_),
        ranks_in_row_(relays.rows()),
        sent_(roster_.members()) {
    for (int member = 0; member < roster_.members(); ++member) {
      ranks_in_row_[relays.row_of(member)] += ranks_of(member);
    }
  }

  void plan() {
    make_collectors();
    for_each_piece([&](int rank, const PartOnLane& piece) {
      const int owner = roster_.member_of(rank);
      const int relay = relays_.relay_of(owner, own_row_);
      if (relay != self_) {
        builder_.set_turn(relays_.turn_after(sent_[relay]));
        sent_[relay] += piece.length;
        return send(relay, piece, Term{input_at(piece.offset), Gate()}, input_widening_);
      }
      const Term partial = reduce_in_row(piece);
      if (owner == self_) return reduce_own(rank, piece, partial);
      builder_.set_turn(0);
      send(owner, piece, partial, widening_);
    });
    builder_.expect_incast();
  }

 private:
  int ranks_of(int member) const { return static_cast<int>(roster_.ranks_of(member).size()); }
  int lane_of(const PartOnLane& piece) const { return builder_.stripes().lane_of(piece.origin); }

  // A row sums its own last, as those need not travel any further.
  template <typename Visit>
  void for_each_piece(Visit visit) const {
    for (int shift = 1; shift <= relays_.rows(); ++shift) {
      for (const int member : relays_.members_of(own_row_ + shift)) {
        const uint64_t start = parts_.of(roster_.ranks_of(member).front()).offset;
        for (const int rank : roster_.ranks_of(member)) {
          const Extent part = parts_.of(rank);
          for (uint64_t at = part.offset, length = 0; at < part.end(); at += length) {
            length = builder_.stripes().first_cut(at, part.end() - at, builder_.slot_bytes());
            visit(rank, PartOnLane{{at, length},
                                   relays_.origin_of(at, member, start, builder_.stripes())});
          }
        }
      }
    }
  }

  // An owner has room for all of its partials, since they come one row after another.
  void make_collectors() {
    std::vector<uint64_t> relayed(builder_.lanes());
    std::vector<uint64_t> own(builder_.lanes());
    for_each_piece([&](int rank, const PartOnLane& piece) {
      const int owner = roster_.member_of(rank);
      if (relays_.relay_of(owner, own_row_) == self_) relayed[lane_of(piece)] += piece.length;
      if (owner == self_) own[lane_of(piece)] += piece.length;
    });
    const auto width = static_cast<int>(relays_.members_of(own_row_).size());
    const uint64_t ring = Collector::scratch_for(sum_of(relayed), width) / builder_.lanes() / width;
    for (int lane = 0; lane < builder_.lanes(); ++lane) {
      // Wide results that end in mid-slot would not keep step with a ring that is reused.
      of_row_.emplace_back(builder_, relayed[lane], widening_ == 0 ? ring : relayed[lane],
                           input_widening_);
      of_relays_.emplace_back(builder_, own[lane], own[lane], widening_);
    }
  }

  void send(int member, const PartOnLane& piece, const Term& term, unsigned widening) {
    builder_.add(streams_.to(member), range_sending(term, piece.length, widening), piece.origin);
  }

  Term reduce_in_row(const PartOnLane& piece) {
    std::vector<Collector::Operand> operands;
    for (const int member : relays_.members_of(own_row_)) {
      operands.push_back(member == self_
                             ? Collector::Operand{ranks_of(member), nullptr, input_at(piece.offset)}
                             : Collector::Operand{ranks_of(member), &streams_.from(member)});
    }
    const Place to = builder_.allocate_scratch(piece.length, widening_);
    return {to, of_row_[lane_of(piece)].reduce({piece.origin, piece.length}, operands, to)};
  }

  void reduce_own(int rank, const PartOnLane& piece, const Term& partial) {
    std::vector<Collector::Operand> operands;
    operands.reserve(relays_.rows());
    for (int row = 0; row < relays_.rows(); ++row) {
      operands.push_back(
          Collector::Operand{ranks_in_row_[row], &streams_.from(relays_.relay_of(self_, row))});
    }
    operands[own_row_] = {ranks_in_row_[own_row_], nullptr, partial.place, partial.gate};
    of_relays_[lane_of(piece)].reduce(
        {piece.origin, piece.length}, operands,
        output_at(piece.offset - parts_.of(rank).offset, roster_.local_index_of(rank)));
  }

  const Roster& roster_;
  Builder& builder_;
  const Parts& parts_;
  const Relays& relays_;
  int self_;  // As a member.
  int own_row_;
  unsigned input_widening_;
  unsigned widening_;  // Of a row's partial.
  MemberStreams streams_;
  std::vector<int> ranks_in_row_;
  std::vector<uint64_t> sent_;     // By member, as far as has been planned.
  std::vector<Collector> of_row_;  // By lane.
  std::vector<Collector> of_relays_;
};

}  // namespace

bool plan_reduce_scatter_by_racks(const Planning& planning) {
  const Roster& roster = planning.roster;
  const Parts parts(planning.collective, roster);
  const auto blocks_in = [&](const Relays&) {
    std::vector<uint64_t> blocks(roster.members());
    for (int rank = 0; rank < roster.ranks(); ++rank) {
      blocks[roster.member_of(rank)] += parts.of(rank).length;
    }
    return blocks;
  };
  const Load load{parts.total_bytes(), widening_for_rows(planning.collective)};
  const std::optional<Relays> relays = planning.chooser.choose(
      [&](const Costs& costs) { return Relays::choose(roster, load, blocks_in, costs); });
  if (relays) ScatterByRacks(planning, parts, *relays).plan();
  return relays.has_value();
}

}  // namespace weft
