#pragma once

#include <atomic>
#include <optional>
#include <string>
#include <vector>

#include "core/files/file_request.h"
#include "core/membership/messages.h"
#include "lab/scenario/record.h"
#include "lab/sim/inbox.h"
#include "lab/sim/task.h"

namespace weft::sim {

class SimulatedNode;

// An application on one host has seen its part of a step end.
struct Ending {
  std::shared_ptr<const Task> task;
  HostId host = 0;
  Instant time;
  Status status;
  std::optional<std::string> flaw;        // It was reported as good, and is not.
  FilePhase phase = FilePhase::kUnknown;  // What the receiver has said of a file.
  OutputsByRank inexact_outputs;
  std::optional<membership::Successor> successor;  // See Voters.
};

// Nodes that one thread runs together: the hosts of one leaf, a switch, or the controller.
struct alignas(64) NodeGroup {
  struct SentControl {
    Instant time;
    ControlMessage message;
  };

  std::vector<SimulatedNode*> nodes;

  Instant wake = kNever;  // When one of them next has work, not counting new arrivals.

  // Output of the current window, which the Fabric collects when it ends.
  uint64_t events = 0;
  Instant first_arrival_sent = kNever;
  std::vector<SentControl> sent_control;
  std::vector<Ending> endings;

  alignas(64) std::atomic<bool> has_arrivals = false;  // Set by other threads.
};

}  // namespace weft::sim
