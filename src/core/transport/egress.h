#pragma once

#include <map>
#include <optional>
#include <vector>

#include "core/transport/forwarding.h"
#include "core/transport/outbox.h"
#include "core/transport/port_queue.h"
#include "core/transport/timers.h"
#include "core/transport/turns.h"
#include "core/transport/witnesses.h"
#include "core/wire/burst.h"

namespace weft {

// For a packet that may be lost, late or replayed. The user's earlier ones leave first.
struct Envelope {
  HostId destination = 0;
  std::optional<OperationId> subject;  // It replaces one about the same that has not left yet.
  UserId user = kOperator;
  bool is_repeat = false;  // Earlier ones have been lost, so the path that it takes is checked.
  bool is_answer = false;  // It leaves before any data, whoever its user is.
};

// All that one lane sends. It shares the link between control packets and the data of its streams,
// and among the groups by weight.
class Egress {
 public:
  Egress(Context& context, const OperationTable& operations, Timers& timers);

  PathId send(Packet packet, const Envelope& envelope);
  void send_datagram(Packet packet, const Envelope& envelope, Instant now);  // Heeds `is_repeat`.

  // In place of a receiver, for a stream that has none here.
  void answer_open(const Packet& open_packet, const Ack& ack, Instant now);

  // The answer to a check, which may be a witness's.
  void hear_witness(const Packet& answer, Instant now);

  Outbox& outbox_of(UserId user, bool for_answers = false);
  UserId user_of(GroupId group) const;  // Whose outbox its packets take.
  Turns& turns() { return turns_; }
  Forwarding& forwarding() { return forwarding_; }

  // As in Host.
  bool transmit(Port port, Instant now, Instant start, Burst& burst);
  Instant paced_until() const { return ports_[context_.port].paced_until; }

  bool has_control_waiting(Port port) const {
    return !outbox_.empty() || !ports_[port].control.empty();
  }
  Instant sent_through(Instant now) const { return outbox_.sent_through(now); }

  Instant deadline() const {
    Instant deadline = std::min(outbox_.deadline(), context_.silence_checks.deadline());
    for (const PortState& port : ports_) deadline = std::min(deadline, port.paced_until);
    return deadline;
  }
  void expire(Instant now);

 private:
  struct PortState {
    PortQueue control;
    Instant paced_until = kNever;
    bool is_idle = true;  // It got nothing when it last asked, so only a deadline brings it back.
  };

  bool ask_witnesses(const Packet& packet, Instant now);
  void copy_to_other_planes(const Packet& packet, Instant now);
  void queue_at_its_port(Packet packet, Instant now);
  bool next_burst(Port port, Instant now, Burst& burst);
  bool transmit_progress(Port port, Instant now, Burst& burst);
  bool transmit_data(Port port, Instant now, Burst& burst);
  std::optional<double> transmit_control_of(UserId tenant, Packet& packet, Instant now);

  Context& context_;
  const OperationTable& operations_;
  Timers& timers_;
  Outbox outbox_;
  std::map<UserId, Outbox> tenants_outboxes_;
  std::map<UserId, Outbox> tenants_answers_;  // To offers of files. `outbox_` serves them.
  Turns turns_;  // The operations that have started and have something to send.
  Forwarding forwarding_;
  std::unique_ptr<Witnesses> witnesses_;  // Only where switches hash.
  std::vector<PortState> ports_;
  int bytes_owed_to_data_ = 0;  // In return for control packets that have filled the link.
  bool news_was_last_ = false;
};

}  // namespace weft
