// How an operation opens its streams, answers its peers' opens, and repeats both.

#include <fmt/core.h>

#include <algorithm>

#include "core/transport/operation.h"

namespace weft {
namespace {

// Streams without gates are opened a few round trips before their turn, not all at once.
constexpr float kRoundTripsOpenedAhead = 3;
constexpr size_t kFewestOpenedAhead = 4;
constexpr size_t kMostOpenedAhead = 512;

constexpr int kRepeatsPerRoundTrip = 8;  // Of opens, amid silence.

// Beyond so many lanes, a host repeats one open in the time that its link takes for so many bytes.
constexpr int kFewLanes = 4;
constexpr int64_t kBytesForAnOpen = 8000;

}  // namespace

void Operation::open_sender(int index, Instant now) {
  const Stream& stream = request_.schedule.outgoing[index];
  std::optional<Ticket> ticket =
      context_.tickets_held.take({request_.id, stream.peer, stream.ordinal});
  const uint64_t slots = StreamMap(stream, context_.slot_bytes).slots();
  const bool needs_open = !ticket || !ticket->fits(request_, stream, slots);
  if (ticket && needs_open) {
    ticket->sender_id = ticket->announced_sender_id(request_);
    ticket->receiver_id = ticket->announced_receiver_id();
    if (!announces_calls(context_.driver) || ticket->incarnation != request_.own_incarnation() ||
        !may_have_ticket(request_, stream, slots, context_.driver)) {
      ticket.reset();
    }
  }
  StreamTable::Holder& holder = ticket ? streams_.issue_agreed(ticket->sender_id, *this)
                                       : streams_.issue(*this, context_.random);
  auto sender = std::make_unique<Sender>(context_, request_, index, saved_, holder.stream_id, now);
  holder.sender = sender.get();
  if (ticket) sender->use_ticket(*ticket, now);
  if (needs_open) {
    outbox_.push_latest(sender->make_open(outbox_.is_backlogged(now), now), request_.id,
                        request_.client);
    deadline_ = std::min(deadline_, sender->open_due_at());
  }
  senders_.add(std::move(sender));
}

void Operation::open_more_senders(Instant now) {
  if (unopened_.empty()) return;
  size_t streams = 0;
  uint64_t slots = 0;
  const auto count = [&](const Sender& sender) {
    // A peer that is late or silent must not keep the others from their turn.
    if (sender.slots_unsent() == 0 || sender.is_unknown_there() || sender.is_unanswered()) return;
    ++streams;
    slots += sender.slots_unsent();
  };
  for (const auto& sender : senders_) count(*sender);

  const auto enough =
      static_cast<uint64_t>(kRoundTripsOpenedAhead * context_.congestion.law().full_rate) /
      context_.timing.lanes() * context_.steering.size();
  while (!unopened_.empty() && senders_.size() < kMostOpenedAhead &&
         (streams < kFewestOpenedAhead || slots < enough)) {
    open_sender(unopened_.pop(), now);
    count(*senders_.back());
  }
}

std::pair<HostId, uint16_t> Operation::origin_of(int incoming) const {
  const Stream& stream = request_.schedule.incoming[incoming];
  return {stream.peer, stream.ordinal};
}

Receiver* Operation::find_receiver(HostId peer, uint16_t ordinal) {
  const auto found = std::ranges::lower_bound(by_origin_, std::pair(peer, ordinal), {},
                                              std::bind_front(&Operation::origin_of, this));
  const bool exists = found != by_origin_.end() && origin_of(*found) == std::pair(peer, ordinal);
  return exists ? &receivers_[*found] : nullptr;
}

Status Operation::receive_open(const Open& open, const Packet& packet, Instant now) {
  Receiver* receiver = find_receiver(packet.source.index(), open.ordinal);
  if (receiver == nullptr && request_.schedule.is_growing) {
    request_.growth->note_open(packet.source.index(), open.ordinal);
    if (Status grown = grow(now); !grown) return grown;
    receiver = find_receiver(packet.source.index(), open.ordinal);
  }
  if (receiver == nullptr ||
      open.fingerprint != fingerprint_of(request_.description,
                                         request_.schedule.incoming[receiver->index()],
                                         receiver->slots())) {
    // Left unanswered, the sender says in words what it is doing, and the error can quote both.
    dissenter_ = packet.source.index();
    if (packet.attempt == 0) return {};
    if (open.description == request_.description) {
      return planned_differently(packet.source.index(), context_.self, request_);
    }
    return Error{ErrorCode::kMismatch,
                 fmt::format("ranks disagree about operation {}: {} calls \"{}\" but {} calls "
                             "\"{}\"; make every rank call the same operations in the same order",
                             request_.id.sequence, packet.source.name(), open.description,
                             host_name(context_.self), request_.description),
                 dissenter_};
  }
  if (!request_.is_file() &&
      !request_.participants->recognize(receiver->peer(), open.incarnation)) {
    return rejoined_with_old_id(receiver->peer());
  }
  // A new sender gets a new stream id, which shuts out whatever the old one left in flight.
  if (packet.stream_id != receiver->sender_id()) {
    streams_.revoke(receiver->stream_id());
    const std::optional<uint64_t> agreed = announced_id(*receiver, packet.stream_id);
    StreamTable::Holder& holder =
        agreed ? streams_.issue_agreed(*agreed, *this) : streams_.issue(*this, context_.random);
    holder.receiver = receiver;
    receiver->bind(holder.stream_id, packet.stream_id);
    if (agreed) receiver->grant();
  }
  // A packet that says nothing new may be a replay, and is no sign of life.
  if (open.serial > receiver->serial()) receiver->heard_at = now;
  // Behind a backlog the last answer was only late, and loss reports would make the next later.
  receiver->receive_open(open, packet.attempt > 0 && !outbox_.is_backlogged(now), now);
  outbox_.for_acks().arrange_ack(*receiver, AckNeed::kNow, now);
  return {};
}

// Where most streams have had no answer, the opens themselves may be what holds the answers up.
Duration Operation::pause_amid_silence() const {
  const auto silent = std::ranges::count_if(senders_, &Sender::awaits_answer);
  if (silent <= 2 * kRepeatsPerRoundTrip || 2 * silent <= std::ssize(senders_)) return 0s;
  return std::min(silent * context_.timing.round_trip / kRepeatsPerRoundTrip,
                  timeout_ / kWaitsPerTimeout);
}

// Every lane repeats its own opens. Those of many lanes, and their answers, could fill a slow link
// and leave no room for data or probes.
Duration Operation::pause_among_lanes() const {
  const int lanes = context_.timing.lanes();
  if (lanes <= kFewLanes) return 0s;
  const int64_t streams = std::ssize(senders_) + context_.meter.operations - 1;
  return std::min(
      context_.settings.link_rate.time_for(kBytesForAnOpen * (lanes - kFewLanes) * streams),
      timeout_ / kWaitsPerTimeout * lanes / kFewLanes);
}

void Operation::repeat_opens(bool is_retry, Instant now) {
  // On a link that control packets fill, an open is unanswered because it has not left yet. To
  // repeat it would lengthen the queue without end, and keep all data behind it.
  const Duration pause =
      std::max(context_.timing.round_trip,
               std::min(context_.crowd.between_looks(request_.client), between_retries() / 4));
  const Instant repeat_at = outbox_.is_backlogged(now) ? now + pause : now;
  const Duration least_pause = pause_amid_silence();
  const Duration between_opens = pause_among_lanes();
  for (const auto& sender : senders_) {
    const auto earliest = [&] { return sender->open_sent_at() + between_opens; };
    const auto due_at = [&] {
      const Instant usual = std::max({sender->open_due_at(), repeat_at, earliest()});
      // It is looked at again meanwhile, since the others may have been answered by then.
      const bool is_held = sender->awaits_answer() && now < sender->open_sent_at() + least_pause;
      return is_held ? std::max(usual, now + context_.timing.round_trip) : usual;
    };
    if ((is_retry && sender->pause_in_a_crowd() == 0s && now >= earliest()) || now >= due_at()) {
      ask_for_forwarding(*sender, now);
      outbox_.push_latest(sender->make_open(outbox_.is_backlogged(now), now), request_.id,
                          request_.client);
      if (!outbox_.is_backlogged(now)) {
        for (Packet& scout : sender->take_round_of_search(now)) outbox_.push(std::move(scout));
      }
    }
    deadline_ = std::min(deadline_, due_at());
  }
}

bool Operation::reopen_to(HostId peer, Instant now) {
  if (outbox_.is_backlogged(now)) return false;
  bool has_reopened = false;
  for (const auto& sender : senders_) {
    if (sender->peer() != peer || !(sender->is_unknown_there() || sender->is_unanswered()) ||
        sender->open_due_at() < now + context_.timing.probe_patience) {
      continue;
    }
    outbox_.push_latest(sender->make_open(/*is_backlogged=*/false, now), request_.id,
                        request_.client);
    has_reopened = true;
  }
  return has_reopened;
}

// A sender that has missed the answer to its open asks again, but on a choked link that can take
// longer than the timeout. This host's link may have room to spare.
void Operation::answer_opens_again(Instant now) {
  if (outbox_.is_backlogged(now)) return;
  for (Receiver& receiver : receivers_) {
    if (receiver.may_have_lost_answer() && receiver.heard_at < now - between_retries()) {
      outbox_.push_latest(receiver.make_ack(now), request_.id, request_.client);
    }
  }
}

void Operation::hurry_opens(Instant now) {
  if (!outbox_.is_backlogged(now) || now < progress_.here() + between_retries()) return;
  for (const auto& sender : senders_) {
    if (!sender->has_started()) {
      outbox_.hurry_open(sender->peer(), sender->stream_id(), request_.id);
    }
  }
}

}  // namespace weft
