#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "core/account/call_account.h"
#include "core/topology/shape.h"

namespace weft {

// When half of the hosts had got somewhere, when 90% had, and when the last one had.
struct Quantiles {
  Duration half{};
  Duration most{};
  Duration last{};
};

// Why the last hosts were last.
struct Cause {
  enum class Kind : uint8_t {
    kLateRank,
    kStarvedHost,
    kStarvedRack,
    kSlowCable,
    kFault,
    kCompetingJob,
    kOverload,  // Most hosts were short of processor time.
    kUnknown,   // The call was slow, and the accounts single nothing out.
  };
  Kind kind = Kind::kUnknown;
  std::string culprit;  // A host, a rack's leaf, a link or cable, a switch or a job.
  std::optional<int> rank;
  std::string text;  // The whole finding, with its evidence.
  int calls = 0;     // Only in a median: how many had it.
};

// As in JSON, such as "late_rank".
std::string_view name_of(Cause::Kind kind);

// Where one call's time went, over all its hosts. Times count from when half of them had entered.
struct CallTable {
  uint64_t group = 0;
  uint64_t sequence = 0;
  std::string job;
  std::string description;
  std::string error;
  bool is_running = false;
  int hosts = 0;
  int hosts_heard = 0;  // Whose accounts it rests on.

  Date origin;
  Duration took{};
  Duration longest_stay{};  // Of any host in the call, which no error of a clock can lengthen.
  Duration limit{};
  std::string limit_basis;  // How that was counted.
  Duration round_trip{};

  // "entered", the schedule's phases in the order in which half of the hosts ended them,
  // "finished".
  struct Phase {
    std::string name;
    Quantiles ended;
    HostId last_host = 0;
  };
  std::vector<Phase> phases;

  Times shares{};  // From 0 to 1, of the hosts' time in the call until 90% had finished.
  int plans = 1;   // The most that a host made.
  PacketCounts sent{};
  uint64_t repeated_packets = 0;

  std::vector<Cause> causes;  // The weightiest first. None if the call was healthy.

  // For each account that it was joined from, in that order: its `began`, with its clock set right.
  std::vector<Duration> starts;
};

// The accounts are of one call, one from each host that gave one. There must be at least one.
CallTable join(std::span<const CallAccount> accounts, const Shape& shape);

// For a caller that knows the load on the whole fabric, and so a better limit than any host does.
void set_limit(CallTable& table, Duration limit, std::string basis);

// Each figure is the median over the calls, but the shares are the median call's, so that they add
// up. The causes are the commonest, each with how many calls had it. There must be at least one.
CallTable median_of(std::span<const CallTable> calls);

// The index of the call that took longest beyond its limit, or of the first that failed.
size_t slowest_of(std::span<const CallTable> calls);

}  // namespace weft
