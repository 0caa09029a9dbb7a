#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "client/call_counts.h"
#include "client_protocol/protocol.h"
#include "core/base/sequence_set.h"
#include "core/collective/roster.h"

namespace weft::clients {

// By the incarnation that each ran under: that of the host's ranks together, or of one in a send.
using Successes = std::map<Incarnation, SequenceSet>;

// One rank in one group: all that a restarted daemon must be told about it.
struct Membership {
  // These never change.
  GroupKey key{};
  int rank = 0;
  std::vector<HostId> hosts;
  Roster roster;
  MemberNumber number = 0;
  Incarnation incarnation = 0;
  Extent peers;  // Where the daemon notes the incarnations of the other ranks.

  // Under the client's lock.
  Duration timeout{};
  bool is_admitted = false;
  bool has_left = false;
  size_t requests = 0;  // That have not been released.
  CallCounts operations_started;
  Weight weight = kDefaultWeight;
  Successes succeeded;
  std::optional<Error> failure;
  uint64_t first_failed_collective = UINT64_MAX;
  // By the hash of their ranks. The greatest stands for all that follow it.
  std::map<uint64_t, std::set<uint64_t>> unused_subset_numbers;
};

}  // namespace weft::clients
