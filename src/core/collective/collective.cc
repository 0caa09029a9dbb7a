#include "core/collective/collective.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "core/base/invalid.h"
#include "core/collective/counts.h"
#include "core/collective/summation.h"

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
  bool reduces = false;

  bool has_root() const { return is_at_root(input) || is_at_root(output); }
  bool has_peer() const { return output == Share::kOneAtPeer; }
};

// In the order of CollectiveKind.
constexpr std::array<KindTraits, 14> kKinds = {{
    {"allreduce", Share::kOne, Share::kOne, true},
    {"reduce-scatter", Share::kAll, Share::kOne, true},
    {"allgather", Share::kOne, Share::kAll},
    {"broadcast", Share::kOneAtRoot, Share::kOne},
    {"alltoall", Share::kAll, Share::kAll},
    {"barrier", Share::kNothing, Share::kNothing},
    {"send", Share::kOneAtRoot, Share::kOneAtPeer},
    {"permutation", Share::kOne, Share::kOne},
    {"gather", Share::kOne, Share::kAllAtRoot},
    {"roll call", Share::kOne, Share::kOne},
    {"reduce", Share::kOne, Share::kOneAtRoot, true},
    {"alltoallv", Share::kAll, Share::kAll},
    {"gatherv", Share::kOne, Share::kAllAtRoot},
    {"scatterv", Share::kAllAtRoot, Share::kOne},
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
  if (traits.reduces && collective.reduction == Reduction::kPremultipliedSum &&
      !is_float(collective.element)) {
    return invalid("a premultiplied sum takes only floats");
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
  if (traits.has_peer() && collective.tag != 0) {
    words += fmt::format(" with tag {}", collective.tag);
  }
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
  if (collective.kind == CollectiveKind::kBroadcast && collective.spares_root != 0 &&
      rank == collective.root) {
    return {one, 0};
  }
  return {bytes_for(traits_of(collective).input), bytes_for(traits_of(collective).output)};
}

// A ring adds one host after another, so its error grows with their number unless its partials are
// wide. For sums of float32, by which networks are measured, guard bits are cheaper. The other
// patterns are balanced trees, which only `auto` must improve on.
unsigned widening_for_rounds(const Collective& collective) {
  const unsigned wide = widening_of(collective.element);
  if (collective.reduction == Reduction::kAverage) return wide;
  if (!is_total(collective.reduction) || !is_float(collective.element)) return 0;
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

// An epoch has two streams from each peer, two of local work for each lane, and a few more.
size_t most_streams_with_relief(int members, int lanes) {
  return std::min<size_t>(Schedule::kMostStreamsWithSponsor,
                          Relief::kMostEpochs * lanes * 2 * (members + lanes + 2));
}

int binades_of_headroom(const Collective& collective, const Roster& roster) {
  const Element element = collective.element;
  if (!traits_of(collective).reduces || !is_total(collective.reduction) || !is_float(element) ||
      roster.members() == 1 || least_widening(element, collective.reduction) > 0) {
    return 0;
  }
  const auto for_ranks = [](size_t ranks) { return static_cast<int>(std::bit_width(ranks - 1)); };
  if (collective.reduction == Reduction::kPremultipliedSum) {
    return binades_for_products(element) + for_ranks(roster.ranks());
  }
  if (roster.ranks() == 2) return 0;  // Their only sum is the total.
  if (widening_for_rows(collective) == 0) return for_ranks(roster.ranks());
  size_t most = 1;
  for (int member = 0; member < roster.members(); ++member) {
    most = std::max(most, roster.ranks_of(member).size());
  }
  return for_ranks(most);
}

}  // namespace weft
