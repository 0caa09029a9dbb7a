#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <cstring>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <tuple>
#include <type_traits>
#include <vector>

#include "core/base/lap.h"
#include "core/collective/collective.h"
#include "core/topology/shape.h"
#include "core/transport/request.h"

// What the client library says to its host's daemon, through a ring in its memory (message_ring.h).
// A Unix socket takes only Hello, Ping, and the orders about files, some of which pass descriptors.
// The daemon answers in that memory too (slot.h), and writes to the socket only once, so a client
// that never reads costs it nothing.
//
// A message is one of the structures below, then a tail whose meaning each describes.
namespace weft::clients {

inline constexpr uint32_t kProtocolVersion = 8;
inline constexpr int kMostRanks = 8 * NodeId::kMostHosts;
inline constexpr size_t kLongestMessage = kMostRanks * sizeof(HostId) + 256;
inline constexpr size_t kLongestJobName = 64;
inline constexpr size_t kLongestReason = 500;   // Of an abort. The rest is cut off.
inline constexpr size_t kLongestTypeName = 48;  // It must fit in an operation's description.
inline constexpr uint32_t kNoSlot = 0xffffffff;

// Where the daemon can be found when systemd runs it: see deploy/weft.service.
inline constexpr char kServiceDirectory[] = "/run/weft";
inline constexpr char kServiceSocket[] = "/run/weft/socket";

enum class MessageKind : uint32_t {
  kHello = 0x77656674,
  kRefusal,
  kPing,
  kJoin,
  kPastSuccesses,
  kSubmit,
  kAbort,
  kLeave,
  kFile,
  kFindCaller,
  kCancelFile,
  kFindSender,
  kNameJob,
  kFindHost,
  kOfferSend,
  kFindFileFailure,
  kReviewTimeouts,
  kAskForVote,
  kSendEcho,
  kWithdrawReceives,
  kRecordFileFailure,
  kForgetFileFailure,
  kFindTag,
  kDependency,
  kOutputSettled,
  kWelcome = kHello - 1,
};

// The secret that admits to a group. The GroupId, which operators and the wire see, is its hash.
using GroupKey = std::array<uint64_t, 2>;

// Chosen by a client to name one of its ranks in one group.
using MemberNumber = uint64_t;

// Part of a client's shared memory.
struct Extent {
  uint64_t offset = 0;
  uint64_t bytes = 0;
};

// Comes first, with the descriptor of the client's memory. Tail: its Presence, if it has one.
struct Hello {
  MessageKind kind = MessageKind::kHello;
  uint32_t version = kProtocolVersion;
};

// Turns a client away. Tail: the reason. This and the start of Hello are the same in every version
// of the protocol, so that a library of any release can say why it is refused.
struct Refusal {
  MessageKind kind = MessageKind::kRefusal;
  std::array<std::byte, 44> unused{};
};

// The answer to a client that is admitted, with the descriptor of its user's log of aborts.
struct Welcome {
  MessageKind kind = MessageKind::kWelcome;
  int host = 0;
  int racks = 0;
  int spines = 0;  // In each plane.
  int hosts_per_rack = 0;
  Rate link_rate;                 // Of all the host's ports together.
  uint64_t round_trip_bytes = 0;  // What they carry in a round trip.
  uint64_t slot_bytes_in_all_lanes = 0;

  Shape shape_of_plane() const { return {racks, spines, hosts_per_rack}; }
};

inline Welcome make_welcome(HostId host, const Settings& settings) {
  const Rate rate = settings.link_rate * settings.shape.planes;
  const double bytes = rate.bytes_in(settings.base_round_trip());
  return {.host = host,
          .racks = settings.shape.leaves,
          .spines = settings.shape.spines,
          .hosts_per_rack = settings.shape.hosts_per_leaf,
          .link_rate = rate,
          .round_trip_bytes = static_cast<uint64_t>(bytes),
          .slot_bytes_in_all_lanes = static_cast<uint64_t>(settings.slot_bytes()) * settings.lanes};
}

// Wakes the daemon, which reads the ring, and then moves the heartbeat.
struct Ping {
  MessageKind kind = MessageKind::kPing;
};

// Tail: the name by which operators are shown the client's groups.
struct NameJob {
  MessageKind kind = MessageKind::kNameJob;
};

// Tail: the HostId of each rank.
struct Join {
  MessageKind kind = MessageKind::kJoin;
  uint32_t slot = kNoSlot;  // None if this rank was admitted before the daemon restarted.
  MemberNumber member = 0;
  GroupKey key{};
  int64_t rank = 0;
  Incarnation incarnation = 0;
  Extent record;  // A MemberRecord. The daemon writes there until it has read the Leave.
};

// Names a rank that is to join a group's successor.
struct Ticket {
  Incarnation incarnation = 0;
  uint64_t host = 0;
};

// Asks for the group's successor to be decided. After a success it is in the MemberRecord.
// Tail: a Ticket for each newcomer, and then 64 bits for the number of the step's barrier among
// the group's collectives, if the rank has called one.
struct AskForVote {
  // As the slot's `found`: the application waits no longer. The message with kNoSlot says to look.
  static constexpr int32_t kInterrupted = -2;
  // Likewise, with a success: nothing is decided, but a rank that has left had passed that barrier.
  static constexpr int32_t kBarrierPassed = -3;
  static Error interruption() { return {ErrorCode::kAborted, "the wait for the vote was ended"}; }

