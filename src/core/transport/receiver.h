#pragma once

#include <array>
#include <memory>
#include <span>
#include <vector>

#include "core/transport/context.h"
#include "core/transport/stream_map.h"
#include "core/wire/arrival.h"

namespace weft {

// How soon a sender must hear. kLater is for one that Context::spares_packets(), and that has more
// of its range to send. It asks if it cannot wait. Only within a rack, where receipts steer
// nothing.
enum class AckNeed : uint8_t { kNone, kLater, kSoon, kNow };

// The receiving end of one stream. Packets go straight to their place in any order, so all that it
// keeps of them is one bit each, for a bounded stretch beyond the first gap.
class Receiver {
 public:
  // `saved` is the progress of all the operation's incoming streams; this one keeps its own entry.
  Receiver(Context& context, const Request& request, int index, std::span<uint64_t> saved);
  ~Receiver() { set_contending(false); }
  Receiver(const Receiver&) = delete;
  Receiver& operator=(const Receiver&) = delete;

  // From now on takes only data that carries `stream_id`, and answers to `sender_id`.
  void bind(uint64_t stream_id, uint64_t sender_id);

  // Takes data up to the present limit, which an acknowledgement or a ticket tells the sender.
  void grant() { granted_ = std::max(granted_, limit()); }
  bool may_grant_all() { return limit() == slots(); }

  void receive_open(const Open& open, bool was_answer_lost, Instant now);

  // Data comes in batches. Each packet is written to its place, and returns whether it is this
  // stream's first of the batch. Nothing is saved or acknowledged until the batch ends.
  bool receive_data(const Arrival& arrival);
  struct Batch {
    int packets = 0;
    int new_slots = 0;
    AckNeed need = AckNeed::kNone;
    uint64_t began_at = 0;  // The first slot that was missing.
  };
  void finish_writes() { request_.storage->finish_writes(); }
  Batch end_batch(Instant now);  // Only after finish_writes().

  // Counts its sender among those that want the link, though it has not said so yet.
  void expect_data() { set_contending(true); }

  // Its gates may have opened further.
  AckNeed review_limit();

  // Its storage may have saved more.
  void review_saved();

  // For a local stream: does up to `most` slots of the work, and returns how many it did.
  int work(int most);
  std::optional<int> blocking_stream() const { return map_.blocking_stream(saved_); }

  Packet make_ack(Instant now);

  // When the latest acknowledgement of new data left, which is progress for its sender.
  Instant news_sent_at() const { return news_sent_at_; }
  bool has_news() const { return has_news_; }

  // Whether it has accepted an open, and nothing shows that the sender has had the answer.
  bool may_have_lost_answer() const { return stream_id_ != 0 && !sender_knows_id_; }

  // Two payloads can cut a short stream into as many slots, and then the opens do not show it.
  bool gets_other_payload() const { return gets_other_payload_; }

  // After Growth::extend() has changed its stream, or has ended.
  void follow_growth();

  bool has_all_so_far() const { return saved_[index_] == map_.slots() * context_.slot_bytes; }
  bool is_finished() const { return !may_grow_ && has_all_so_far(); }
  bool awaits_requesters() const { return is_stored_ && !is_finished(); }
  int index() const { return index_; }
  HostId peer() const { return request_.schedule.incoming[index_].peer; }
  uint64_t slots() const { return map_.slots(); }
  uint64_t slots_received() const { return received_; }
  bool has_passed_first_gap() const { return received_ > first_gap_; }
  uint64_t stream_id() const { return stream_id_; }
  uint32_t serial() const { return serial_; }  // Of the latest open.
  uint64_t sender_id() const { return sender_id_; }

  void prefetch(Prefetcher& prefetcher) const {
    map_.prefetch();
    fetch_ahead(&saved_[index_], sizeof(uint64_t));
    fetch_ahead(&request_.schedule.incoming[index_], sizeof(Stream));
    request_.storage->prefetch_stream(prefetcher, index_);
    fetch_ahead(receipts_.data(), (receipts_.size() + 1) * sizeof(Receipt));
    if (bitmap_) fetch_ahead(&(*bitmap_)[received_ / 8 % kBitmapBytes], 1);
  }

  // What the transport has already arranged, so that it queues each receiver once.
  AckNeed arranged = AckNeed::kNone;
  Instant ack_due_at;
  Instant heard_at = Instant::min();
  float bulk = 1;                  // See Contenders::add.
  bool holds_back_others = false;  // A stream from another host has a gate on this one.

 private:
  static constexpr uint64_t kBitmapBytes = Ack::kMostBitmapBytes;

  // How far beyond the first gap the sender may go.
  uint64_t reorder_slots() const { return 8 * (Ack::bitmap_bytes_for(context_.slot_bytes) - 1); }

  std::byte& byte_of(uint64_t slot) { return (*bitmap_)[slot / 8 % kBitmapBytes]; }
  static std::byte bit_of(uint64_t slot) { return std::byte{1} << slot % 8; }
  bool has_arrived(uint64_t slot) {
    return slot < received_ || (slot < highest_ && (byte_of(slot) & bit_of(slot)) != std::byte{0});
  }

  uint64_t stored_slots() const;
  uint64_t limit();
  AckNeed receive_slot(const Arrival& arrival);
  AckNeed need_after(const Packet& data, const Piece& piece) const;
  AckNeed receive_measuring_packet(const Arrival& arrival);
  void add_receipt(const Arrival& arrival, Receipt::Of of, uint64_t slot);
  bool continues_run(const Receipt& next) const;
  void accept(uint64_t slot);
  void save();
  bool give_ticket();
  void set_contending(bool contending);

  Context& context_;
  const Request& request_;
  const Claim claim_ = Claim::of(request_);
  int index_;
  std::span<uint64_t> saved_;
  StreamMap map_;

  uint64_t stream_id_ = 0;
  uint64_t sender_id_ = 0;
  uint32_t serial_ = 0;
  Instant opened_at_ = Instant::min();  // When the latest open was read.
  uint8_t acks_sent_ = 0;
  PathId ack_path_ = kNoPath;
  std::optional<Timestamp> echo_;
  Instant news_sent_at_;
  bool may_grow_;
  bool has_news_ = false;
  bool contending_ = false;
  bool sender_knows_id_ = false;
  bool gets_other_payload_ = false;
  bool has_given_ticket_ = false;
  bool is_stored_ = false;  // As its requesters have been told.

  uint64_t received_;  // The first slot that is missing.
  uint64_t highest_;   // One past the last that has arrived.
  uint64_t granted_;   // The limit that the sender was last told.
  const uint64_t first_gap_ = received_;
  std::unique_ptr<std::array<std::byte, kBitmapBytes>> bitmap_;  // A ring, made at the first gap.
  std::vector<Receipt> receipts_;                                // Since the last acknowledgement.
  int unacknowledged_ = 0;   // The packets that those stand for.
  uint64_t slots_read_ = 0;  // From its present sender.
  Batch batch_;
};

}  // namespace weft
