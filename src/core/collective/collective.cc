#include "core/collective/collective.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "core/base/invalid.h"
#include "core/collective/counts.h"
#include "core/collective/operations/operations.h"
#include "core/collective/relief_choice.h"

namespace weft {
namespace {

// How many parts a buffer holds, and for which ranks.
enum class Share { kNothing, kOne, kOneAtRoot, kOneAtPeer, kAll, kAllAtRoot };

constexpr bool is_at_root(Share share) {
  return share == Share::kOneAtRoot || share == Share::kAllAtRoot;
}

struct KindTraits {
  std::string_view name;
  Share input;
  Share output;
  void (*plan)(const Planning&);
  bool reduces = false;

  bool has_root() const { return is_at_root(input) || is_at_root(output); }
  bool has_peer() const { return output == Share::kOneAtPeer; }
};

// In the order of CollectiveKind.
constexpr std::array<KindTraits, 14> kKinds = {{
    {"allreduce", Share::kOne, Share::kOne, plan_all_reduce, true},
    {"reduce-scatter", Share::kAll, Share::kOne, plan_reduce_scatter, true},
    {"allgather", Share::kOne, Share::kAll, plan_all_gather},
    {"broadcast", Share::kOneAtRoot, Share::kOne, plan_broadcast},
    {"alltoall", Share::kAll, Share::kAll, plan_all_to_all},
    {"barrier", Share::kNothing, Share::kNothing, plan_barrier},
    {"send", Share::kOneAtRoot, Share::kOneAtPeer, plan_send},
    {"permutation", Share::kOne, Share::kOne, plan_permutation},
    {"gather", Share::kOne, Share::kAllAtRoot, plan_gather},
    {"roll call", Share::kOne, Share::kOne, plan_roll_call},
    {"reduce", Share::kOne, Share::kOneAtRoot, plan_reduce, true},
    {"alltoallv", Share::kAll, Share::kAll, plan_by_pair_counts},
    {"gatherv", Share::kOne, Share::kAllAtRoot, plan_by_pair_counts},
    {"scatterv", Share::kAllAtRoot, Share::kOne, plan_by_pair_counts},
}};

// Bounds the memory of one schedule.
constexpr uint64_t kMostPairsOfRanks = uint64_t{1} << 21;

const KindTraits& traits_of(const Collective& collective) {
  return kKinds[static_cast<size_t>(collective.kind)];
}

Status validate_size(const Collective& collective, const Roster& roster) {
  const KindTraits& traits = traits_of(collective);
  const bool has_parts = traits.input == Share::kAll || traits.output == Share::kAll ||
                         traits.output == Share::kAllAtRoot;
  const uint64_t most_count =
      kMostBufferBytes / size_of(collective.element) / (has_parts ? roster.ranks() : 1);
  if (collective.count > most_count) {
    return invalid("{} of {} {} is too large; split it into pieces of at most {}", traits.name,
                   collective.count, name_of(collective.element), most_count);
  }
  if (traits.input != Share::kAll || traits.output != Share::kAll) return {};
  for (int member = 0; member < roster.members(); ++member) {
    const uint64_t own_ranks = roster.ranks_of(member).size();
    if (own_ranks * roster.ranks() > kMostPairsOfRanks) {
      return invalid("alltoall over {} ranks, {} on host{}, has too many parts; use smaller groups",
                     roster.ranks(), own_ranks, roster.hosts()[member]);
    }
  }
  return {};
}

Status validate_algorithm(Algorithm algorithm, const Roster& roster) {
  if (name_of(algorithm).empty()) {
    return invalid("there is no algorithm number {}; use one of {}", static_cast<int>(algorithm),
                   fmt::join(kAlgorithmNames, ", "));
  }
  if (algorithm == Algorithm::kHalvingDoubling &&
      !std::has_single_bit(static_cast<unsigned>(roster.members()))) {
    return invalid("halving-doubling needs a power of two of hosts, not {}; use auto or ring",
                   roster.members());
  }
  return {};
}

Status validate_rank(std::string_view kind, int rank, const Roster& roster) {
  if (rank >= 0 && rank < roster.ranks()) return {};
  return invalid("{} names rank {}, but the group has only ranks 0 to {}", kind, rank,
                 roster.ranks() - 1);
}

// A relief comes from a peer, or from memory that an application can write.
bool can_follow(const Relief& relief, const Roster& roster) {
  const auto is_member = [&](HostId host) { return roster.member_at(host) != Roster::kNoMember; };
  return relief.is_well_formed() && std::ranges::all_of(relief.hosts, is_member) &&
         std::ssize(relief.hosts) + 2 <= roster.members();
}

// Of Collective::count, or of the average part if they differ.
uint64_t mean_bytes(const Collective& collective) {
  const std::vector<uint64_t>& counts = collective.counts;
  const uint64_t count =
      counts.empty() ? collective.count : divide_up(sum_of(counts), counts.size());
  return count * size_of(collective.element);
}

// Each lane gets an equal part of every block, so that all are busy in every round. A small
// operation stays on one lane, since waking the others would cost more than they save.
Stripes stripes_for(const Collective& collective, const Roster& roster, const Settings& settings) {
  // A Gate can name twice this many streams, and some plans have one from each host.
  constexpr int kMostPeersInAllLanes = 1 << 15;
  const CollectiveKind kind = collective.kind;
  if (kind == CollectiveKind::kBarrier || kind == CollectiveKind::kRollCall ||
      roster.members() * settings.lanes > kMostPeersInAllLanes) {
    return {};
  }
  const uint64_t bytes = mean_bytes(collective);
  const bool has_part_for_each =
      kind == CollectiveKind::kAllGather || kind == CollectiveKind::kReduceScatter;
  const uint64_t whole = has_part_for_each ? bytes * roster.ranks() : bytes;
  const uint64_t least = static_cast<uint64_t>(settings.tuning.least_slice) * settings.slot_bytes();
  if (has_pair_counts(kind)) return {settings.lanes, least};
  if (whole < settings.lanes * least) return {};
  const bool is_shared_out = kind == CollectiveKind::kAllReduce || kind == CollectiveKind::kReduce;
  const uint64_t block = is_shared_out ? bytes / roster.members() : bytes;
  return {settings.lanes, std::max(least, round_up(block / settings.lanes, settings.slot_bytes()))};
}

// A larger tensor keeps its links busy, and then takes the same time whatever the round trip.
bool goes_by_measured_round_trip(const Collective& collective, const Roster& roster) {
  constexpr uint64_t kMostBytes = 1 << 20;
  return roster.round_trip() > 0s && collective.kind == CollectiveKind::kAllReduce &&
         collective.algorithm == Algorithm::kAuto &&
         collective.count * size_of(collective.element) <= kMostBytes;
}

// Whether some host's part needs nothing of some other host.
bool may_finish_alone(const Collective& collective, const Roster& roster) {
  using enum CollectiveKind;
  const CollectiveKind kind = collective.kind;
  return roster.members() > 2 && (kind == kBroadcast || kind == kPermutation || kind == kGather);
}

// Whether hosts that disagree about the call could all wait in silence, each believing that it has
// nothing to send. A barrier's streams then make them compare.
bool may_disagree_silently(const Collective& collective) {
  using enum CollectiveKind;
  const CollectiveKind kind = collective.kind;
  return kind == kReduce || kind == kUnevenGather || kind == kUnevenScatter ||
         std::ranges::count(collective.counts, 0) > 0;
}

Costs costs_for(const Collective& collective, const Roster& roster, const Settings& settings,
                const Relief& relief) {
  Costs costs = Costs::of(settings);
  // A relief is chosen by the settings, and its grid must be the one that it was chosen for.
  if (relief.empty() && goes_by_measured_round_trip(collective, roster)) {
    costs.latency_bytes = costs.quiet.latency =
        static_cast<uint64_t>(settings.link_rate.bytes_in(roster.round_trip() / 2));
  }
  return costs;
}

// The one place where planning reads the settings. They leave it as Costs, or have been noted.
struct Groundwork {
  Groundwork(const Collective& collective, const Roster& roster, const Settings& settings,
             const Relief& relief)
      : chooser(costs_for(collective, roster, settings, relief)),
        slot_bytes(noted(settings.slot_bytes())),
        stripes(noted(stripes_for(collective, roster, settings))),
        has_other_plans(noted(may_relieve(collective, roster, settings))) {
    chooser.note(roster.hash_of_leaves());
  }