  MessageKind kind = MessageKind::kAskForVote;
  uint32_t slot = 0;
  MemberNumber member = 0;
  uint64_t held = 0;
  uint32_t timeout_ms = 0;
  uint32_t grace_ms = 0;  // Or 0 for the default.
};

// These operations of a group had succeeded before the daemon restarted.
struct PastSuccesses {
  MessageKind kind = MessageKind::kPastSuccesses;
  GroupKey key{};
  Incarnation incarnation = 0;  // As their slots named it.
  Sequence first_sequence = 0;
  Sequence last_sequence = 0;
};

// One rank's part in an operation. Sent again, unchanged, to a restarted daemon.
// Tail: its Finish, and then its type's name, if that has one.
struct Submit {
  MessageKind kind = MessageKind::kSubmit;
  uint32_t slot = 0;
  MemberNumber member = 0;
  uint64_t number = 0;  // Counts a group's collectives, or the sends from one rank to another.
  uint32_t timeout_ms = 0;
  uint32_t receives = 0;  // For kSend, which end this is: a rank may send to itself.
  Collective collective;
  Extent input;
  Extent output;
  Extent workspace;  // For progress and scratch. Only that of the host's first rank is used.
  Extent peers;      // The other ranks' incarnations. The same for all this rank's operations.
  Incarnation incarnation = 0;
  int64_t weight = kDefaultWeight;
  Extent counts;  // The collective's lists, which may be longer than any message: pack_counts().
  double factor = 1;  // As in RankMemory.
  Extent staging;     // A StagingBoard, or nothing.

  // What the message holds, in its order.
  static auto fields_of(auto& self) {
    auto& call = self.collective;
    return std::tie(self.kind, self.slot, self.member, self.number, self.timeout_ms, self.receives,
                    call.kind, call.algorithm, call.element, call.reduction, call.tag, call.count,
                    call.root, call.peer, self.input, self.output, self.workspace, self.peers,
                    self.incarnation, self.weight, self.counts, self.factor, self.staging,
                    call.spares_root);
  }
};

// Slot::timeout_behind_ms has changed for some of this member's operations. With a Sequence for its
// tail, it says instead that the hold on that message's timeout has ended. With an Instant
// after that, it says when the call that has that receive's buffer last advanced.
struct ReviewTimeouts {
  MessageKind kind = MessageKind::kReviewTimeouts;
  MemberNumber member = 0;
};

// The member has started a call that it cannot submit, since a call of another of its queues has
// the buffer. Each queue is named by its sequence 0, or 1 if the member is its receiver.
// With an Instant for its tail, the call waits instead for the memory or the slots of earlier ones,
// in any of the client's groups. That is the latest progress in their slots.
struct Dependency {
  MessageKind kind = MessageKind::kDependency;
  uint32_t has_ended = 0;
  MemberNumber member = 0;
  Sequence queue = 0;
  Sequence awaited_queue = 0;
};

// The copy that was due for this receive has been made or put off: see OutputCopy.
struct OutputSettled {
  MessageKind kind = MessageKind::kOutputSettled;
  MemberNumber member = 0;
  Sequence sequence = 0;
};

// With the kind kWithdrawReceives it ends only the member's receives. Tail: the error's message.
struct Abort {
  MessageKind kind = MessageKind::kAbort;
  ErrorCode code = ErrorCode::kAborted;
  MemberNumber member = 0;
};

// Tail: a FormerMember, if the rank left before this daemon started.
struct Leave {
  MessageKind kind = MessageKind::kLeave;
  MemberNumber member = 0;
};

struct FormerMember {
  GroupKey key{};
  int64_t rank = 0;
};

// With the file's descriptor, sends it; without, asks what became of it. Tail: its name there.
// With the kind kCancelFile, cancels it before asking. With kFindFileFailure, asks only this host
// for a failure that it has recorded: the answer is then 1, with that error, or 0.
struct FileOrder {
  MessageKind kind = MessageKind::kFile;
  uint32_t slot = 0;
  uint64_t transfer = 0;
  uint32_t receiver = 0;
  uint32_t timeout_ms = 0;
};

// Says that the application has been told of a send's failure. With the kind kRecordFileFailure,
// says instead that the library has failed a send which no daemon had. Tail: then the file's name.
struct FailureNotice {
  MessageKind kind = MessageKind::kForgetFileFailure;
  uint32_t slot = 0;  // That the send had. There is no answer.
  uint64_t transfer = 0;
  uint32_t receiver = 0;
  uint32_t offset_in_log = 0;  // As in SendNotes.
};

// Asks which host, if any, has begun an operation of this group that involves this one.
struct FindCaller {
  MessageKind kind = MessageKind::kFindCaller;
  uint32_t slot = 0;
  GroupKey key{};
};

// Asks which rank, if any, has begun a send to this member that no receive has met.
struct FindSender {
  MessageKind kind = MessageKind::kFindSender;
  uint32_t slot = 0;
  MemberNumber member = 0;
  uint32_t tag = 0;
  int32_t last_named = -1;  // The turn is the next one's.
};

// Asks for the lowest tag, from `least` on, for which FindSender would name a rank.
struct FindTag {
  static constexpr int32_t kNone = INT32_MIN;

