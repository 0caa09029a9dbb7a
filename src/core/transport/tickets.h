#pragma once

#include <optional>
#include <unordered_map>
#include <vector>

#include "core/base/lru_map.h"
#include "core/settings/driver_state.h"
#include "core/transport/request.h"
#include "core/wire/arrival.h"

namespace weft {

// Lets a stream of a few packets skip its handshake, if the group's next operation has that very
// stream again. Both ends keep a copy, with stream ids that follow from those that they have just
// used. A ticket is used once. To lose one is harmless: the sender then asks with an open.
//
// Any other short stream of that operation may use it too, but must *announce* its call by an open.
// The data follows without waiting for the answer, and is held until the open has been accepted.
struct Ticket {
  static constexpr uint64_t kMostSlots = 16;

  struct Name {
    OperationId operation;  // The one that it is good for.
    HostId peer = 0;
    uint16_t ordinal = 0;
    auto operator<=>(const Name&) const = default;
  };

  Name name;
  uint64_t fingerprint = 0;
  Incarnation incarnation = 0;  // Of this host's ranks, whose peers have recognised them.
  uint64_t sender_id = 0;
  uint64_t receiver_id = 0;
  bool has_stand_ins = false;  // As its operation's storage has.

  // At the receiver: the data that has come before its operation has started, or before its open.
  std::vector<Arrival> early_data;

  // For the successor of a stream that has just ended.
  static Ticket after(const Request& request, const Stream& stream, uint64_t slots,
                      uint64_t sender_id, uint64_t receiver_id);

  // Whether the same ranks make the same call as when it was issued.
  bool fits(const Request& request, const Stream& stream, uint64_t slots) const;

  // The ids of an announced call, whose data must never pass for that of a repeated one. No answer
  // tells its sender in time how the receiver has planned, so its id says how it has itself.
  uint64_t announced_sender_id(const Request& request) const;
  uint64_t announced_receiver_id() const { return receiver_id ^ kAnnounced; }
  static constexpr uint64_t kAnnounced = 2;
};

// Whether a stream, going either way, may have a ticket. Its hosts must also exchange bytes the
// other way: if the only acknowledgement is lost, those show the sender that its receiver has made
// the same call. A message needs no such sign: see Sender::receive_completed().
bool may_have_ticket(const Request& request, const Stream& stream, uint64_t slots,
                     const DriverState& driver = {});

// Data that follows an open may be sent in vain, and ahead of any word on the receiver's other
// senders. That is a fair price where each message costs more than a short stream's bytes.
inline bool announces_calls(const DriverState& driver) {
  return driver.packets_per_message > 1;
}

// One end's tickets. Nobody says when a group has made its last call, so the oldest make way.
class Tickets {
 public:
  static constexpr size_t kMost = 1024;

  void keep(Ticket ticket);
  std::optional<Ticket> take(const Ticket::Name& name);

  // Null if there is none.
  Ticket* find(const Ticket::Name& name) { return tickets_.find(name); }
  Ticket* find_by_receiver_id(uint64_t receiver_id);

  // Of repeated calls only.
  std::vector<Ticket::Name> with_early_data(const OperationId& operation) const;

 private:
  LruMap<Ticket::Name, Ticket> tickets_;
  std::unordered_map<uint64_t, Ticket::Name> by_receiver_id_;
};

}  // namespace weft