  template <typename Choice>
  Choice noted(Choice choice) {
    chooser.note(choice);
    return choice;
  }

  Chooser chooser;
  int slot_bytes;
  Stripes stripes;
  bool has_other_plans;
};

Result<Schedule> plan_on(Groundwork groundwork, const Collective& collective, const Roster& roster,
                         HostId self, const Relief& relief, Finish finish) {
  Builder builder(self, groundwork.slot_bytes, groundwork.stripes);
  const Planning planning{.collective = collective,
                          .roster = roster,
                          .self = self,
                          .builder = builder,
                          .bytes = mean_bytes(collective),
                          .chooser = groundwork.chooser};
  if (!relief.empty()) {
    if (!groundwork.has_other_plans || !can_follow(relief, roster)) {
      return invalid("\"{}\" cannot relieve hosts {}; run one build of Weft on every host",
                     describe(collective, roster), fmt::join(relief.hosts, ", "));
    }
    plan_two_levels(planning, relief);
  } else if (planning.bytes == 0 && collective.kind != CollectiveKind::kSend &&
             !has_pair_counts(collective.kind)) {
    // Even with no bytes to move the hosts exchange a token, so that one that asked for a different
    // operation is noticed.
    plan_barrier(planning);
  } else {
    traits_of(collective).plan(planning);
    if (may_disagree_silently(collective) ||
        (finish == Finish::kOnceAllHaveStarted && may_finish_alone(collective, roster))) {
      plan_barrier(planning);
    }
  }
  if (groundwork.has_other_plans) plan_stream_to_sponsor(planning);
  Result<Schedule> schedule = std::move(builder).finish();
  if (schedule) schedule->choices = groundwork.chooser.digest();
  return schedule;
}

}  // namespace

std::string_view name_of(CollectiveKind kind) {
  const auto index = static_cast<size_t>(kind);
  return index < kKinds.size() ? kKinds[index].name : "";
}

bool reduces(CollectiveKind kind) {
  return kKinds[static_cast<size_t>(kind)].reduces;
}

std::string_view name_of(Algorithm algorithm) {
  const auto index = static_cast<size_t>(algorithm);
  return index < kAlgorithmNames.size() ? kAlgorithmNames[index] : "";
}

Status validate(const Collective& collective, const Roster& roster) {
  if (name_of(collective.kind).empty()) {
    return invalid("there is no collective number {}; is the library newer than the daemon?",
                   static_cast<int>(collective.kind));
  }
  if (collective.kind == CollectiveKind::kBarrier) return {};
  if (collective.kind == CollectiveKind::kRollCall &&
      (collective.element != Element::kInt64 || collective.reduction != Reduction::kSum ||
       std::cmp_not_equal(collective.count, roster.ranks()))) {
    return invalid(
        "a roll call sums one int64 for each rank; use the library that came with this daemon");
  }

  const KindTraits& traits = traits_of(collective);
  if (size_of(collective.element) == 0) {
    return invalid("there is no element type number {}; use one that weft.h lists",
                   static_cast<int>(collective.element));
  }
  if (traits.reduces && name_of(collective.reduction).empty()) {
    return invalid("there is no reduction number {}; use one that weft.h lists",
                   static_cast<int>(collective.reduction));
  }
  if (traits.reduces && is_bitwise(collective.reduction) && is_float(collective.element)) {
    return invalid("the bitwise {} takes integers, not {}", name_of(collective.reduction),
                   name_of(collective.element));
  }
  // Its queue could have the number of the collectives'.
  if (collective.tag == INT32_MIN) return invalid("a tag must be above {}", collective.tag);
  if (traits.has_root()) {
    if (Status status = validate_rank(traits.name, collective.root, roster); !status) return status;
  }
  if (traits.has_peer()) {
    if (Status status = validate_rank(traits.name, collective.peer, roster); !status) return status;
  }
  if (collective.kind == CollectiveKind::kAllReduce) {
    if (Status status = validate_algorithm(collective.algorithm, roster); !status) return status;
  }
  if (Status status = validate_counts(collective, roster); !status) return status;
  return validate_size(collective, roster);
}

std::string describe(const Collective& collective, const Roster& roster,
                     std::string_view type_name) {
  const KindTraits& traits = traits_of(collective);
  std::string words(traits.name);
  if (traits.reduces) words += fmt::format(" {}", name_of(collective.reduction));
  if (has_pair_counts(collective.kind)) {
    words += fmt::format(" of {}", name_of(collective.element));
  } else if (!collective.counts.empty()) {
    uint64_t digest = 0;
    for (const uint64_t count : collective.counts) digest = mix(digest, count);
    words += fmt::format(" of {} {} (counts {:016x})", sum_of(collective.counts),
                         name_of(collective.element), digest);
  } else if (traits.input != Share::kNothing && collective.kind != CollectiveKind::kRollCall) {
    words += fmt::format(" of {} {}", collective.count, name_of(collective.element));
  }
  if (!type_name.empty()) words += fmt::format(" holding {}", type_name);
  if (traits.has_root()) {
    const bool root_sends = is_at_root(traits.input);
    words += fmt::format(" {} rank {}", root_sends ? "from" : "to", collective.root);
  }
  if (traits.has_peer()) words += fmt::format(" to rank {}", collective.peer);
  if (traits.has_peer() && collective.tag != 0)
    words += fmt::format(" with tag {}", collective.tag);
  if (collective.kind == CollectiveKind::kAllReduce && collective.algorithm != Algorithm::kAuto) {
    words += fmt::format(" by {}", name_of(collective.algorithm));
  }
  return words + fmt::format(" over {} ranks (placement {:016x})", roster.ranks(), roster.hash());
}

BufferSizes buffer_sizes(const Collective& collective, const Roster& roster, int rank) {
  const uint64_t size = size_of(collective.element);
  if (has_pair_counts(collective.kind)) {
    const PairCounts& counts = collective.pair_counts.at(rank);
    return {sum_of(counts.sent) * size, sum_of(counts.received) * size};
  }
  const bool is_even = collective.counts.empty();
  const uint64_t one = (is_even ? collective.count : collective.counts[rank]) * size;
  const auto bytes_for = [&](Share share) -> uint64_t {
    switch (share) {
      case Share::kNothing:
        return 0;
      case Share::kOne:
        return one;
      case Share::kOneAtRoot:
        return rank == collective.root ? one : 0;
      case Share::kOneAtPeer:
        return rank == collective.peer ? one : 0;
      case Share::kAll:
        return is_even ? one * roster.ranks() : sum_of(collective.counts) * size;
      case Share::kAllAtRoot:
        return rank == collective.root ? one * roster.ranks() : 0;
    }
    return 0;
  };
  return {bytes_for(traits_of(collective).input), bytes_for(traits_of(collective).output)};
}

// A ring adds one host after another, so its error grows with their number unless its partials are
// wide. Only its sums of float32 are left so, because networks are measured by them. The other
// patterns are balanced trees, which only `auto` must improve on.
unsigned widening_for_rounds(const Collective& collective) {
  const unsigned wide = widening_of(collective.element);
  if (collective.reduction == Reduction::kAverage) return wide;
  if (collective.reduction != Reduction::kSum || !is_float(collective.element)) return 0;
  if (collective.element == Element::kFloat16) return wide;
  if (collective.kind == CollectiveKind::kAllReduce) {
    if (collective.algorithm == Algorithm::kHalvingDoubling) return 0;
    if (collective.algorithm == Algorithm::kRing && collective.element != Element::kFloat32) {
      return wide;
    }
  }
  return size_of(collective.element) == 2 ? wide : 0;
}

// A float16 has so few binades that headroom for many hosts would cost ordinary numbers a bit.
unsigned widening_for_rows(const Collective& collective) {
  if (collective.element == Element::kFloat16 && collective.reduction == Reduction::kSum) {
    return widening_of(collective.element);
  }
  return least_widening(collective.element, collective.reduction);
}

int most_ranks_in_narrow_sum(const Collective& collective, const Roster& roster) {
  if (!traits_of(collective).reduces || collective.reduction != Reduction::kSum ||
      !is_float(collective.element) || roster.members() == 1) {
    return 1;
  }
  if (roster.ranks() == 2) return 1;  // Their only sum is the total.
  if (widening_for_rows(collective) == 0) return roster.ranks();
  size_t most = 1;
  for (int member = 0; member < roster.members(); ++member) {
    most = std::max(most, roster.ranks_of(member).size());
  }
  return static_cast<int>(most);
}

Result<Schedule> plan(const Collective& collective, const Roster& roster, HostId self,
                      const Settings& settings, const Relief& relief, Finish finish) {
  if (Status status = validate(collective, roster); !status) return status.error();
  if (roster.member_at(self) == Roster::kNoMember) {
    return invalid("host{} has no rank in this group; connect to the daemon of the rank's own host",
                   self);
  }
  if (Status status = check_pairs_within(self, collective, roster); !status) return status.error();

  return plan_on({collective, roster, settings, relief}, collective, roster, self, relief, finish);
}

}  // namespace weft
