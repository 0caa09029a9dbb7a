#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "core/control/leader_term.h"

// Turns telemetry into answers to "which link, or which host, is slowing my job?".

namespace weft {

// The gravest first.
enum class ProblemKind : uint8_t {
  kDrainInUse,
  kFailedPlane,
  kFailedSwitch,
  kMismatch,
  kSilentNode,
  kFailedLink,
  kLossyLink,
  kSlowLink,
  kSlowHost,
  kAbsentHost
};
std::string_view name_of(ProblemKind kind);

struct Problem {
  ProblemKind kind;
  std::string subject;
  std::string text;  // Reads on with "since" and the time, if there is one.
  std::optional<Instant> since;
};

// The hosts' verdicts, without those on cables that a change of cabling has left on no path. No
// host probes such a cable, so its last verdict would stand for ever.
std::map<Link, LinkView> verdicts_on_paths(const LeaderTerm& term);

// Hosts know only of links. A switch counts as failed if it has not answered its last poll, and
// hosts have given up on most of its cables to other switches, or on most of those to themselves.
// Once it has long been silent, one dead cable to another switch is enough.
//
// One of several planes is listed too, with all its switches that do not answer, if it has lost the
// leaf of every host that still reports.
std::map<NodeId, Instant> failed_switches(const LeaderTerm& term, Instant now);

// Whether a failed plane explains a switch's failure.
bool is_in_failed_plane(NodeId node, const std::map<NodeId, Instant>& failed, const Shape& shape);

std::vector<Problem> diagnose(const LeaderTerm& term, Instant now);

// The likeliest culprit first.
enum class WaitReason : uint8_t { kSilent, kNotEntered, kExchanging };
std::string_view name_of(WaitReason reason);

struct Awaited {
  HostId host = 0;
  WaitReason reason = WaitReason::kExchanging;
  std::set<uint32_t> ranks;
};

struct OpenOperation {
  CallKey key;
  std::string job;
  std::string description;
  int hosts = 0;
  uint64_t bytes_done = 0;
  uint64_t bytes_in_all = 0;
  double idle_seconds = 0;  // Since the last progress on any host.

  // Hosts that are only waiting in their turn are left out, unless there are no others.
  std::vector<Awaited> waiting_for;
};

// The longest idle first.
std::vector<OpenOperation> open_operations(const LeaderTerm& term, const Shape& shape, Instant now);

// Such as "waits for rank 13 on host1 (has not entered it)".
std::string describe_wait(const OpenOperation& operation);

}  // namespace weft
