#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "core/account/call_meter.h"
#include "core/base/last_progress.h"
#include "core/base/result.h"
#include "core/base/sequence.h"
#include "core/base/time.h"
#include "core/base/users.h"
#include "core/transport/growth.h"
#include "core/transport/participants.h"
#include "core/transport/schedule.h"
#include "core/transport/storage.h"
#include "core/wire/packet.h"
#include "core/wire/relief.h"
#include "core/wire/suspect.h"

namespace weft {

// Drawn at random when a group forms, and never used for another. A group fails as a whole: after
// one operation has, all its others do, on every host, and its ranks must form a new one.
using GroupId = uint64_t;

// The same on every host that takes part, and across restarts of any of them.
struct OperationId {
  GroupId group = 0;
  Sequence sequence = 0;

  auto operator<=>(const OperationId&) const = default;
};

struct GroupRank {
  GroupId group = 0;
  int rank = 0;

  auto operator<=>(const GroupRank&) const = default;
};

// A group's operations form queues, each started in order by every rank that has a part in it. The
// collectives are one queue, and count from zero. The sends from one rank to another are a queue of
// their own for each tag, since other ranks know nothing of them.
inline constexpr uint64_t kFirstSendSequence = uint64_t{1} << 63;

constexpr Sequence queue_of(Sequence sequence) {
  return sequence < kFirstSendSequence ? 0 : sequence >> kSendNumberBits;
}

// A queue of sends is numbered by its sender and its receiver. Each has 16 bits there, and four
// among the HighRankBits.
constexpr Sequence send_sequence(uint32_t sender, uint32_t receiver, uint32_t tag,
                                 uint64_t number) {
  const uint64_t pair = sender << 16 | (receiver & 0xffff);
  return with_tag(kFirstSendSequence | pair << kSendNumberBits | number, tag,
                  static_cast<HighRankBits>(sender >> 16 << 4 | receiver >> 16));
}

constexpr int sending_rank(Sequence sequence) {
  return high_rank_bits_of(sequence) >> 4 << 16 | static_cast<uint16_t>(queue_of(sequence) >> 16);
}

constexpr int receiving_rank(Sequence sequence) {
  return (high_rank_bits_of(sequence) & 0xf) << 16 | static_cast<uint16_t>(queue_of(sequence));
}

constexpr OperationId start_of_queue(const OperationId& id) {
  return {id.group,
          id.sequence < kFirstSendSequence ? 0 : id.sequence >> kSendNumberBits << kSendNumberBits};
}

constexpr bool are_in_one_queue(const OperationId& a, const OperationId& b) {
  return a.group == b.group && queue_of(a.sequence) == queue_of(b.sequence);
}

// Groups that compete for a host's link share it in proportion to their weights.
using Weight = int;
inline constexpr Weight kFileWeight = 1;  // Of all files together, and the lowest there is.
inline constexpr Weight kDefaultWeight = 16;
inline constexpr Weight kGreatestWeight = 256;

// Those who wait for an operation. They may give up on their host at any moment, even while it is
// frozen, so it must ask them before it tells a peer that anything is complete.
class Requesters {
 public:
  virtual ~Requesters() = default;

  // An error if any of them has given up.
  virtual Status check_waiting() const = 0;

  // Makes success final, so that none can give up any more. An error if one was first.
  virtual Status claim_success() = 0;

  // Told once of each incoming stream, by its lane, when its storage has all of it.
  virtual void note_stream_stored() {}

  // Until this is true, the last slot of each incoming stream does not count as saved, so no sender
  // can succeed. When it becomes so, their owner calls Transport::storage_advanced.
  virtual bool may_finish_streams() const { return true; }

  // Whether the timeout is to begin again now, because they have held it since the last question.
  virtual bool puts_off_timeout(Instant) { return false; }

  // As in Request. Calls that they start later, and that wait for this one, may shorten it.
  virtual Duration unreachable_timeout() const { return Duration::max(); }
};

// The relief that this host would propose, now that it has reduced so much of the tensor.
using ReliefAdvice = std::function<Relief(const Relief& in_force, uint64_t bytes_reduced)>;

// How this host's ranks came to a call, for its account.
struct CallEntry {
  std::string job;
  Instant first_at = kNever;  // The default stands for when it is submitted.
  Instant last_at = kNever;
  std::optional<int> last_rank;
  bool is_resumed = false;  // An earlier daemon had them.
};

// Asks a host to play its part in an operation. Submitting it again to a restarted daemon, with
// the same storage, resumes it.
struct Request {
  OperationId id;

  // What all ranks must agree on, in words, such as "allreduce sum of 1024 float32 over 8 ranks".
  // Compared between peers, and quoted in the error if they differ. At most 200 bytes.
  std::string description;

