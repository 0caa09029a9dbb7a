#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "core/topology/topology.h"
#include "lab/scenario/scenario.h"
#include "lab/sim/memory_disk.h"
#include "lab/sim/task.h"
#include "lab/soak/files/shared_name.h"

namespace weft::soak {

// A host's ranks die together with its daemon, and later start again from their first operation,
// under the group's old id.
struct Rejoin {
  HostId host = 0;
  Duration crashes_at{};
  Duration returns_at{};
};

// Ranks that form a group and then do some operations, each host at its own pace.
struct Session {
  Duration start{};
  Duration pause{};  // The longest that a host idles before each operation.
  std::vector<std::shared_ptr<const sim::Task>> tasks;

  int depth = 1;              // How many operations each host keeps in flight.
  bool leaves_early = false;  // A host's ranks exit as soon as their own part is done.
  std::vector<Rejoin> rejoins;
  bool has_new_input = false;                             // After each rejoin.
  std::map<HostId, std::vector<Collective>> other_calls;  // What some hosts call instead, by task.
  Duration other_calls_lag{};  // How much later than the others they start.

  // What a host calls for the task at this position in `tasks`.
  const Collective& call_of(HostId host, size_t position) const;

  const std::vector<HostId>& hosts() const { return tasks.front()->roster->hosts(); }
  bool is_file() const { return tasks.front()->durable; }
};

// A fault that a scenario file cannot describe.
struct ExtraFault {
  enum Kind : uint8_t { kFullDisk, kChangedSource, kBackup, kControlLoss, kReplay } kind;
  NodeId node;
  Duration at{};
  Duration until{};
  double share = 0;  // Of control messages lost, or of the session's file that fits on the disk.
  int session = 0;
};

// A cabling that an operator applies. Cables that it lacks stay plugged in.
struct Recabling {
  Duration at{};
  Topology topology;
};

// The one spine that is sure to work in the end, while all others may be broken in any way.
struct Survivor {
  SpineId spine = 0;
  bool is_drained = false;
};

// All that one seed stands for. Its times are on the scenario's clock.
//
// First comes the fault phase, in which work runs under faults. Once every task has ended and all
// passing faults are over, there is a recovery phase in which every task must succeed. Lasting
// faults always leave a path.
struct Plan {
  Scenario scenario;  // The fabric and its faults, without jobs.
  MemoryDisk::Timing disks;
  Duration wall_clock_error{};  // As in sim::Options.
  std::vector<Session> fault_phase;
  std::vector<ExtraFault> extra_faults;
  std::vector<Session> recovery_phase;  // Its times count from its own start.
  std::vector<SharedName> shared_names;
  std::vector<Recabling> recablings;  // In order. The last is the full grid again.

  Duration round_trip{};
  Duration fault_phase_ends{};

  // If there is an outage, it outlasts the timeout, and tasks of the fault phase may fail for it.
  // If not, the timeout outlasts the fault phase many times over.
  bool has_outage = false;
  Duration timeout{};
  Duration faults_end{};  // When the last passing fault ends.

  // A spine that no fault harms, nor any of its links.
  std::optional<SpineId> spared_spine;
  std::optional<Survivor> survivor;

  // Otherwise a verdict need only name a faulty cable, a blackhole may go without one, and a link
  // may stay out of use while its reverse is faulty.
  bool asks_for_exact_verdicts = true;

  // Nothing is broken, and processors run short. The recovery phase then begins with a rest.
  bool is_only_overloaded = false;

  // Inexact all-reduces of the fault phase, but those by `auto`, must give the bits that it gives
  // with no fault.
  bool asks_for_fixed_bits = false;

  // For modes that draw their calls as they run.
  bool slices_all_reduces() const { return scenario.settings.slicing.fewest_slices > 0; }

