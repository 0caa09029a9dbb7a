#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "core/base/result.h"
#include "core/base/sequence.h"
#include "core/base/time.h"
#include "core/topology/node_id.h"
#include "core/wire/packet.h"
#include "core/wire/relief.h"
#include "core/wire/suspect.h"

// The bodies of the packets that have one, data apart. None is longer than 1,024 bytes or, if that
// is more, a full payload. docs/wire-format.md has the layouts.
namespace weft {

// Starts a stream, and is sent again whenever the sender has heard nothing for too long.
// The packet's stream id is the sender's own, for the acknowledgements to carry.
struct Open {
  static constexpr size_t kLongestDescription = 200;

  uint64_t group = 0;
  Sequence sequence = 0;
  uint16_t ordinal = 0;
  uint32_t serial = 0;  // Counts the stream's opens from 1, so that an answer can say which it saw.
  bool has_data = false;      // It would send now if it were allowed.
  uint64_t fingerprint = 0;   // Of the description, and the stream's length and layout.
  uint64_t incarnation = 0;   // Of the sender's ranks.
  Relief relief;              // Which plan it runs.
  bool is_sponsored = false;  // With a relief: its sponsor has accepted the sender's ranks.
  std::string description;    // Only with a relief, or once the first has gone unanswered.

  Packet to_packet() const;
  static std::optional<Open> from(const Packet& packet);
};

// How a run fared: packets of consecutive slots, with one path and one attempt.
struct Receipt {
  // A copy is data for a slot that had already arrived: it was late, repeated or replayed.
  // A tail probe has one only if the packet that it names has not arrived.
  enum class Of : uint8_t { kData, kScout, kReference, kCopy, kTailProbe };
  static constexpr uint8_t kLastAttempt = 7;  // After which they count from 1 again.
  static constexpr uint16_t kMostPackets = 1024;

  Of of = Of::kData;
  uint64_t slot = 0;
  PathId path = kNoPath;
  uint8_t attempt = 0;

  // The last one's arrival on the receiver's clock less its sending on the sender's, and less the
  // time that its bytes take at each hop, so that packets of all sizes can be compared.
  Timestamp one_way_delay;

  uint16_t count = 1;  // Of packets, from `slot` on.

  bool operator==(const Receipt&) const = default;
};

// Each acknowledgement is a whole picture of its stream, so losing one loses only delay samples.
// Positions count slots, which is offsets divided by the full payload.
struct Ack {
  static constexpr size_t kMostReceipts = 64;
  static constexpr size_t kMostBitmapBytes = 1024;

  // The bitmap must cover the two or three round trips that a repair takes, but an acknowledgement
  // must fit wherever a data packet does.
  static constexpr size_t bitmap_bytes_for(size_t payload_bytes) {
    return std::clamp<size_t>(payload_bytes / 4, 256, kMostBitmapBytes);
  }

  enum class Standing : uint8_t {
    kOpen,
    kNotSubmitted,  // The receiver's application has not got this far.
    kCompleted,     // The operation has succeeded there, for ranks of this `incarnation`.
    kDisputed,      // Put off: it is queued there, or one of two plans has yet to give way.
  };

  Standing standing = Standing::kOpen;
  uint64_t stream_id = 0;          // The receiver's, for data to carry. A new one means a restart.
  uint32_t serial = 0;             // Of the latest open.
  uint16_t contenders = 0;         // How many streams want the receiver's link.
  uint8_t busy_ports = 0;          // Bit n says whether its link in plane n has lately been full.
  bool gives_ticket = false;       // The next operation may send this stream without an open.
  uint8_t number = 0;              // Counts the stream's acknowledgements.
  PathId previous_path = kNoPath;  // The path of the one before.
  uint64_t saved = 0;              // All below would survive a crash.
  uint64_t received = 0;           // All below have arrived.
  uint64_t limit = 0;              // None at or above may be sent.

  // For a receiver that is slower than its link.
  static constexpr int kWaitsInRoundTrip = 8;  // As configured.
  static constexpr int kLongestWait = 0x7fff;
  uint16_t wait = 0;            // For how long packets now wait for its processor, in those units.
  uint16_t window = 0;          // The most that this host may have in flight to one port. 0 is any.
  bool has_overflowed = false;  // It has lately dropped packets itself, so a loss is no path's.

  // These take room on the wire only when they have something to say.
  uint64_t incarnation = 0;  // Of the receiver's ranks, until data shows that the sender knows it.
  uint64_t choices = 0;      // Its Schedule::choices, for as long.
  float share = 1;           // The most of the receiver's link that this stream may use.
  std::optional<Timestamp> echo;  // When a reference that has just arrived was sent.

  // Bit n tells of slot n, counted from `received` rounded down to a multiple of 8.
  std::span<const std::byte> bitmap;
  std::span<const Receipt> receipts;

  Packet to_packet() const;

  // The result points into `packet` and `receipts`.
  static std::optional<Ack> from(const Packet& packet, std::span<Receipt, kMostReceipts> receipts);
};

struct Abort {
  static constexpr size_t kLongestMessage = 1000;

  uint64_t group = 0;
  Error error;

  Packet to_packet() const;
  static std::optional<Abort> from(const Packet& packet);
};

// A host tells its group who holds it up.
struct StallWarning {
  uint64_t group = 0;
  Suspect suspect;

  Packet to_packet() const;
  static std::optional<StallWarning> from(const Packet& packet);
};

// Asks when this operation, or one queued before it, last advanced. A host that sends one to itself
// only tests its cable.
struct ProgressQuery {
  uint64_t group = 0;
  Sequence sequence = 0;
  Instant sent_at;

  // The shortest timeout that depends on the answer: the asker's, or that of a host which waits for
  // the asker. In seconds, it is a power of two.
  Duration timeout = Duration::max();

  Packet to_packet() const;
  static std::optional<ProgressQuery> from(const Packet& packet);
};

struct ProgressReport {
  enum class Standing : uint8_t {
    kWaiting,    // The sender is in this operation, or in one queued before it.
    kSucceeded,  // It is over there, so nothing more will be sent for it.
    kBusy,       // The sender is only in other queues of the group.
    kAbsent,     // It is in none.
  };

  uint64_t group = 0;
  Sequence sequence = 0;
  Instant advanced_at;  // On the asker's clock.
  Standing standing = Standing::kWaiting;
  Instant asked_at{};  // The query's `sent_at`, which a replayed report cannot make look recent.

  // The operation will never start here, since it needs this rank. Also the answer to an open.
  std::optional<int> departed_rank;

  // Other ranks there have started the operation, and wait for this one.
  std::optional<int> late_rank;

  Packet to_packet() const;
  static std::optional<ProgressReport> from(const Packet& packet);
};

}  // namespace weft
