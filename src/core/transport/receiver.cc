#include "core/transport/receiver.h"

#include <algorithm>

namespace weft {

Receiver::Receiver(Context& context, const Request& request, int index, std::span<uint64_t> saved)
    : context_(context),
      request_(request),
      index_(index),
      saved_(saved),
      map_(request.schedule.incoming[index], context.slot_bytes),
      received_(std::min(request.storage->saved(index) / context.slot_bytes, map_.slots())),
      highest_(received_),
      granted_(received_) {
  review_saved();
}

// Progress lives in memory that a client can write, so it is never believed beyond our own count.
uint64_t Receiver::stored_slots() const {
  const uint64_t stored = request_.storage->saved(index_) / context_.slot_bytes;
  return std::clamp(stored, saved_[index_] / context_.slot_bytes, received_);
}

void Receiver::bind(uint64_t stream_id, uint64_t sender_id) {
  stream_id_ = stream_id;
  sender_id_ = sender_id;
  serial_ = 0;
  sender_knows_id_ = false;
  has_given_ticket_ = false;
  receipts_.clear();
  arranged = AckNeed::kNone;
}

void Receiver::receive_open(const Open& open, bool was_answer_lost, Instant now) {
  serial_ = std::max(serial_, open.serial);
  if (was_answer_lost) context_.steering.report_unanswered(peer(), ack_path_, now);
  if (open.has_data && limit() > received_) set_contending(true);
}

uint64_t Receiver::limit() {
  const uint64_t room = request_.storage->writable(index_) / context_.slot_bytes;
  const uint64_t furthest = std::clamp(room, received_, received_ + reorder_slots());
  return std::clamp(map_.frontier(saved_, furthest), received_, furthest);
}

AckNeed Receiver::receive_data(const Packet& packet, Instant now) {
  sender_knows_id_ = true;
  const uint64_t slot = packet.offset / context_.slot_bytes;
  if (packet.kind != PacketKind::kData) {
    if (packet.kind == PacketKind::kReference) {
      echo_ = packet.sent_at;
      add_receipt(packet, Receipt::Of::kReference, received_);
    } else if (!packet.wants_ack) {
      add_receipt(packet, Receipt::Of::kScout, received_);
    } else if (slot < granted_ && !has_arrived(slot)) {
      add_receipt(packet, Receipt::Of::kTailProbe, slot);
      return AckNeed::kNow;
    } else {
      return AckNeed::kNone;
    }
    return AckNeed::kSoon;
  }
  if (slot >= granted_ || slot * context_.slot_bytes != packet.offset ||
      map_.piece(slot).length != packet.length) {
    ++context_.counters.rejected_packets;
    return AckNeed::kNone;
  }

  const bool is_duplicate = has_arrived(slot);
  add_receipt(packet, is_duplicate ? Receipt::Of::kCopy : Receipt::Of::kData, slot);
  if (is_duplicate) {
    ++context_.counters.duplicate_packets;
  } else {
    const Piece piece = map_.piece(slot);
    request_.storage->write(piece.range, piece.at, piece.length, packet.payload);
    context_.counters.bytes_received += piece.length;
    context_.contenders.count_packet(request_.weight, now);
    accept(slot);
    has_news_ = true;
  }

  const bool is_pressing = packet.wants_ack || received_ == map_.slots();
  return is_pressing || std::ssize(receipts_) >= context_.ack_every ? AckNeed::kNow
                                                                    : AckNeed::kSoon;
}

void Receiver::add_receipt(const Packet& packet, Receipt::Of of, uint64_t slot) {
  if (receipts_.size() == Ack::kMostReceipts) return;
  // A copy from long ago still tells of its path's delay, though a receipt cannot name its slot.
  if (slot + reorder_slots() < received_) slot = received_ - reorder_slots();
  const int links = 1 + std::clamp(kHopLimit - packet.hop_limit, 0, int{kHopLimit});
  const Instant first_bit =
      context_.arrived_at - links * context_.settings.link_rate.time_for(packet.link_bytes());
  receipts_.push_back(
      {of, slot, packet.path, packet.attempt, Timestamp::of(first_bit).minus(packet.sent_at)});
}

void Receiver::accept(uint64_t slot) {
  highest_ = std::max(highest_, slot + 1);
  if (slot != received_) {
    if (!bitmap_) bitmap_ = std::make_unique<std::array<std::byte, kBitmapBytes>>();
    byte_of(slot) |= bit_of(slot);
    return;
  }
  for (++received_; has_arrived(received_); ++received_) byte_of(received_) &= ~bit_of(received_);
  set_contending(received_ < map_.slots());
  if (!contending_) bitmap_.reset();
  save();
}

// Progress is recorded before it is acknowledged or opens any gate. So whatever a restart does
// again, nothing has yet been built on.
void Receiver::save() {
  request_.storage->save(index_, received_ * context_.slot_bytes);
  review_saved();
}

int Receiver::work(int most) {
  int done = 0;
  for (; done < most && received_ < map_.frontier(saved_, received_); ++done) {
    const Piece piece = map_.piece(received_);
    Storage& storage = *request_.storage;
    const Terms* terms = map_.terms_of(piece.range);
    storage.write(piece.range, piece.at, piece.length,
                  terms != nullptr ? storage.combine(piece.range, *terms, piece.at, piece.length)
                                   : storage.read(piece.range, piece.at, piece.length));
    highest_ = ++received_;
    save();
  }
  return done;
}

// Every acknowledgement carries the limit, so a sender that is sending needs no other word. One
// that is not is told only of gains worth a packet.
AckNeed Receiver::review_limit() {
  if (stream_id_ == 0) return AckNeed::kNone;
  const uint64_t limit = this->limit();
  if (limit <= granted_) return AckNeed::kNone;
  const uint64_t headroom = granted_ - highest_;
  if (limit == map_.slots() ||
      limit - granted_ >= std::max<uint64_t>(context_.ack_every, headroom)) {
    return AckNeed::kNow;
  }
  return headroom == 0 ? AckNeed::kSoon : AckNeed::kNone;
}

// Behind a gate, data that came unasked would have to be dropped.
bool Receiver::give_ticket() {
  const Stream& stream = request_.schedule.incoming[index_];
  if (!is_finished() || !may_have_ticket(request_, stream, slots()) || has_gates(stream)) {
    return false;
  }
  if (!std::exchange(has_given_ticket_, true)) {
    context_.tickets_given.keep(Ticket::after(request_, stream, sender_id_, stream_id_));
  }
  return true;
}

Packet Receiver::make_ack(Instant now) {
  std::array<std::byte, kBitmapBytes> bitmap;
  size_t bytes = 0;
  if (highest_ > received_) {
    for (uint64_t slot = received_ / 8 * 8; slot < highest_; slot += 8) {
      bitmap[bytes++] = byte_of(slot);
    }
  }
  grant();
  if (std::exchange(has_news_, false)) news_sent_at_ = now;
  // To its senders, a slow cable is like a sound one that has that many more of them.
  const double cable_share = context_.steering.own_cable_share();
  const auto contenders =
      static_cast<int>(context_.contenders.hosts(request_.weight, peer()) / cable_share);
  const Ack ack{.stream_id = stream_id_,
                .serial = serial_,
                .contenders = static_cast<uint16_t>(std::min(contenders, UINT16_MAX)),
                .busy_ports = context_.contenders.is_busy(now, cable_share),
                .gives_ticket = give_ticket(),
                .number = ++acks_sent_,
                .previous_path = ack_path_,
                .saved = saved_[index_] / context_.slot_bytes,
                .received = received_,
                .limit = granted_,
                .incarnation = sender_knows_id_ ? 0 : request_.own_incarnation(),
                .choices = sender_knows_id_ ? 0 : request_.schedule.choices,
                .share = context_.contenders.share(request_.weight, now),
                .echo = std::exchange(echo_, std::nullopt),
                .bitmap = std::span(bitmap).first(bytes),
                .receipts = receipts_};
  Packet packet = ack.to_packet();
  packet.stream_id = sender_id_;
  context_.steering.paths().address_control(packet, peer());
  ack_path_ = packet.path;
  receipts_.clear();
  if (received_ == map_.slots()) receipts_.shrink_to_fit();
  arranged = AckNeed::kNone;
  return packet;
}

void Receiver::set_contending(bool contending) {
  if (std::exchange(contending_, contending) == contending) return;
  if (contending) {
    context_.contenders.add(request_.weight, peer());
  } else {
    context_.contenders.remove(request_.weight, peer());
  }
}

}  // namespace weft