  std::vector<HostId> hosts;  // Everyone who is told if it fails here.
  Schedule schedule;
  Storage* storage = nullptr;                      // Must live until the completion has been taken.
  Duration timeout = 10s;                          // Without progress, here or where it waits.
  Duration unreachable_timeout = Duration::max();  // For a host that holds it up.
  Weight weight = kDefaultWeight;
  UserId user = kOperator;  // Whose share of the link it uses: see Turns.
  uint64_t client = 0;      // Tells applications apart, so that none waits behind another's crowd.

  // For a schedule that is growing. It must live as long as the storage. Such a request may have
  // neither side lanes nor requesters so far.
  Growth* growth = nullptr;

  // Which plan the schedule is a part of, for a call that has several.
  std::optional<Relief> relief;
  ReliefAdvice advise_relief;  // Along with a relief.

  // Must live as long as the storage. A file has none: its offers and answers say who takes part.
  Participants* participants = nullptr;
  bool is_file() const { return participants == nullptr; }
  bool is_message() const { return !is_file() && id.sequence >= kFirstSendSequence; }
  Incarnation own_incarnation() const { return is_file() ? 0 : participants->own_incarnation(); }

  // Must live as long as the storage. None if nobody can end the operation but this host.
  Requesters* requesters = nullptr;

  // What the timeout counts from, if not from now, and where to keep later progress for the next
  // daemon. `has_restarted_again` says that this daemon is not the first to start since then.
  std::optional<LastProgress> last_progress;
  std::function<void(Instant at)> keep_progress;
  bool has_restarted_again = false;
  bool has_restarted() const {
    return last_progress && last_progress->restarted_at > last_progress->at;
  }

  // The same for who holds it up, since the daemon under which the timeout runs out may have no
  // time to ask. Only the first of a queue is told, about once a second.
  std::optional<Suspect> suspect;
  std::function<void(const std::optional<Suspect>&)> keep_suspect;
  std::function<void(HostId, Instant now)> on_absence;  // Of a host whose ranks are in no call.

  // Set by the transport, for the slices that it makes (side_lanes.h).
  bool is_on_side_lane = false;

  // What observers are told instead of `id`. A file that starts again from nothing does so in a new
  // group, and must still be seen to repeat itself.
  std::optional<OperationId> known_as;

  // When one of the operations that it waits behind for the link last advanced. That counts as its
  // own progress.
  std::function<Instant()> line_moved_at;

  CallEntry entry;
  std::span<CallMeter> meters;  // Set by the host: that of this lane, and those of the later ones.
};

// A daemon's restart is over sooner. With a round of queries before it, and one for the news to
// spread, whoever waits for such a host still knows within 5 s.
inline constexpr Duration kUntilUnreachable = 1500ms;

// The host's name, what is wrong with it, and what to do.
std::string describe(const Suspect& suspect);

// The error for a group in which `host` has ranks other than those that began it.
Error rejoined_with_old_id(HostId host);

// Why an operation has timed out on a host that has restarted more than once since it advanced.
std::string keeps_restarting(HostId host);

// The error for a call that both hosts make, but by plans that do not fit together.
Error planned_differently(HostId peer, HostId self, const Request& request);

// The error for a request on `self` that still needs `peer`, where the operation has succeeded.
Error finished_without(HostId peer, HostId self, const Request& request);

// The error for an operation that needs a rank which has gone.
Error left_without_starting(int rank, HostId host, std::string_view description);

// Success means that all incoming streams are saved here, and all outgoing ones at their receivers.
struct Completion {
  OperationId id;
  Status status;

  // If set, the status is an error, but nothing has failed: the plan has given way to this greater
  // one. The request is to be planned anew, and submitted again with the progress of the epochs
  // that the two share.
  std::optional<Relief> superseded_by;

  // For a success: when it last made progress. It may have been complete when it was resumed.
  Instant advanced_at{};

  Duration wait_for_peers{};  // See CallAccount. The host sets it.
};

// An unfinished operation, for an operator who wants to know what it is waiting for.
struct OperationReport {
  OperationId id;
  std::string description;
  uint64_t bytes_done = 0;
  uint64_t bytes_in_all = 0;
  Duration since_progress{};
  std::vector<HostId> waiting_for;  // The silent first.
};

struct TransportCounters {
  struct OfPort {
    uint64_t bytes_sent = 0;
    uint64_t bytes_received = 0;
  };
  std::array<OfPort, kMostPorts> ports{};

  uint64_t data_packets = 0;  // Sent, the repeated ones included.
  uint64_t retransmitted_packets = 0;
  uint64_t dropped_packets = 0;  // Missed while queues were long, so probably dropped by one.
  uint64_t lost_packets = 0;     // Missed while they were short.
  uint64_t bytes_sent = 0;
  uint64_t bytes_received = 0;
  uint64_t duplicate_packets = 0;
  uint64_t rejected_packets = 0;  // Malformed, or for a stream that is no more.
  uint64_t shed_messages = 0;     // Control messages that gave way in a full queue of this host.

  TransportCounters& operator+=(const TransportCounters& other);
};

}  // namespace weft
