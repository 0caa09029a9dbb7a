#pragma once

#include <cstdint>

#include "core/topology/node_id.h"

namespace weft {

// Tells the ranks that joined a group from any that later join under the same id and numbers. It is
// drawn at random by each rank and lives exactly as long as that rank's memory. Never zero.
using Incarnation = uint64_t;

// How far the receiver of an outgoing stream is known to have come.
enum class Delivery : uint8_t { kNotAccepted, kAccepted, kFinished };

// Who takes part in an operation, and what they have confirmed. It is kept in the ranks' own
// memory, so it survives any restart of the daemon and is lost only together with the data.
class Participants {
 public:
  virtual ~Participants() = default;

  // Stands for all of this host's ranks in the operation.
  virtual Incarnation own_incarnation() const = 0;

  // Remembers the first incarnation that a peer shows in the group, and is false for any other.
  virtual bool recognize(HostId peer, Incarnation incarnation) = 0;

  // Whether the peer has accepted a stream of the group from these ranks, and so would refuse one
  // from their successors.
  virtual bool is_known_to(HostId peer) const = 0;
  virtual void record_known_to(HostId peer) = 0;

  // `stream` is an index into Schedule::outgoing.
  virtual Delivery delivery(int stream) const = 0;
  virtual void record_delivery(int stream, Delivery delivery) = 0;

  // Notes that the receiver has saved this many slots. False if as many had been confirmed before.
  virtual bool record_acknowledged(int /*stream*/, uint64_t /*slots*/) { return true; }
};

}  // namespace weft
