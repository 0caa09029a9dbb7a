#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "core/account/table.h"
#include "core/base/result.h"
#include "core/base/time.h"
#include "core/topology/link_state.h"
#include "core/wire/packet.h"

// What the simulator or the testbed measured during a run. All times are on the scenario's clock.
namespace weft {

struct StepRecord {
  Duration start{};  // When the step was released, plus the largest skew of any host.
  Duration end{};    // When the last host held its whole result, or the failure was known.
  Status status;     // ErrorCode::kRefused makes the outcome "refused"; any other, "failed".

  // When each of Workload::transfers() ended. Needed only for a `transfers` job.
  std::vector<Duration> transfer_ends;

  std::vector<HostId> left;  // Those that a job with `survive` has lost in it, in rising order.

  // One for each group or message, but none for files or in a `transfers` job.
  std::vector<CallTable> calls;
  void add_call(std::span<const CallAccount> accounts, const Shape& shape) {
    calls.push_back(join(accounts, shape));
    calls.back().starts = std::vector<Duration>();  // A long run could not keep them all.
  }
};

struct JobRecord {
  std::vector<StepRecord> steps;  // Ends with the first that failed. The rest count as skipped.
  uint64_t wrong = 0;
};

// One call of Observer::link_judged.
struct Verdict {
  LinkState state;
  Duration time{};
};

// From the link layer's meters, for one [[fault]].
struct FaultRecord {
  uint64_t packets_hit = 0;
  uint64_t data_packets_hit = 0;  // Those of them that carried application bytes.
  std::optional<Duration> last_packet;
};

// What was offered to a link between two times.
struct LoadSpan {
  Duration start{};
  Duration end{};
  int64_t bytes = 0;
};

// One machine of a real run.
struct MachineRecord {
  std::string address;
  bool was_lost = false;  // During the run, and all that it had measured with it.
  int cores = 0;
  double node_cpu_seconds = 0;
  double rank_cpu_seconds = 0;    // Mostly the making and checking of data.
  double stolen_cpu_seconds = 0;  // Wanted by the machine, and withheld by its hypervisor.
  uint64_t largest_daemon_bytes = 0;
  uint64_t socket_overflows = 0;
  Duration clock_offset{};  // From the clock of the machine that gathered the result.
  Duration clock_error{};   // The most by which a measurement of that offset can be wrong.
};

struct Record {
  std::string mode;                 // "sim" or "run".
  std::vector<JobRecord> jobs;      // One for each of the scenario's.
  std::vector<FaultRecord> faults;  // Likewise.
  std::vector<Verdict> verdicts;    // In any order.

  // Empty if the links are so slow that load cannot be resolved within 2 ms.
  std::optional<double> overload_ms;
  std::optional<double> peak_load_2ms;

  std::map<Link, std::vector<LoadSpan>> link_loads;  // For pictured_links().

  uint64_t data_packets = 0;
  uint64_t retransmitted_packets = 0;
  uint64_t dropped_packets = 0;
  uint64_t resent_acked_bytes = 0;

  // Simulated only. All that hosts sent from their start, by PacketKind, and the most times that
  // one host gave up a call's plan for another.
  std::array<uint64_t, kPacketKinds> packets_sent{};
  uint64_t replans = 0;

  double wall_seconds = 0;
  double cpu_seconds = 0;
  uint64_t peak_rss_bytes = 0;

  std::vector<MachineRecord> machines;

  // Further figures, added to the result under these names.
  std::vector<std::pair<std::string, double>> extras;
};

}  // namespace weft
