#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "config/cluster.h"
#include "core/transport/request.h"
#include "io/descriptor.h"
#include "lab/scenario/fault.h"
#include "lab/scenario/record.h"
#include "lab/testbed/kernel/kernel_faults.h"
#include "lab/testbed/nodes/account_log.h"
#include "lab/testbed/nodes/child_process.h"

namespace weft {

class SharedTables;

// Counters. Every field must be a uint64_t, since add() treats them as an array.
struct Counts {
  TransportCounters transport;
  uint64_t resent_acked_bytes = 0;
  uint64_t forged_packets = 0;    // Or damaged: they failed the codec's checks.
  uint64_t socket_overflows = 0;  // Datagrams that the kernel dropped at a full socket.

  void add(const Counts& other, int sign = 1);
};

// What one machine's nodes have measured, across all their restarts. Times are on this machine's
// clock: a Duration here is clock_now().time_since_epoch().
struct Readings : Counts {
  std::map<int, FaultRecord> faults;  // By the id given to inject().
  std::vector<Verdict> verdicts;
  std::optional<double> overload_ms;
  std::optional<double> peak_load_2ms;
  double cpu_seconds = 0;
  uint64_t peak_rss_bytes = 0;        // All nodes' peaks, added up.
  uint64_t largest_daemon_bytes = 0;  // The most that any host holds, shared buffers aside.
};

// A node that ended without being asked to.
struct NodeCrash {
  NodeId node;
  Error error;  // Quotes the end of its log.
};

// Starts one machine's nodes, injects their faults and reads their meters. No node outlives it.
//
// It reaches its nodes through memory that only they inherit, so nobody else can inject a fault,
// and what a node measured survives its death. Not safe for use by two threads at once.
class Launcher {
 public:
  // Fails if they are already running, or if one of their ports is taken.
  static Result<std::unique_ptr<Launcher>> open(const Cluster& cluster, int machine);
  ~Launcher();

  const std::vector<NodeId>& nodes() const { return cluster_.machines()[machine_].nodes; }

  Status start_all(const std::vector<NodeId>& except = {});
  Status start(NodeId node);
  bool is_running(NodeId node) const;

  // Whether every running node is ready and holds every link to be healthy, and every running host
  // knows of `hosts` members. Switches that start far apart fail each other at first.
  bool is_up(int hosts) const;
  std::vector<NodeId> not_up(int hosts) const;
  Status wait_until_up(int hosts, Duration patience);

  // Hosts and controllers that may yet refuse their state directories, and end. Hosts join without
  // waiting for a disk, or for a controller.
  std::vector<NodeId> judging_disks() const;

  // As in a crash. Returns once the process is gone.
  void kill(NodeId node);
  void pause(NodeId node);
  void resume(NodeId node);

  // For a node that is not running. kOld brings back what keep_disk() saw.
  Status keep_disk(NodeId node);
  Status change_disk(NodeId node, DiskFate fate);

  // Starts a fault whose `at` and `until` count from `origin`, or replaces the one with this id.
  // Every machine should be given every fault, those on nodes too, since the meters need them; but
  // killing and pausing are up to the caller. Ids are below kMostFaults.
  static constexpr int kMostFaults = 256;
  void inject(int id, const Fault& fault, Instant origin);
  void heal(int id);

  // Nodes apply faults by themselves, but kernel switches do not. Call this after inject() and
  // heal(), and whenever a fault begins or ends.
  Status apply_kernel_faults();

  // Call it now and then, or on SIGCHLD.
  std::vector<NodeCrash> take_crashes();

  Readings read();

  // As of the last read(). Empty unless the link leaves a switch of this machine.
  std::vector<LoadSpan> load_of(Link link);

  // Of the calls that this machine's hosts have ended since reset().
  std::vector<AccountLog::Entry> accounts();

  // Forgets all faults and readings, for a new run on a fabric that stays up.
  void reset();

 private:
  struct Child {
    int slot = 0;  // Its index in the shared tables.
    std::optional<ChildProcess> process;
    bool paused = false;
    uint64_t verdicts_taken = 0;
    uint64_t peak_rss_bytes = 0;
  };

  Launcher(const Cluster& cluster, int machine);

  Status build_kernel_switches();
  bool are_hosts_in_force(const Topology& topology) const;
  void reap(Child& child);
  void take_verdicts(Child& child);
  void notify_nodes();
  void await_answers();

  Cluster cluster_;
  int machine_;
  Descriptor lock_;
  std::unique_ptr<SharedTables> tables_;
  std::unique_ptr<KernelFabric> kernel_fabric_;  // Both are null for other kinds of switch.
  std::unique_ptr<KernelFaults> kernel_faults_;
  std::map<NodeId, Child> children_;
  Readings settled_;  // From processes that have ended, and all verdicts.
  double cpu_seconds_at_reset_ = 0;
};

// A machine's nodes and then, with switches of the kind `memory`, its planes.
std::vector<NodeId> processes_of(const Cluster& cluster, int machine);

// The process whose Launcher runs this machine's nodes, if there is one.
std::optional<pid_t> find_launcher(const Cluster& cluster, int machine);
Error already_running(const Cluster& cluster);

}  // namespace weft
