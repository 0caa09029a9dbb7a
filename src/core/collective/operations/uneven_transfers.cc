// The uneven all-to-all, gather and scatter. Parts go straight from host to host, in the order of
// the even all-to-all's steps.
//
// A host knows only its own ranks' counts, so all that it plans with a peer rests on the counts of
// the parts between the two. Their digest is in the layout of each stream, which the ends compare
// before any data moves. Hosts with nothing for each other exchange a token, to compare it too.

#include <algorithm>
#include <vector>

#include "core/collective/counts.h"
#include "core/collective/operations/operations.h"

namespace weft {
namespace {

// What goes from one host to another. It has the places that lie on this one.
struct Traffic {
  std::vector<Range> ranges;  // One for each part, even if that is empty.
  uint64_t bytes = 0;
  uint64_t digest = 0;
};

class UnevenTransfers {
 public:
  explicit UnevenTransfers(const Planning& planning)
      : collective_(planning.collective),
        roster_(planning.roster),
        builder_(planning.builder),
        self_(roster_.member_at(planning.self)),
        element_bytes_(size_of(collective_.element)),
        senders_(senders_in(collective_, roster_)),
        receivers_(receivers_in(collective_, roster_)),
        stripes_(builder_.plan_by_pairs()) {
    for (const int rank : planning.own_ranks()) {
      input_offsets_.push_back(offsets_of(collective_.pair_counts.at(rank).sent));
      output_offsets_.push_back(offsets_of(collective_.pair_counts.at(rank).received));
    }
  }

  void send_to(int member) { deal_out(self_, member, &Builder::outlet_to); }
  void receive_from(int member) { deal_out(member, self_, &Builder::inlet_from); }

 private:
  std::vector<uint64_t> offsets_of(const std::vector<uint64_t>& counts) const {
    std::vector<uint64_t> offsets = {0};
    for (const uint64_t count : counts) offsets.push_back(offsets.back() + count * element_bytes_);
    return offsets;
  }

  Traffic traffic_between(int from, int to) const {
    Traffic traffic;
    const std::span<const int> senders = roster_.ranks_of(from);
    const std::span<const int> receivers = roster_.ranks_of(to);
    for (size_t source = 0; source < senders.size(); ++source) {
      for (size_t target = 0; target < receivers.size(); ++target) {
        const int sender = senders[source];
        const int receiver = receivers[target];
        if (!senders_.contains(sender) || !receivers_.contains(receiver)) continue;
        const uint64_t count = from == self_ ? count_sent(collective_, sender, receiver)
                                             : count_received(collective_, sender, receiver);
        Range range{.length = count * element_bytes_};
        if (from == self_) {
          range.from = input_at(input_offsets_[source][receiver - receivers_.first], source);
        }
        if (to == self_) {
          range.to = output_at(output_offsets_[target][sender - senders_.first], target);
        }
        traffic.ranges.push_back(range);
        traffic.bytes += range.length;
        traffic.digest = mix(traffic.digest + traffic.ranges.size(), count);
      }
    }
    return traffic;
  }

  // Each lane that is used takes an equal stretch, of at least a stripe. Less than one stays on the
  // first lane. That always has a stream, so the ends find each other however they disagree.
  template <typename End>
  void deal_out(int from, int to, End (Builder::*open)(HostId)) {
    const Traffic traffic = traffic_between(from, to);
    if (traffic.ranges.empty()) return;
    // To wake another lane costs as much as to send a few stripes.
    constexpr uint64_t kFewestStripesToAllPeers = 4;
    const bool is_small = traffic.bytes * std::max(1, roster_.members() - 1) <
                          kFewestStripesToAllPeers * stripes_.bytes;
    const uint64_t stripes = stripes_.lanes > 1 && !is_small ? traffic.bytes / stripes_.bytes : 0;
    const uint64_t share =
        round_up(divide_up(traffic.bytes, std::clamp<uint64_t>(stripes, 1, stripes_.lanes)),
                 builder_.slot_bytes());
    const uint64_t first_lane = stripes > 0 ? from + to : 0;

    std::vector<End> ends;
    for (int lane = 0; lane < (stripes > 0 ? stripes_.lanes : 1); ++lane) {
      End& end = ends.emplace_back((builder_.*open)(roster_.hosts()[from == self_ ? to : from]));
      end.lane = static_cast<uint8_t>(lane);
      end.digest = traffic.digest;
    }
    uint64_t dealt = 0;
    for (const Range& whole : traffic.ranges) {
      for (uint64_t at = 0; at < whole.length;) {
        Range range{.length = std::min<uint64_t>(whole.length - at, share - dealt % share)};
        if (from == self_) range.from = whole.from + at;
        if (to == self_) range.to = whole.to + at;
        builder_.add(ends[(first_lane + dealt / share) % ends.size()], range, dealt);
        at += range.length;
        dealt += range.length;
      }
    }
    if (ends.front().index >= 0 || from == to) return;
    Range token{.length = kTokenBytes};
    (from == self_ ? token.from : token.to) = builder_.allocate_scratch(kTokenBytes);
    builder_.add(ends.front(), token, 0);
  }

  const Collective& collective_;
  const Roster& roster_;
  Builder& builder_;
  int self_;  // As a member.
  uint64_t element_bytes_;
  Ranks senders_;
  Ranks receivers_;
  Stripes stripes_;
  std::vector<std::vector<uint64_t>> input_offsets_;  // Of each part, by local rank.
  std::vector<std::vector<uint64_t>> output_offsets_;
};

}  // namespace

void plan_by_pair_counts(const Planning& planning) {
  const Team team = Team::in_rank_order(planning.roster, planning.self);
  UnevenTransfers transfers(planning);
  for (int shift = 1; shift < team.size(); ++shift) {
    transfers.send_to(team.member(team.own_position() + shift));
    transfers.receive_from(team.member(team.own_position() - shift));
  }
  transfers.receive_from(team.member(team.own_position()));
}

}  // namespace weft
