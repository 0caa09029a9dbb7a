#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "core/base/result.h"
#include "core/collective/grid.h"
#include "core/collective/reduction.h"
#include "core/collective/roster.h"
#include "core/settings/settings.h"
#include "core/transport/growth.h"
#include "core/wire/relief.h"

namespace weft {

// With N ranks, and sizes in units of Collective::count elements:
enum class CollectiveKind : uint8_t {
  //               input        output
  kAllReduce,      // 1            1
  kReduceScatter,  // N            1            rank r gets part r of the reduction
  kAllGather,      // 1            N
  kBroadcast,      // 1 at root    1            the root gets a copy too
  kAllToAll,       // N            N            part s of rank r becomes part r of rank s
  kBarrier,        // 0            0
  kSend,           // 1 at root    1 at peer    both ends describe it in the same way
  kPermutation,    // 1            1            rank r sends to rank r + 1, the last to the first
  kGather,         // 1            N at root    an incast
  kRollCall,       // 1            1            the library's own: see opening.h
  kReduce,         // 1            1 at root

  // These go by Collective::pair_counts.
  kUnevenAllToAll,
  kUnevenGather,
  kUnevenScatter,
};

// For all-reduce. Only kAuto, kAutoFixed and kTwoLevel look at the topology; the rest keep the
// members' order.
enum class Algorithm : uint8_t {
  kAuto,
  kRing,
  kHalvingDoubling,
  kAutoFixed,  // As kAuto, but nothing that is measured changes the order of a sum.
  kRecursiveDoubling,
  kCirculant,
  kTwoLevel,
};

inline constexpr std::array<std::string_view, 7> kAlgorithmNames = {
    "auto",      "ring",     "halving-doubling", "auto-fixed", "recursive-doubling",
    "circulant", "two-level"};

// Whether the size of the tensor decides the pattern.
constexpr bool chooses_by_size(Algorithm algorithm) {
  return algorithm == Algorithm::kAuto || algorithm == Algorithm::kAutoFixed;
}

// Empty for an unknown value.
std::string_view name_of(CollectiveKind kind);
std::string_view name_of(Algorithm algorithm);

bool reduces(CollectiveKind kind);

// An all-reduce gives no host more operands than this for one byte.
inline constexpr int kMostOperands = 1024;

// One rank's counts in a collective where only the two ends of each part know its size.
struct PairCounts {
  std::vector<uint64_t> sent;      // To each rank that receives: all of them, or the root.
  std::vector<uint64_t> received;  // From each that sends.

  bool operator==(const PairCounts&) const = default;
};

// What every rank of a group must ask for alike. Fields that the kind does not use are ignored.
struct Collective {
  CollectiveKind kind = CollectiveKind::kAllReduce;
  Algorithm algorithm = Algorithm::kAuto;
  Element element = Element::kFloat32;
  Reduction reduction = Reduction::kSum;
  uint64_t count = 0;
  int root = 0;
  int peer = 0;
  int tag = 0;
  uint8_t spares_root = 0;  // Unless it is 0, the root of a broadcast has no output.

  // In place of `count`, for an all-gather or a reduce-scatter whose parts differ: one for each
  // rank.
  std::vector<uint64_t> counts;

  // By rank. A call has its own rank's, and a plan needs those of all its host's ranks.
  std::map<int, PairCounts> pair_counts{};

  bool operator==(const Collective&) const = default;
};

// Accepts any bits that a client sent. The functions below it, but for plan(), need a valid one.
Status validate(const Collective& collective, const Roster& roster);

// For Request::description: equal exactly when two ranks ask for the same thing of the same roster.
// `type_name` says what the elements stand for, if the application has told.
std::string describe(const Collective& collective, const Roster& roster,
                     std::string_view type_name = {});

struct BufferSizes {
  uint64_t input_bytes = 0;
  uint64_t output_bytes = 0;
};

// What one rank must provide. No input may overlap any output: inputs are never written, and are
// read again after a restart.
BufferSizes buffer_sizes(const Collective& collective, const Roster& roster, int rank);

// Of the partials in a pattern that reduces in pairs, round after round (see summation.h).
unsigned widening_for_rounds(const Collective& collective);

// Of the partial that a row of a two-level all-reduce gives to a column.
unsigned widening_for_rows(const Collective& collective);

// Of an all-reduce.
Load load_of(const Collective& collective, const Roster& roster, const Settings& settings);

// No schedule with a sponsor has more streams each way, whatever its relief.
size_t most_streams_with_relief(int members, int lanes);

// Of the Headroom that its narrow partials need, if any.
int binades_of_headroom(const Collective& collective, const Roster& roster);

// However long a round trip is, no larger input is widened unless its algorithm was named.
inline constexpr uint64_t kMostBytesWidened = 8 << 20;

// In a broadcast, say, a host could finish its part although others make another call, or none.
// Applications' calls never do. A scenario's bare traffic may.
// Agreement through the root, for a call that has one, needs no paths but those of its data.
enum class Finish : uint8_t { kAlone, kOnceAllAgree, kOnceAllAgreeThroughRoot };

// The part of host `self`, to be submitted once all of its ranks have asked (for kSend: those of
// the two that it has). It needs Schedule::scratch_bytes of scratch for the whole host, and one
// progress word for each of Schedule::incoming. The same arguments always give the same schedule.
// Of `settings` it uses the shape, the sizes, lanes, and what hops and packets cost. All hosts must
// come to use the same `relief`, which can be other than empty only if may_relieve().
Result<Schedule> plan(const Collective& collective, const Roster& roster, HostId self,
                      const Settings& settings, const Relief& relief = {},
                      Finish finish = Finish::kAlone);

struct CallPlan {
  Schedule schedule;
  std::unique_ptr<Growth> growth;  // For Request::growth, or null. It refers to the roster.
};

// The same, but a call that is_sliced() and has no relief is planned only in part, and the rest
// while it runs. A restarted daemon calls this afresh.
Result<CallPlan> plan_call(const Collective& collective, const Roster& roster, HostId self,
                           const Settings& settings, const Relief& relief = {},
                           Finish finish = Finish::kAlone);

}  // namespace weft
