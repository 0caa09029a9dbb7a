#include "core/transport/sender.h"

#include <algorithm>

namespace weft {

Sender::Sender(Context& context, const Request& request, int index, std::span<const uint64_t> saved,
               uint64_t stream_id, Instant now)
    : context_(context),
      request_(request),
      stream_(request.schedule.outgoing[index]),
      index_(index),
      saved_(saved),
      map_(stream_, context.slot_bytes),
      scoreboard_(context.settings.shape.spines),
      paths_(context.steering.paths().to_host(stream_.peer)),
      windows_(context.congestion.windows_to(stream_.peer)),
      stream_id_(stream_id),
      waiting_since_(now),
      moved_at_(now) {}

bool Sender::transmit(Packet& packet, Instant now, Instant& paced_until) {
  const std::optional<uint64_t> repeat = scoreboard_.next_repeat();
  const uint64_t slot = repeat.value_or(scoreboard_.next_new());
  if (slot >= limit_ || (!repeat && !has_new_data()) || is_unanswered() || unknown_there_) {
    return false;
  }
  if (has_no_path()) return false;
  const Piece piece = map_.piece(slot);
  if (!request_.storage->prepare_read(piece.range, piece.at, piece.length)) return false;

  if (!std::exchange(is_sending_, true) && windows_.last_hop().is_idle()) {
    windows_.last_hop().start_among(contenders_, context_.random, now);
  }
  if (const Instant opens_at = std::max(windows_.opens_at(), share_opens_at_); opens_at > now) {
    paced_until = std::min(paced_until, opens_at);
    return false;
  }
  if (paths_ != nullptr && paths_->opens_at() > context_.start) {
    context_.throttled_until = std::min(context_.throttled_until, paths_->opens_at());
    paced_until = std::min(paced_until, paths_->opens_at());
    return false;
  }

  packet.stream_id = receiver_id_;
  if (const auto spare = paths_ != nullptr ? paths_->take_scout() : std::nullopt) {
    context_.steering.paths().address(packet, peer(), *spare);
    return true;
  }

  if (scoreboard_.in_flight() == 0) waiting_since_ = now;
  if (!repeat) moved_at_ = now;
  const SpineId spine =
      paths_ != nullptr ? paths_->choose_for_data(peer(), context_.start) : kNoSpine;
  context_.steering.paths().address(packet, peer(), spine);
  packet.attempt = scoreboard_.record_send(slot, spine, now);
  packet.wants_ack = repeat.has_value() || windows_.last_hop().is_small();
  packet.offset = slot * context_.slot_bytes;
  packet.length = static_cast<uint16_t>(piece.length);
  packet.payload = request_.storage->read(piece.range, piece.at, piece.length);
  windows_.packet_sent(now);
  ++charged_;
  if (share_ < 1) {
    // A sender that wakes late may make up for a little of it.
    share_opens_at_ = std::max(share_opens_at_, now - context_.timing.ack_delay) +
                      scaled(context_.timing.packet, 1.0 / share_);
  }

  ++context_.counters.data_packets;
  context_.counters.retransmitted_packets += repeat.has_value();
  context_.counters.bytes_sent += piece.length;
  return true;
}

bool Sender::was_accepted() const {
  return request_.is_file() ? has_started()
                            : request_.participants->delivery(index_) != Delivery::kNotAccepted;
}

Status Sender::recognize_receiver(const Ack& ack) {
  if (request_.is_file() || request_.participants->recognize(peer(), ack.incarnation)) return {};
  return rejoined_with_old_id(peer());
}

// The receiver has compared fingerprints and incarnations only if it once accepted this stream.
// Otherwise what it finished was another call, or this one with the ranks that were here before.
Result<bool> Sender::receive_completed(const Ack& ack) {
  if (!request_.is_file() && !was_accepted()) {
    return finished_without(peer(), context_.self, request_);
  }
  if (const Status same = recognize_receiver(ack); !same) return same.error();
  finish();
  return true;
}

void Sender::finish() {
  finished_ = true;
  if (!request_.is_file()) request_.participants->record_delivery(index_, Delivery::kFinished);
}

Result<bool> Sender::receive(const Ack& ack, Instant now) {
  if (ack.standing == Ack::Standing::kCompleted) return receive_completed(ack);
  if (ack.standing == Ack::Standing::kNotSubmitted) {
    if (ack.serial != serial_) return false;
    unanswered_opens_ = 0;
    unknown_there_ = true;
    release_windows();  // What was sent to its last life will never be acknowledged.
    return false;
  }
  if (ack.limit > map_.slots()) return false;
  if (ack.stream_id != receiver_id_ || !has_started()) {
    if (!is_fresh_answer(ack)) return false;
    if (const Status same = recognize_receiver(ack); !same) return same.error();
    adopt_receiver(ack, now);
  }

  const uint64_t arrived = scoreboard_.arrived();
  const bool has_advanced = ack.received > received_ || ack.saved > acknowledged_;
  if (has_advanced || ack.limit > limit_ || !ack.receipts.empty()) waiting_since_ = now;
  if (has_advanced || ack.limit > limit_) moved_at_ = now;
  unanswered_opens_ = 0;
  unknown_there_ = false;
  contenders_ = ack.contenders;
  share_ = ack.share;
  if (is_sending_ && !ack.receipts.empty()) windows_.last_hop().follow_contenders(contenders_);
  limit_ = std::max(limit_, ack.limit);
  received_ = std::max(received_, ack.received);
  request_.storage->delivered(index_, received_ * context_.slot_bytes);

  scoreboard_.apply(ack);
  if (ack.serial == serial_) scoreboard_.record_answer(open_sent_at_);
  learn(ack, now);
  find_losses(now);
  charge_windows(scoreboard_.in_flight());

  if (ack.saved > acknowledged_) {
    acknowledged_ = ack.saved;
    if (acknowledged_ == map_.slots()) finish();
    context_.observer.stream_acknowledged(request_.known_as.value_or(request_.id), index_,
                                          ack.saved * context_.slot_bytes);
  }
  return has_advanced || scoreboard_.arrived() > arrived;
}

// A new stream id means that the receiver has started, or started again, and has only what it says.
// It is believed only in answer to an open sent since the last start, which no replay can be.
bool Sender::is_fresh_answer(const Ack& ack) const {
  return ack.serial > serial_at_start_ && ack.serial <= serial_ && ack.stream_id != 0;
}

void Sender::adopt_receiver(const Ack& ack, Instant now) {
  if (!request_.is_file()) {
    request_.participants->record_known_to(peer());
    request_.participants->record_delivery(index_, Delivery::kAccepted);
  }
  serial_at_start_ = serial_;
  receiver_id_ = ack.stream_id;
  release_windows();
  scoreboard_.restart_at(ack.received);
  ack_watch_.restart_at(ack);
  limit_ = received_ = ack.received;
  acknowledged_ = std::min(acknowledged_, ack.saved);
  waiting_since_ = moved_at_ = now;
  context_.observer.stream_started(request_.known_as.value_or(request_.id), index_,
                                   ack.received * context_.slot_bytes);
}

void Sender::learn(const Ack& ack, Instant now) {
  if (const auto spine = ack_watch_.receive(ack, context_.timing.probe_return, now)) {
    context_.steering.report_lost_ack(peer(), *spine, now);
  }

  // A stamp is only a hint, and one flipped bit in it must not read as an hour in a queue.
  const Duration longest = 4 * context_.timing.queue_unit;
  for (const Receipt& receipt : ack.receipts) {
    std::array<Duration, kHops> delays;
    for (int hop = 0; hop < kHops; ++hop) {
      delays[hop] = std::clamp(receipt.stamps[hop].delay(), -longest, longest);
    }
    if (receipt.attempt != Receipt::kScout) {
      windows_.learn(delays);
      last_hop_delay_ = std::max(Duration(), delays[kLastHop]);
    }
    if (receipt.trimmed) {
      ++context_.counters.trimmed_packets;
      windows_.shrink_for_trim(static_cast<Hop>(std::ranges::max_element(delays) - delays.begin()));
    }
    if (paths_ != nullptr && receipt.spine < context_.settings.shape.spines) {
      paths_->learn(
          {receipt.spine, delays[kUplink], delays[kDownlink], receipt.attempt == Receipt::kScout},
          now);
    }
  }
}

void Sender::find_losses(Instant now) {
  const Duration reordering =
      scaled(context_.timing.round_trip, context_.settings.tuning.reorder_allowance);
  scoreboard_.find_losses(
      [&](SpineId spine) {
        return reordering + (paths_ != nullptr ? 2 * paths_->queueing_delay(spine) : Duration());
      },
      2 * last_hop_delay_,
      [&](SpineId spine, Duration overdue) {
        if (paths_ != nullptr) paths_->learn_overdue(spine, overdue, now);
        ++context_.counters.lost_packets;
        windows_.last_hop().shrink_for_loss();
        context_.steering.report_loss(peer(), spine, now);
      });
}

void Sender::charge_windows(int packets) {
  windows_.add_in_flight(packets - std::exchange(charged_, packets));
}

Instant Sender::open_due_at() {
  const bool awaits_receiver = !has_started() || scoreboard_.in_flight() > 0 ||
                               unanswered_opens_ > 0 || unknown_there_ || slots_unsent() == 0 ||
                               (scoreboard_.next_new() >= limit_ && has_new_data());
  if (!awaits_receiver) return kNever;

  const Timing& timing = context_.timing;
  // A repeat starts the wait afresh. If repeats lead nowhere, the questions after each may be what
  // fills the fabric, so they too grow rarer.
  const Duration fruitless = std::min((waiting_since_ - moved_at_) / 8, request_.timeout / 64);
  const Duration usual =
      std::max(fruitless, timing.round_trip * 3 / 2 + timing.ack_delay + 2 * last_hop_delay_);
  if (open_sent_at_ <= waiting_since_) return waiting_since_ + usual;

  // Ask less often the longer the wait. A receiver that has answered will speak up by itself when
  // it has news, so asking again is only a guard against that one packet being lost.
  const Duration waited = open_sent_at_ - waiting_since_;
  const bool is_urgent = unanswered_opens_ > 0 || scoreboard_.in_flight() > 0;
  const Duration interval = std::max(usual, is_urgent ? waited / 4 : waited);
  return open_sent_at_ + std::min(interval, std::max(usual, request_.timeout / 16));
}

Packet Sender::make_open(Instant now) {
  if (unanswered_opens_ > 0) {
    // Packets to a silent host must not hold room that other destinations could use.
    release_windows();
    context_.steering.report_doubt(peer(), open_spine_, now);
  }
  const Open open{.group = request_.id.group,
                  .sequence = request_.id.sequence,
                  .lane = stream_.lane,
                  .serial = ++serial_,
                  .has_data = has_new_data(),
                  .fingerprint = fingerprint_of(request_.description, stream_, map_.slots()),
                  .incarnation = request_.own_incarnation(),
                  .description = unanswered_opens_ > 0 ? request_.description : std::string()};
  Packet packet = open.to_packet();
  packet.stream_id = stream_id_;
  packet.attempt = static_cast<uint8_t>(std::min(unanswered_opens_++, UINT8_MAX));
  context_.steering.paths().address_control(packet, peer());
  open_spine_ = packet.spine;
  open_sent_at_ = now;
  return packet;
}

}  // namespace weft
