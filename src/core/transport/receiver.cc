#include "core/transport/receiver.h"

#include <algorithm>

#include "core/wire/forwarding.h"

namespace weft {
namespace {

// A receipt has one delay, and a sender's laws take one step for it, which must stay small.
constexpr int kMostPacketsInReceipt = 16;

// For AckNeed::kLater. A sender among few needs prompt answers to keep the link full.
constexpr double kPacketsInAckPerSender = 2;
constexpr double kMostPacketsInAck = Ack::kMostReceipts / 2.0;

}  // namespace

Receiver::Receiver(Context& context, const Request& request, int index, std::span<uint64_t> saved)
    : context_(context),
      request_(request),
      index_(index),
      saved_(saved),
      map_(request.schedule.incoming[index], context.slot_bytes, request.storage),
      may_grow_(request.schedule.is_growing && request.schedule.incoming[index].grows),
      // A stream that is empty here may be another lane's, which is saving it at this moment.
      received_(map_.slots() == 0
                    ? 0
                    : std::min(request.storage->saved(index) / context.slot_bytes, map_.slots())),
      highest_(received_),
      granted_(received_) {
  review_saved();
}

// Progress lives in memory that a client can write, so it is never believed beyond our own count.
uint64_t Receiver::stored_slots() const {
  const uint64_t stored = request_.storage->saved(index_) / context_.slot_bytes;
  return std::clamp(stored, saved_[index_] / context_.slot_bytes, received_);
}

void Receiver::review_saved() {
  if (is_finished()) return;
  uint64_t stored = stored_slots();
  if (Requesters* const requesters = request_.requesters;
      stored == slots() && requesters != nullptr) {
    if (!std::exchange(is_stored_, true)) requesters->note_stream_stored();
    if (!requesters->may_finish_streams()) --stored;
  }
  saved_[index_] = stored * context_.slot_bytes;
}

void Receiver::follow_growth() {
  const Stream& stream = request_.schedule.incoming[index_];
  map_.follow_growth(stream);
  request_.storage->follow_growth(index_, stream);
  may_grow_ = request_.schedule.is_growing;
  is_stored_ = false;
  granted_ = std::min(granted_, slots());
  if (received_ == slots()) set_contending(false);
}

void Receiver::bind(uint64_t stream_id, uint64_t sender_id) {
  stream_id_ = stream_id;
  sender_id_ = sender_id;
  serial_ = 0;
  slots_read_ = 0;
  sender_knows_id_ = false;
  has_given_ticket_ = false;
  receipts_.clear();
  unacknowledged_ = 0;
  arranged = AckNeed::kNone;
}

void Receiver::receive_open(const Open& open, bool was_answer_lost, Instant now) {
  serial_ = std::max(serial_, open.serial);
  // A repeat that has crossed the answer shows only that this host or the network is late.
  const bool has_crossed =
      context_.arrived_at - context_.timing.lateness() < std::exchange(opened_at_, now);
  if (was_answer_lost && !has_crossed) context_.steering.report_unanswered(peer(), ack_path_, now);
  if (open.has_data && limit() > received_) set_contending(true);
}

uint64_t Receiver::limit() {
  const uint64_t room = request_.storage->writable(index_) / context_.slot_bytes;
  const uint64_t furthest = std::clamp(room, received_, received_ + reorder_slots());
  return std::clamp(map_.frontier(saved_, furthest), received_, furthest);
}

bool Receiver::receive_data(const Arrival& arrival) {
  sender_knows_id_ = true;
  if (batch_.packets == 0) batch_.began_at = received_;
  const bool is_data = arrival.packet.kind == PacketKind::kData;
  const AckNeed need = is_data ? receive_slot(arrival) : receive_measuring_packet(arrival);
  batch_.need = std::max(batch_.need, need);
  return batch_.packets++ == 0;
}

AckNeed Receiver::receive_measuring_packet(const Arrival& arrival) {
  const Packet& packet = arrival.packet;
  const bool is_reference = packet.kind == PacketKind::kReference;
  if (is_reference || !packet.wants_ack) {
    if (is_reference) echo_ = packet.sent_at;
    add_receipt(arrival, is_reference ? Receipt::Of::kReference : Receipt::Of::kScout, received_);
    return AckNeed::kSoon;
  }
  const uint64_t slot = packet.offset / context_.slot_bytes;
  if (slot >= granted_ || has_arrived(slot)) return AckNeed::kNone;
  add_receipt(arrival, Receipt::Of::kTailProbe, slot);
  return AckNeed::kNow;
}

AckNeed Receiver::receive_slot(const Arrival& arrival) {
  const Packet& packet = arrival.packet;
  const uint64_t slot = packet.offset / context_.slot_bytes;
  const bool is_aligned = slot * context_.slot_bytes == packet.offset;
  if (slot >= granted_ || !is_aligned || map_.piece(slot).length != packet.length) {
    gets_other_payload_ |= !is_aligned;
    ++context_.counters.rejected_packets;
    return AckNeed::kNone;
  }

  gets_other_payload_ = false;
  const bool is_duplicate = has_arrived(slot);
  add_receipt(arrival, is_duplicate ? Receipt::Of::kCopy : Receipt::Of::kData, slot);
  const Piece piece = map_.piece(slot);
  if (is_duplicate) {
    ++context_.counters.duplicate_packets;
  } else {
    request_.storage->write(piece.range, piece.at, piece.length, packet.payload);
    context_.counters.bytes_received += piece.length;
    context_.counters.ports[context_.port].bytes_received += piece.length;
    ++batch_.new_slots;
    accept(slot);
  }
  return need_after(packet, piece);
}

AckNeed Receiver::need_after(const Packet& data, const Piece& piece) const {
  if (data.wants_ack || received_ == map_.slots()) return AckNeed::kNow;
  const bool may_wait = context_.spares_packets(request_) && is_within_rack(data.path) &&
                        received_ == highest_ && piece.at + piece.length < piece.range.length;
  if (unacknowledged_ < context_.ack_every) return may_wait ? AckNeed::kLater : AckNeed::kSoon;
  if (!may_wait) return AckNeed::kNow;
  const double batch = kPacketsInAckPerSender * context_.contenders.equals_of(bulk);
  return unacknowledged_ < std::min(batch, kMostPacketsInAck) ? AckNeed::kLater : AckNeed::kNow;
}

Receiver::Batch Receiver::end_batch(Instant now) {
  if (batch_.new_slots > 0) {
    context_.contenders.count_packets(context_.port, claim_, batch_.new_slots, now);
    has_news_ = true;
    slots_read_ += batch_.new_slots;
  }
  if (received_ > batch_.began_at) {
    set_contending(received_ < map_.slots());
    if (!contending_) bitmap_.reset();
    save();
  }
  return std::exchange(batch_, {});
}

void Receiver::add_receipt(const Arrival& arrival, Receipt::Of of, uint64_t slot) {
  ++unacknowledged_;
  // What a third host has forwarded tells nothing of any path from its sender.
  const bool is_forwarded = arrival.packet.hop_limit == Forwarded::kHopLimitOnceUnwrapped;
  if (receipts_.size() == Ack::kMostReceipts || is_forwarded) return;
  // A copy from long ago still tells of its path's delay, though a receipt cannot name its slot.
  if (slot + reorder_slots() < received_) slot = received_ - reorder_slots();
  const Packet& packet = arrival.packet;
  const int links = 1 + std::clamp(kHopLimit - packet.hop_limit, 0, int{kHopLimit});
  const Instant first_bit =
      arrival.time - links * context_.settings.link_rate.time_for(packet.link_bytes());
  const Receipt receipt{of, slot, packet.path, packet.attempt,
                        Timestamp::of(first_bit).minus(packet.sent_at)};
  if (!continues_run(receipt)) return receipts_.push_back(receipt);
  receipts_.back().one_way_delay = receipt.one_way_delay;
  ++receipts_.back().count;
}

// Only within a batch. Packets that come further apart each say something of their path.
bool Receiver::continues_run(const Receipt& next) const {
  if (batch_.new_slots == 0 || receipts_.empty() || next.of != Receipt::Of::kData) return false;
  const Receipt& last = receipts_.back();
  return last.path == next.path && last.of == next.of && last.attempt == next.attempt &&
         last.slot + last.count == next.slot && last.count < kMostPacketsInReceipt;
}

void Receiver::accept(uint64_t slot) {
  highest_ = std::max(highest_, slot + 1);
  if (slot != received_) {
    if (!bitmap_) bitmap_ = std::make_unique<std::array<std::byte, kBitmapBytes>>();
    byte_of(slot) |= bit_of(slot);
    return;
  }
  for (++received_; has_arrived(received_); ++received_) byte_of(received_) &= ~bit_of(received_);
}

// Progress is recorded before it is acknowledged or opens any gate. So whatever a restart does
// again, nothing has yet been built on.
void Receiver::save() {
  request_.storage->save(index_, received_ * context_.slot_bytes);
  review_saved();
}

// Each range is saved before the next begins, which may overwrite its operands.
int Receiver::work(int most) {
  Storage& storage = *request_.storage;
  int done = 0;
  while (done < most && received_ < map_.frontier(saved_, received_)) {
    const int slots = map_.ready_in_range(saved_, received_, most - done);
    for (int index = 0; index < slots; ++index) {
      const Piece piece = map_.piece(received_ + index);
      const Terms* terms = map_.terms_of(piece.range);
      storage.write(piece.range, piece.at, piece.length,
                    terms != nullptr ? storage.combine(piece.range, *terms, piece.at, piece.length)
                                     : storage.read(piece.range, piece.at, piece.length));
    }
    done += slots;
    highest_ = received_ += slots;
    finish_writes();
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
  if ((limit == map_.slots() && !may_grow_) ||
      limit - granted_ >= std::max<uint64_t>(context_.ack_every, headroom)) {
    return AckNeed::kNow;
  }
  return headroom == 0 ? AckNeed::kSoon : AckNeed::kNone;
}

// Behind a gate, data that came unasked would have to be dropped.
bool Receiver::give_ticket() {
  const Stream& stream = request_.schedule.incoming[index_];
  if (!is_finished() || !may_have_ticket(request_, stream, slots(), context_.driver) ||
      has_gates(stream)) {
    return false;
  }
  if (!std::exchange(has_given_ticket_, true)) {
    context_.tickets_given.keep(Ticket::after(request_, stream, slots(), sender_id_, stream_id_));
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
  // To its senders, a slow cable is like a sound one that has that many more of them. Where it is
  // one of several, they allow for that themselves.
  const Planes& planes = context_.steering;
  const double cable_share = planes.size() == 1 ? planes.in(0).own_cable_share() : 1;
  uint8_t busy_ports = 0;
  for (Port port = 0; port < planes.size(); ++port) {
    if (context_.contenders.is_busy(port, now, planes.in(port).own_cable_share())) {
      busy_ports |= 1 << port;
    }
  }
  const auto contenders =
      static_cast<int>(context_.contenders.hosts(claim_.weight, peer(), now) / cable_share);
  const Ack ack{.stream_id = stream_id_,
                .serial = serial_,
                .contenders = static_cast<uint16_t>(std::min(contenders, UINT16_MAX)),
                .busy_ports = busy_ports,
                .gives_ticket = give_ticket(),
                .number = ++acks_sent_,
                .previous_path = ack_path_,
                .saved = saved_[index_] / context_.slot_bytes,
                .received = received_,
                .limit = granted_,
                .wait = context_.receive_queue.wait_on_wire(),
                .window = context_.receive_queue.window_among(context_.contenders.equals_of(bulk),
                                                              slots_read_),
                .has_overflowed = context_.receive_queue.has_overflowed(now),
                .incarnation = sender_knows_id_ ? 0 : request_.own_incarnation(),
                .choices = sender_knows_id_ ? 0 : request_.schedule.choices,
                .share = context_.contenders.share(claim_, now),
                .echo = std::exchange(echo_, std::nullopt),
                .bitmap = std::span(bitmap).first(bytes),
                .receipts = receipts_};
  Packet packet = ack.to_packet();
  packet.stream_id = sender_id_;
  // No later acknowledgement makes up for the last, so that takes a plane which has just delivered.
  const bool is_last = received_ == map_.slots() && !receipts_.empty();
  is_last ? context_.steering.address_answer(packet, peer(), receipts_.back().path)
          : context_.steering.address_control(packet, peer());
  ack_path_ = packet.path;
  receipts_.clear();
  unacknowledged_ = 0;
  if (received_ == map_.slots()) receipts_.shrink_to_fit();
  arranged = AckNeed::kNone;
  return packet;
}

void Receiver::set_contending(bool contending) {
  if (std::exchange(contending_, contending) == contending) return;
  if (contending) {
    context_.contenders.add(claim_, peer(), bulk);
  } else {
    context_.contenders.remove(claim_, peer());
  }
}

}  // namespace weft