  const Shape& shape() const { return scenario.settings.shape; }
  const Session& session_of(GroupId group) const;
  bool has_lacked(Link link, Duration time) const;  // Whether any recabling up to then does.
};

// The two parts of that rest. In the second, the fabric must be as quiet as an idle one.
inline constexpr int kRoundTripsToSettle = 200;
inline constexpr int kRoundTripsOfQuiet = 100;

Plan draw_plan(uint64_t seed, int lanes = 1);

// Another family of seeds, whose hosts start their all-reduces with different plans, change their
// minds and restart, on top of all the usual faults.
Plan draw_disputed_plan(uint64_t seed, int lanes = 1);

// A third family, whose groups repeat calls of one packet, which skip their handshakes.
Plan draw_repetitive_plan(uint64_t seed);

// Repeated calls or disputes, where `auto` charges for packets and goes by a drawn round trip.
Plan draw_plan_with_small_costs(uint64_t seed);

// Sums and averages of every type, which are not exact in it: large ones, small ones and disputed
// ones.
Plan draw_inexact_plan(uint64_t seed);

// A seed's usual or inexact plan, whose calls are made uneven or rooted, and whose sends get tags.
Plan draw_uneven_plan(uint64_t seed);

// Plans of several families, whose ranks copy their tensors in and out while the operations run.
Plan draw_staged_plan(uint64_t seed);

// Groups in which some hosts plan by other settings than the rest.
Plan draw_plan_with_mixed_settings(uint64_t seed, int lanes = 1);

// A seed's usual plan, on disks that are sound but so slow that a few calls outlast a short
// timeout.
Plan draw_plan_with_slow_disks(uint64_t seed);

// A seed's usual plan, in which a client also sends several files to one name without waiting.
Plan draw_plan_with_overlapping_sends(uint64_t seed);

// Lasting faults on many links at once, of kinds that mislead probes, with one spine left.
// Exact verdicts are not yet kept to in such plans: a blackhole can go without one.
Plan draw_plan_with_one_survivor(uint64_t seed, int lanes = 1, bool exact_verdicts = false);

// A seed's usual plan, with a link that loses 2% for good, and enough data afterwards to meet that.
Plan draw_plan_with_a_lossy_link(uint64_t seed);

// Hosts that send in bursts and runs as real drivers do, with the payloads that ship, and that
// receive in batches, in some plans more slowly than their links deliver.
Plan draw_plan_with_bursts(uint64_t seed, int lanes = 1);

// Hosts with several ports, and with any lanes and bursts, that lose ports, leaves and planes.
Plan draw_plan_with_planes(uint64_t seed);

// Hosts and software switches that pay for each packet, and are starved of processor time.
Plan draw_starved_plan(uint64_t seed);

// Sliced all-reduces whose hosts are late, paused, starved and slow by turns, and restart while
// work changes hands.
Plan draw_sliced_plan(uint64_t seed);

// Makes the all-reduces of any plan sliced, and some of its other calls too, and aims restarts at
// them. It has a random stream of its own.
Plan with_slices(Plan plan);

// Moves a plan of one plane to switches that hash, with or without a priority class, whose hosts
// may not know their racks or their rate. It has a random stream of its own.
Plan with_hashing(Plan plan);

// Where the families meet: disputed, inexact, staged, uneven or repeated calls, with bursts, with
// planes, or with both.
Plan draw_combined_plan(uint64_t seed);

SimulatedDriver draw_driver(const Settings& settings, Random& random);
void add_planes(Plan& plan, Random& random);

// What draw_plan() adds to a well-behaved plan.
Plan with_troubles(Plan plan);

// A seed's faults and work, with applications and operators that behave.
Plan draw_well_behaved_plan(uint64_t seed, int lanes = 1);

// Begins the collectives of each group whose ranks come back with a roll call, as the library does
// for all. It draws nothing. Other groups go without, and so test the transport's own guards.
void add_roll_calls(Plan& plan);
void add_roll_call(Session& session);

// With several lanes, even an operation of a few packets is sliced among them.
void set_lanes(Plan& plan, int lanes);

// The three parts of draw_well_behaved_plan(), in order.
void draw_fabric(Plan& plan, Random& random,
                 std::initializer_list<int> payloads = {256, 512, 1003, 1400, 4096, 4096, 8192});
void draw_work(Plan& plan, Random& random, int scale = 1);
void draw_faults(Plan& plan, Random& random);

// Gives a fabric its work and faults, but with only one group in the fault phase, at which restarts
// and slow cables are aimed.
void draw_work_around(Plan& plan, Random& random, Session (*draw_session)(const Plan&, Random&));

// Adds shared names to some plans, with faults that are aimed at them and may lengthen the fault
// phase. It has a random stream of its own, and so leaves the rest of a seed's plan alone.
void draw_shared_names(Plan& plan);

// Adds to some plans groups that misbehave or are demanding, and faults that are aimed at them.
// It draws from a stream of its own, so that the other seeds stay what they were without it.
void draw_group_behaviour(Plan& plan);

// Gives some plans unequal cables, jittery hosts, background traffic, and faults that spare small
// packets or come in bursts. It too has a stream of its own.
void draw_rough_world(Plan& plan);

// Gives some plans a spare leaf, whose hosts work only in the recovery phase, and an operator who
// removes and adds those, spines and cables during the fault phase. It too has a stream of its own.
void draw_recablings(Plan& plan);

// Gives a group's reductions other types, and data that those cannot sum exactly.
void make_inexact(Session& session, uint64_t seed);

// A group, and one operation, that move about `packets` in all with each operation.
Session draw_group(const Plan& plan, Random& random, int hosts, int operations, int packets);
Collective draw_collective(const Plan& plan, Random& random, const Roster& roster, int packets);

// What each of a plan's faults and extra faults is counted as, such as "kill host, empty disk".
std::vector<std::string> kinds_of_faults(const Plan& plan);

// The plan in words, as `weft soak --replay` prints it.
std::string describe(const Plan& plan);

}  // namespace weft::soak
