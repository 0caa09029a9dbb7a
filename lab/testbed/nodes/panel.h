#pragma once

#include <array>
#include <atomic>
#include <csignal>
#include <memory>
#include <span>

#include "io/descriptor.h"
#include "lab/network/load_history.h"
#include "lab/testbed/nodes/launcher.h"

namespace weft {

// Tells a node to look at the panel.
inline constexpr int kPanelSignal = SIGUSR1;

// A Fault without pointers, its times on the machine's clock.
struct PostedFault {
  static PostedFault of(const Fault& fault, Instant origin);
  Fault to_fault() const;

  bool is_posted = false;
  FaultKind kind = FaultKind::kDown;
  int link_count = 0;
  std::array<Link, 2> links;
  NodeId node;
  Duration at{};
  Duration until{};
  double share = 0;
  Duration period{};
  Duration delay{};
};

// Written by the launcher alone.
struct Orders {
  std::atomic<uint64_t> edition;  // Odd while it is being changed.
  uint64_t run;                   // A new number makes nodes start their measures afresh.
  int faults_used;
  std::array<PostedFault, Launcher::kMostFaults> faults;
};

// What one life of a node has measured.
struct Tally {
  Counts counts;
  Duration longest_overload{};
  double peak_load = 0;
  std::array<uint64_t, Launcher::kMostFaults> packets_hit{};
  std::array<uint64_t, Launcher::kMostFaults> data_packets_hit{};
  std::array<Duration, Launcher::kMostFaults> last_packet{};  // Zero if there was none.
};

// The highest offset that was ever acknowledged on one stream.
struct Watermark {
  uint64_t stream;
  uint64_t offset;
};

// Written by one node alone, while it lives. Pages that are never touched cost nothing.
struct NodeSlot {
  std::atomic<uint64_t> edition_obeyed;
  std::atomic<int> members_known;    // 0 until it is ready.
  std::atomic<size_t> links_failed;  // In its view.
  std::atomic<uint64_t> verdict_count;
  Tally tally;
  std::array<Watermark, 4096> watermarks;
  std::array<Verdict, 4096> verdicts;      // A ring.
  std::array<LoadHistory, 256> histories;  // Of a switch's first ports, as of its last orders.
};

// The memory that a launcher shares with its nodes: the test bench, which no state machine can see.
// It has no name, so nobody else can reach it and no crash can leave it behind.
class Panel {
 public:
  static Result<std::unique_ptr<Panel>> create(size_t nodes);
  static Result<std::unique_ptr<Panel>> attach(Descriptor memory, size_t nodes);
  ~Panel();

  int descriptor() const { return memory_.get(); }
  Orders& orders() { return *reinterpret_cast<Orders*>(bytes_.data()); }
  NodeSlot& slot(int index) { return reinterpret_cast<NodeSlot*>(&orders() + 1)[index]; }

 private:
  Panel(Descriptor memory, std::span<std::byte> bytes)
      : memory_(std::move(memory)), bytes_(bytes) {}

  Descriptor memory_;
  std::span<std::byte> bytes_;
};

}  // namespace weft