  MessageKind kind = MessageKind::kFindTag;
  uint32_t slot = 0;
  MemberNumber member = 0;
  int64_t least = 0;
};

// As the tail of FindSender, asks instead whether this rank has left.
struct AskAfter {
  static constexpr int32_t kHasLeft = -2;

  int32_t rank = 0;
};

// Asks whether the receive has begun that will meet a send which the member has yet to start. The
// answer is 1 or 0.
struct OfferSend {
  MessageKind kind = MessageKind::kOfferSend;
  uint32_t slot = 0;
  MemberNumber member = 0;
  uint64_t number = 0;  // As in Submit.
  int32_t receiver = 0;
  uint32_t announces = 0;  // Whether to tell the receiver's host, for FindSender.
};

// Asks for the number of a host. Tail: its name.
struct FindHost {
  MessageKind kind = MessageKind::kFindHost;
  uint32_t slot = 0;
};

// Has the host send a packet to itself, by way of its leaf. The answer is a number that changes
// whenever one has come back.
// If a HostId follows, a full packet goes to that host instead, and only its answers count.
struct SendEcho {
  MessageKind kind = MessageKind::kSendEcho;
  uint32_t slot = 0;
};

constexpr bool is_printable(char letter) {
  return letter >= ' ' && letter <= '~';
}

constexpr bool is_type_name(std::string_view name) {
  return name.size() <= kLongestTypeName && std::ranges::all_of(name, is_printable);
}

// The messages of one lap of a queue. No message has this number, so a question may.
inline constexpr uint64_t kMessagesInLap = (uint64_t{1} << kSendNumberBits) - 1;

// At a million messages a second, this takes a thousand years.
constexpr uint64_t most_operations(const Collective& collective) {
  return collective.kind == CollectiveKind::kSend ? kMessagesInLap << kLapBits : kFirstSendSequence;
}

constexpr Sequence sequence_of(const Collective& collective, uint64_t number) {
  if (collective.kind != CollectiveKind::kSend) return number;
  return in_lap(
      send_sequence(collective.root, collective.peer, collective.tag, number % kMessagesInLap),
      number / kMessagesInLap);
}

// The rank that sends in the operation with this sequence, if it is a send to `receiver` with
// `tag`.
constexpr std::optional<int> sender_in(Sequence sequence, int receiver, uint32_t tag) {
  if (sequence < kFirstSendSequence || tag_of(sequence) != tag ||
      receiving_rank(sequence) != receiver) {
    return {};
  }
  return sending_rank(sequence);
}

template <typename Message>
std::string encode(const Message& message, std::string_view tail = {}) {
  static_assert(std::is_trivially_copyable_v<Message>);
  std::string bytes(reinterpret_cast<const char*>(&message), sizeof message);
  return bytes.append(tail);
}

inline uint32_t to_milliseconds(Duration duration) {
  return static_cast<uint32_t>(std::chrono::ceil<std::chrono::milliseconds>(duration).count());
}

// Takes a structure off the front of `bytes`, and leaves the tail.
template <typename Message>
std::optional<Message> take(std::string_view& bytes) {
  if (bytes.size() < sizeof(Message)) return std::nullopt;
  Message message;
  std::memcpy(static_cast<void*>(&message), bytes.data(), sizeof message);
  bytes.remove_prefix(sizeof message);
  return message;
}

template <>
inline std::string encode(const Submit& message, std::string_view tail) {
  std::string bytes;
  bytes.reserve(sizeof message + tail.size());
  const auto put = [&](const auto&... field) {
    (bytes.append(reinterpret_cast<const char*>(&field), sizeof field), ...);
  };
  std::apply(put, Submit::fields_of(message));
  bytes.append(tail);
  return bytes;
}

template <>
inline std::optional<Submit> take(std::string_view& bytes) {
  const auto get = [&]<typename Field>(Field& field) {
    const std::optional<Field> taken = take<Field>(bytes);
    if (taken) field = *taken;
    return taken.has_value();
  };
  Submit message;
  const auto get_all = [&](auto&... field) { return (get(field) && ...); };
  if (!std::apply(get_all, Submit::fields_of(message))) return std::nullopt;
  return message;
}

}  // namespace weft::clients
