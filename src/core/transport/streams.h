#pragma once

#include <vector>

#include "core/transport/departures.h"
#include "core/transport/plans.h"
#include "core/wire/arrival.h"

namespace weft {

// One lane's streams. It hands each packet to the stream that it belongs to, and answers for
// streams that are not here yet, or any more. What they send leaves by Egress.
class Streams {
 public:
  Streams(Context& context, OperationTable& operations, Egress& egress, Plans& plans,
          Departures& departures, Lifecycle& lifecycle)
      : context_(context),
        operations_(operations),
        egress_(egress),
        plans_(plans),
        departures_(departures),
        lifecycle_(lifecycle) {}

  // Opens the operation's streams, and gives them what has come early. That may end it.
  void start(Operation& operation, Instant now);

  // Data is taken in batches. One must be ended before any other call.
  void receive_data(const Arrival& arrival, Instant now);
  void end_batch(Instant now);

  void receive_ack(const Packet& packet, Instant now);
  void receive_open(const Packet& packet, Instant now);

 private:
  void end_batch_of(Operation& operation, Receiver& receiver, Instant now);
  void redeem(Ticket::Name name, Instant now);
  void receive_early_data(const Ticket& ticket, Instant now);
  bool redeem_or_hold(const Arrival& arrival, Instant now);

  Context& context_;
  OperationTable& operations_;
  Egress& egress_;
  Plans& plans_;
  Departures& departures_;
  Lifecycle& lifecycle_;
  std::vector<uint64_t> in_batch_;  // The ids of the streams that have data not yet followed up.
};

}  // namespace weft
