#include "core/transport/tickets.h"

#include <algorithm>

#include "core/transport/operation.h"

namespace weft {
namespace {

// A repeated call's data leaves before any word on the receiver's other senders.
constexpr uint64_t kMostSlotsRepeated = 4;

// Of all an operation's streams, were they as long as this one. That bounds what a late host must
// hold, and keeps one all-to-all from pushing out all other tickets.
constexpr uint64_t kMostSlotsInOperation = 512;

}  // namespace

Ticket Ticket::after(const Request& request, const Stream& stream, uint64_t slots,
                     uint64_t sender_id, uint64_t receiver_id) {
  return {.name = {{request.id.group, request.id.sequence + 1}, stream.peer, stream.ordinal},
          .fingerprint = fingerprint_of(request.description, stream, slots),
          .incarnation = request.own_incarnation(),
          .sender_id = StreamTable::successor_of(sender_id),
          .receiver_id = StreamTable::successor_of(receiver_id),
          .has_stand_ins = request.storage->has_stand_ins()};
}

bool Ticket::fits(const Request& request, const Stream& stream, uint64_t slots) const {
  return may_have_ticket(request, stream, slots) && incarnation == request.own_incarnation() &&
         fingerprint == fingerprint_of(request.description, stream, slots);
}

uint64_t Ticket::announced_sender_id(const Request& request) const {
  return StreamTable::successor_of(mix(sender_id, request.schedule.choices));
}

bool may_have_ticket(const Request& request, const Stream& stream, uint64_t slots,
                     const DriverState& driver) {
  const uint64_t most = announces_calls(driver) ? Ticket::kMostSlots : kMostSlotsRepeated;
  if (slots == 0 || slots > most) return false;
  // A receiver that takes messages from any rank learns of each by its open.
  if (request.is_message()) return announces_calls(driver);
  const auto has_bytes_with_peer = [&](const std::vector<Stream>& streams) {
    return std::ranges::any_of(streams, [&](const Stream& each) {
      return each.peer == stream.peer && !each.ranges.empty();
    });
  };
  const Schedule& schedule = request.schedule;
  return !request.is_file() && !schedule.sponsor && request.growth == nullptr &&
         schedule.outgoing.size() * slots <= kMostSlotsInOperation &&
         has_bytes_with_peer(schedule.outgoing) && has_bytes_with_peer(schedule.incoming);
}

void Tickets::keep(Ticket ticket) {
  const Ticket::Name name = ticket.name;
  take(name);
  if (tickets_.size() == kMost) take(tickets_.oldest());
  by_receiver_id_[ticket.receiver_id] = name;
  tickets_[name] = std::move(ticket);
}

std::optional<Ticket> Tickets::take(const Ticket::Name& name) {
  std::optional<Ticket> ticket = tickets_.take(name);
  if (ticket) by_receiver_id_.erase(ticket->receiver_id);
  return ticket;
}

Ticket* Tickets::find_by_receiver_id(uint64_t receiver_id) {
  const auto found = by_receiver_id_.find(receiver_id);
  return found != by_receiver_id_.end() ? find(found->second) : nullptr;
}

std::vector<Ticket::Name> Tickets::with_early_data(const OperationId& operation) const {
  std::vector<Ticket::Name> names;
  for (auto next = tickets_.by_key().lower_bound({operation});
       next != tickets_.by_key().end() && next->first.operation == operation; ++next) {
    const Ticket& ticket = next->second->second;
    if (!ticket.early_data.empty() && ticket.early_data[0].packet.stream_id == ticket.receiver_id) {
      names.push_back(next->first);
    }
  }
  return names;
}

// A receiver that has had an open already has a sender, which has not used this ticket.
void Operation::redeem(const Ticket& ticket) {
  Receiver* receiver = find_receiver(ticket.name.peer, ticket.name.ordinal);
  if (receiver == nullptr || receiver->stream_id() != 0 ||
      !ticket.fits(request_, request_.schedule.incoming[receiver->index()], receiver->slots())) {
    return;
  }
  streams_.issue_agreed(ticket.receiver_id, *this).receiver = receiver;
  receiver->bind(ticket.receiver_id, ticket.sender_id);
  receiver->grant();
}

// For an open that has been accepted. Behind a gate, data that came unasked would have to be
// dropped.
std::optional<uint64_t> Operation::announced_id(Receiver& receiver, uint64_t sender_id) {
  const Stream& stream = request_.schedule.incoming[receiver.index()];
  const Ticket* ticket = context_.tickets_given.find({request_.id, stream.peer, stream.ordinal});
  if (ticket == nullptr || ticket->announced_sender_id(request_) != sender_id ||
      ticket->incarnation != request_.own_incarnation() || receiver.stream_id() != 0 ||
      !receiver.may_grant_all()) {
    return std::nullopt;
  }
  return ticket->announced_receiver_id();
}

}  // namespace weft
