#pragma once

#include <list>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "client/call_counts.h"
#include "client_protocol/member_record.h"
#include "client_protocol/protocol.h"
#include "core/base/sequence_set.h"
#include "core/collective/roster.h"

namespace weft::clients {

// By the incarnation that each ran under: that of the host's ranks together, or of one in a send.
using Successes = std::map<Incarnation, SequenceSet>;

// What other hosts may yet ask after, and a power cut would lose.
struct Unsaved {
  bool failure = false;
  bool successes = false;
};

struct Operation;

// One rank in one group: all that a restarted daemon must be told about it.
struct Membership {
  // These never change.
  GroupKey key{};
  int rank = 0;
  std::vector<HostId> hosts;
  Roster roster;
  MemberNumber number = 0;
  Incarnation incarnation = 0;
  Extent peers;  // Where `record` lies, which begins with the incarnations of the other ranks.
  MemberRecord record;
  uint64_t steps_before = 0;  // Of its predecessors.

  // For the one thread that is in a step.
  uint64_t steps = 0;               // With those before.
  std::optional<Sequence> barrier;  // Of the next, once this rank has called it.

  // Every rank's incarnation. Empty until this one has met them all.
  std::vector<Incarnation> roll() const;

  // Under the client's lock.
  Duration timeout{};
  Duration unreachable_timeout = Duration::max();
  void set_unreachable_timeout(Duration limit);
  bool is_admitted = false;
  bool has_left = false;
  std::list<Extent> borrowed;  // `peers`, in a node that can be handed on without allocating.
  Operation* vote_request = nullptr;
  size_t requests = 0;  // That have not been released.
  CallCounts operations_started;
  Weight weight = kDefaultWeight;
  Successes succeeded;
  std::optional<Error> failure;
  bool fails_alone = false;  // It has left with only receives unfinished, so its group goes on.
  Unsaved unsaved;
  uint64_t first_failed_collective = UINT64_MAX;
  // By the hash of their ranks. The greatest stands for all that follow it.
  std::map<uint64_t, std::set<uint64_t>> unused_subset_numbers;

  // For SpoiltOutputs, under its lock. Successors that take this one's place share its lineage.
  struct Lineage {
    bool is_destroyed = false;
  };
  std::shared_ptr<Lineage> lineage = std::make_shared<Lineage>();
  bool is_failure_known = false;  // To the application.
};

}  // namespace weft::clients
