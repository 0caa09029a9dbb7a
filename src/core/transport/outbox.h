#pragma once

#include <optional>

#include "core/base/ring.h"
#include "core/transport/receiver.h"
#include "core/transport/stream_table.h"

namespace weft {

// The transport's control packets, which leave before any data. An acknowledgement is queued as a
// stream id and written only as it leaves, so it is never stale and never queued twice.
class Outbox {
 public:
  Outbox(const StreamTable& streams, const Timing& timing) : streams_(streams), timing_(timing) {}

  // Drops the packet if the queue is full. Everything that matters is sent again.
  void push(Packet packet) {
    if (packets_.size() < kMostPackets) packets_.push(std::move(packet));
  }

  void arrange_ack(Receiver& receiver, AckNeed need, Instant now) {
    if (need <= receiver.arranged || receiver.stream_id() == 0) return;
    receiver.arranged = need;
    if (need == AckNeed::kNow) return acks_.push(receiver.stream_id());
    receiver.ack_due_at = now + timing_.ack_delay;
    delayed_.push({receiver.stream_id(), receiver.ack_due_at});
  }

  std::optional<Packet> pop(Instant now) {
    const bool is_empty = acks_.empty() && packets_.empty();
    busy_since_ = is_empty ? kNever : std::min(busy_since_, now);
    while (!acks_.empty()) {
      const StreamTable::Holder* holder = streams_.find(acks_.pop());
      if (holder == nullptr) continue;
      Packet ack = holder->receiver->make_ack(now);
      drop_overtaken();
      return ack;
    }
    return packets_.try_pop();
  }

  // Whether control packets have had the link to themselves ever since `time`.
  bool has_been_busy_since(Instant time) const { return busy_since_ <= time; }

  Instant deadline() const { return delayed_.empty() ? kNever : delayed_.front().due_at; }

  void expire(Instant now) {
    for (drop_overtaken(); deadline() <= now; drop_overtaken()) {
      arrange_ack(*streams_.find(delayed_.pop().stream_id)->receiver, AckNeed::kNow, now);
    }
  }

 private:
  static constexpr size_t kMostPackets = 1 << 16;

  struct Delayed {
    uint64_t stream_id;
    Instant due_at;
  };

  // Most delayed acknowledgements go early, with a full batch. Forgetting them saves a wake-up.
  void drop_overtaken() {
    for (; !delayed_.empty(); delayed_.pop()) {
      const StreamTable::Holder* holder = streams_.find(delayed_.front().stream_id);
      if (holder != nullptr && holder->receiver->arranged == AckNeed::kSoon &&
          holder->receiver->ack_due_at == delayed_.front().due_at) {
        return;
      }
    }
  }

  const StreamTable& streams_;
  Instant busy_since_ = kNever;
  const Timing& timing_;
  Ring<Packet> packets_;
  Ring<uint64_t> acks_;
  Ring<Delayed> delayed_;
};

}  // namespace weft
