#pragma once

#include <array>
#include <atomic>
#include <csignal>
#include <memory>
#include <span>

#include "core/base/random.h"
#include "core/topology/labels.h"
#include "io/descriptor.h"
#include "lab/network/link_measures.h"
#include "lab/network/load_history.h"
#include "lab/testbed/nodes/account_log.h"
#include "lab/testbed/nodes/core_wait_meter.h"
#include "lab/testbed/nodes/launcher.h"

namespace weft {

// Tells a node to read the fault table again.
inline constexpr int kFaultTableSignal = SIGUSR1;

// A Fault without pointers, its times on the machine's clock.
struct FaultEntry {
  static FaultEntry of(const Fault& fault, Instant origin);
  Fault to_fault() const;

  bool is_used = false;
  FaultKind kind = FaultKind::kDown;
  int link_count = 0;
  std::array<Link, 2> links;
  NodeId node;
  Duration at{};
  Duration until{};
  double share = 0;
  Duration period{};
  Duration delay{};
  int64_t over = 0;
  bool data_only = false;
  bool by_size = false;
  Duration burst{};
};

// Written by the launcher alone.
struct FaultTable {
  std::atomic<uint64_t> version;  // A sequence lock: odd while the table is being changed.
  uint64_t run;                   // A new number makes nodes start their measures afresh.
  FabricKey switch_secret;        // Switches get this, and never read the fabric's key.
  int faults_used;
  std::array<FaultEntry, Launcher::kMostFaults> faults;
};

// What a node has measured since its process started.
struct Measurements {
  Counts counts;
  Duration longest_overload{};
  double peak_load = 0;
  std::array<uint64_t, Launcher::kMostFaults> packets_hit{};
  std::array<uint64_t, Launcher::kMostFaults> data_packets_hit{};
  std::array<Duration, Launcher::kMostFaults> last_packet{};  // Zero if there was none.

  void take(const LinkMeasures& measures);
};

// The highest offset that was ever acknowledged on one stream.
struct AckedOffset {
  uint64_t stream;
  uint64_t offset;
};

// Tells which host has each number.
inline uint64_t digest_of_hosts(const Labels& labels) {
  uint64_t digest = 0;
  for (const auto& [node, label] : labels) {
    if (node.is_host()) digest += mix(node.index(), label.key());
  }
  return digest;
}

// Written by one node alone, while it lives. Pages that are never touched cost nothing.
struct NodeStats {
  std::atomic<uint64_t> version_applied;
  std::atomic<int> members_known;        // 0 until it is ready.
  std::atomic<bool> has_judged_disk;     // A host or controller has not refused its state.
  std::atomic<int> hosts_unapplied;      // Those of its cabling.toml that are not in force yet.
  std::atomic<uint64_t> hosts_in_force;  // By digest_of_hosts().
  std::atomic<size_t> links_failed;      // In its view.
  std::atomic<uint64_t> verdict_count;
  Measurements measured;
  std::array<AckedOffset, 4096> acked_offsets;
  std::array<Verdict, 4096> verdicts;      // A ring.
  std::array<LoadHistory, 256> histories;  // Of a switch's first ports, as of version_applied.
  AccountLog accounts;
};

// The memory that a launcher shares with its nodes: the fault table, one meter, and then each
// node's statistics. It has no name, so no other process can reach it and no crash can leave it
// behind.
class SharedTables {
 public:
  static Result<std::unique_ptr<SharedTables>> create(size_t nodes);
  static Result<std::unique_ptr<SharedTables>> attach(Descriptor memory, size_t nodes);
  ~SharedTables();

  int descriptor() const { return memory_.get(); }
  FaultTable& fault_table() { return *reinterpret_cast<FaultTable*>(bytes_.data()); }
  CoreWaitMeter& core_waits() { return *reinterpret_cast<CoreWaitMeter*>(&fault_table() + 1); }
  NodeStats& stats(int index) { return reinterpret_cast<NodeStats*>(&core_waits() + 1)[index]; }

 private:
  SharedTables(Descriptor memory, std::span<std::byte> bytes)
      : memory_(std::move(memory)), bytes_(bytes) {}

  Descriptor memory_;
  std::span<std::byte> bytes_;
};

}  // namespace weft
