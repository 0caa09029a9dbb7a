#pragma once

#include <map>
#include <optional>
#include <variant>
#include <vector>

#include "core/transport/request.h"

// All that passes between the transport of a host's first lane and those of its side lanes. See
// side_lanes.h.

namespace weft {

// What an operation's unfinished streams know of the host at their other end.
struct AwaitedPeer {
  bool disagrees = false;
  bool has_forgotten = false;  // It denies a stream that it had accepted.
  bool ignores_opens = false;
  bool has_no_path = false;
  bool owes_data = false;
  bool lacks_data = false;  // That has been sent to it.

  // A stream to it gets nothing through. The time is DataEchoes::reached_majority_at(), of that
  // stream's lane.
  bool gets_nothing = false;
  Instant data_echoed_at = kNever;

  void add(const AwaitedPeer& on_other_lane);
};
using AwaitedPeers = std::map<HostId, AwaitedPeer>;

// How one lane's slice of an operation stands.
struct SliceStatus {
  Instant advanced_at;
  bool is_backlogged = false;  // Control packets fill its link.
  Instant acknowledged_at;     // See Operation::acknowledged_at().
  uint64_t bytes_left = 0;
  AwaitedPeers awaited;
};

// For a slice that a lane has been given. One that has ended there ignores it.
struct SliceCommand {
  enum class Kind : uint8_t {
    kStart,
    kReviewStorage,
    kReopen,      // To `peer`.
    kFeed,        // Some host has asked after it.
    kSendEchoes,  // If it gets nothing through to `peer`.
    kSucceed,     // No other plan can follow any more.
    kSetAside,    // It will come back with another plan.

    // Each lane answers these, in order.
    kClaimIfComplete,
    kReport,
    kRelease,  // The answer says that the lane will never touch its memory again.
  };

  Kind kind;
  OperationId id;
  HostId peer = 0;
  Instant at{};  // The first lane's time, for kSendEchoes and kReport.

  bool needs_answer() const { return kind >= Kind::kClaimIfComplete; }
};

struct SliceAnswer {
  SliceCommand::Kind to;
  OperationId id;
  std::optional<SliceStatus> status;  // For kReport, unless the slice has ended.
  Status claim;                       // For kClaimIfComplete.
};

// Operations of one group that have succeeded on this host.
struct SuccessRun {
  GroupId group = 0;
  Incarnation incarnation = 0;
  Sequence first = 0;
  Sequence last = 0;
  UserId user = kOperator;

  static SuccessRun of(const Request& request) {
    const auto [group, sequence] = request.id;
    return {group, request.own_incarnation(), sequence, sequence, request.user};
  }
};
struct RecordSuccesses {
  std::vector<SuccessRun> runs;
};
struct RestoreSuccesses {
  SuccessRun run;
};
struct KeepOutcomes {
  GroupId group = 0;
  bool is_kept = false;
};
struct DropSuperseded {
  GroupId group = 0;
};

// A request is a new slice, which waits until it is started.
using LaneCommand = std::variant<Request, SliceCommand, RecordSuccesses, RestoreSuccesses,
                                 KeepOutcomes, DropSuperseded>;

// A slice has made progress.
struct Advance {
  OperationId id;
  Instant at;
};

// Carries commands to the side lanes, and their answers to Transport::lane_answered().
class LaneChannel {
 public:
  virtual ~LaneChannel() = default;

  // Never waits. The lane obeys its commands in order, at once or at any later time, while its
  // driver holds no pointer into an application's memory. Its time is then `now` or later.
  virtual void post(int lane, LaneCommand command, Instant now) = 0;

  // Returns once all commands have been obeyed and answered. That means to wait out the turn of
  // each busy lane, so it is for rare calls that must answer at once.
  virtual void catch_up() = 0;
};

}  // namespace weft
