#pragma once

#include <optional>
#include <vector>

#include "core/base/lru_map.h"
#include "core/transport/request.h"
#include "core/wire/packet.h"

namespace weft {

// Opens for operations that have not started here, kept so that their senders can be answered the
// moment that they do. A sender whose open has been pushed out by then finds out by asking again.
class EarlyOpens {
 public:
  static constexpr size_t kMost = 8192;
  static constexpr size_t kMostQueries = 1 << 16;

  // Replaces any earlier open of the same stream.
  void keep(const OperationId& id, uint16_t ordinal, const Packet& packet, Instant now = kNever);
  std::vector<Packet> take(const OperationId& id);

  // When the first of the operation's opens came, or kNever.
  Instant awaited_since(const OperationId& id) const;

  // A host that is waiting for this one to submit an operation of the group.
  std::optional<HostId> caller_of(GroupId group) const;

  // The sequences of the group's operations that other hosts are waiting for this one to submit.
  std::vector<Sequence> awaited_operations(GroupId group) const;

  // A host that has nothing to send in an operation opens nothing, but asks after it.
  void note_query(const OperationId& id, std::optional<HostId> asker = std::nullopt);
  std::optional<HostId> last_asker_of(const OperationId& id) const;

  // Nobody waits for these any more. Their successes may be forgotten before this would be.
  void note_successes(GroupId group, Sequence first, Sequence last);

  // The sequences of the group's operations that have been asked after. Some may since have begun.
  std::vector<Sequence> queried_operations(GroupId group) const;
  bool was_queried(const OperationId& id) const { return asked_after_.by_key().contains(id); }

  // Whether another host has opened or asked after this operation.
  bool is_awaited(const OperationId& id) const;

 private:
  struct Origin {
    OperationId id;
    HostId host = 0;
    uint16_t ordinal = 0;
    auto operator<=>(const Origin&) const = default;
  };

  struct Kept {
    Packet packet;
    Instant first_came = kNever;
  };

  LruMap<Origin, Kept> opens_;
  LruMap<OperationId, std::optional<HostId>> asked_after_;
};

}  // namespace weft
