#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "lab/scenario/scenario.h"
#include "lab/sim/memory_disk.h"
#include "lab/sim/task.h"
#include "lab/soak/files/shared_name.h"

namespace weft::soak {

// A host's ranks die together with its daemon, and later start again from their first operation,
// under the group's old id.
struct Comeback {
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
  std::vector<Comeback> comebacks;
  bool has_new_input = false;                         // After each comeback.
  std::map<HostId, std::vector<Collective>> dissent;  // What some hosts call instead, by task.
  Duration dissent_lag{};                             // How much later than the others they start.

  // What a host calls for the task at this position in `tasks`.
  const Collective& call_of(HostId host, size_t position) const;

  const std::vector<HostId>& hosts() const { return tasks.front()->roster->hosts(); }
  bool is_file() const { return tasks.front()->durable; }
};

// Trouble that a scenario file cannot describe.
struct Mishap {
  enum Kind : uint8_t { kFullDisk, kChangedSource, kBackup, kControlLoss, kReplay } kind;
  NodeId node;
  Duration at{};
  Duration until{};
  double share = 0;  // Of control messages lost, or of the session's file that fits on the disk.
  int session = 0;
};

// All that one seed stands for. Its times are on the scenario's clock.
//
// First comes a storm of work and faults. Once every task has ended and all passing faults are
// over, there is a finale in which every task must succeed. Lasting faults always leave a path.
struct Plan {
  Scenario scenario;  // The fabric and its faults, without jobs.
  MemoryDisk::Timing disks;
  std::vector<Session> storm;
  std::vector<Mishap> mishaps;
  std::vector<Session> finale;  // Its times count from its own start.
  std::vector<SharedName> shared_names;

  Duration round_trip{};
  Duration storm_ends{};

  // If there is an outage, it outlasts the timeout, and tasks of the storm may fail for it. If not,
  // the timeout outlasts the storm many times over.
  bool has_outage = false;
  Duration timeout{};
  Duration calm_from{};  // When the last passing fault ends.

  // A spine that no fault harms, nor any of its links.
  std::optional<SpineId> spared_spine;

  // A verdict must spare the sound direction of a cable if all loops through that direction are
  // sound. With this it must if even one is, which failure detection does not yet achieve.
  bool one_sound_loop_is_enough = false;

  const Shape& shape() const { return scenario.settings.shape; }
  const Session& session_of(GroupId group) const;
};

Plan draw_plan(uint64_t seed);

// A seed's faults and work, with applications and operators that behave.
Plan draw_orderly_plan(uint64_t seed);

// The three parts of draw_orderly_plan(), in order.
void draw_fabric(Plan& plan, Random& random);
void draw_work(Plan& plan, Random& random);
void draw_trouble(Plan& plan, Random& random);

// Adds shared names to some plans, with faults that are aimed at them and may lengthen the storm.
// It has a random stream of its own, and so leaves the rest of a seed's plan alone.
void draw_shared_names(Plan& plan);

// Adds to some plans groups that misbehave or are demanding, and faults that are aimed at them.
// It draws from a stream of its own, so that the other seeds stay what they were without it.
void draw_group_conduct(Plan& plan);

// Gives some plans unequal cables, jittery hosts, background traffic, and faults that spare small
// packets or come in bursts. It too has a stream of its own.
void draw_rough_world(Plan& plan);

// A group, and one operation, that move about `packets` in all with each operation.
Session draw_group(const Plan& plan, Random& random, int hosts, int operations, int packets);
Collective draw_collective(const Plan& plan, Random& random, const Roster& roster, int packets);

// What each of a plan's faults and mishaps is counted as, such as "kill host, empty disk".
std::vector<std::string> kinds_of_trouble(const Plan& plan);

// For someone who is chasing a failure.
std::string describe(const Plan& plan);

}  // namespace weft::soak
