#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <tuple>
#include <utility>

#include "core/base/fair_queue.h"
#include "core/base/ring.h"
#include "core/transport/receiver.h"
#include "core/transport/stream_table.h"

namespace weft {

// The transport's control packets, which leave before any data unless they fill the link. An
// acknowledgement is queued as a stream id and written only as it leaves, so it is never stale and
// never queued twice.
//
// Each tenant has an outbox of its own too, whose packets leave in that tenant's turns. But its
// acknowledgements use the common one, since they open windows that all users share.
class Outbox {
 public:
  Outbox(const StreamTable& streams, const Timing& timing) : streams_(streams), timing_(timing) {}

  // A tenant's. It calls `ask_for_turns` whenever it ceases to be empty.
  Outbox(Outbox& common, std::function<void()> ask_for_turns)
      : streams_(common.streams_),
        timing_(common.timing_),
        common_(&common),
        ask_for_turns_(std::move(ask_for_turns)) {}

  // Told of each acknowledgement that leaves for an operation which is still here.
  std::function<void(const Operation&, int link_bytes)> on_ack;

  Outbox& for_acks() { return common_ != nullptr ? *common_ : *this; }

  // Drops the packet if the queue is full. Everything that matters is sent again.
  void push(Packet packet, uint64_t client = 0) {
    if (packets_.size() < kMostPackets) append({std::move(packet), std::nullopt, client});
  }

  // The same, but it takes the place of a packet of its kind that still waits to tell the same host
  // about the same subject. So repeats neither lengthen the queue of a slow link nor grow stale in
  // it.
  void push_latest(Packet packet, const OperationId& subject, uint64_t client = 0) {
    const Topic topic{packet.kind, packet.destination, packet.stream_id, subject};
    if (const auto found = positions_.find(topic); found != positions_.end()) {
      packets_[found->second - packets_popped_].packet = std::move(packet);
    } else if (packets_.size() < kMostPackets) {
      positions_[topic] = packets_popped_ + packets_.size();
      append({std::move(packet), topic, client});
    }
  }

  // For a receiver that is about to go. On a backlogged link it leaves out of turn, or its sender
  // would wait for every open that is queued here, with nothing else to show progress.
  void push_last_ack(Receiver& receiver, uint64_t client, Instant now) {
    if (packets_.size() >= kMostPackets) return;
    if (is_backlogged(now)) hurried_.insert(packets_popped_ + packets_.size());
    push(receiver.make_ack(now), client);
  }

  // Lets that open, if it waits here, leave out of turn. Such opens get every other turn, since the
  // packets that they overtake keep other hosts from timing out.
  void hurry_open(HostId peer, uint64_t stream_id, const OperationId& subject) {
    const auto found = positions_.find({PacketKind::kOpen, NodeId::host(peer), stream_id, subject});
    if (found != positions_.end()) hurried_.insert(found->second);
  }

  // Gives the packets of `other`, which has just ceased to be empty, turns among the hurried ones
  // until it is empty again.
  void serve(Outbox& other) {
    hurried_.insert(packets_popped_ + packets_.size());
    append({.stands_for = &other});
  }

  void arrange_ack(Receiver& receiver, AckNeed need, Instant now) {
    if (need <= receiver.arranged || receiver.stream_id() == 0) return;
    receiver.arranged = need;
    if (need == AckNeed::kNow) return acks_.push(receiver.stream_id());
    const bool is_soon = need == AckNeed::kSoon;
    receiver.ack_due_at = now + (is_soon ? timing_.ack_delay : timing_.long_ack_delay());
    (is_soon ? soon_ : later_).push({receiver.stream_id(), receiver.ack_due_at});
  }

  bool empty() const { return acks_.empty() && packets_.empty(); }

  size_t packets_waiting() const { return packets_.size(); }

  // A tenant's outbox may get no further turn in which to find itself empty.
  std::optional<Packet> pop_in_turn(Instant now) {
    std::optional<Packet> packet = pop(now);
    if (empty()) busy_since_ = kNever;
    return packet;
  }

  std::optional<Packet> pop(Instant now) {
    busy_since_ = empty() ? kNever : std::min(busy_since_, now);
    if (packets_popped_ >= mark_.position) {
      sent_through_ = packets_.empty() ? now : mark_.time;
      mark_ = {packets_popped_ + packets_.size(), now};
    }
    // Otherwise acknowledgements alone could fill a slow link, and no stream would ever open.
    if (is_backlogged(now) && std::exchange(ack_was_last_, false) && !packets_.empty()) {
      return pop_packet();
    }
    while (!acks_.empty()) {
      const StreamTable::Holder* holder = streams_.find(acks_.pop());
      if (holder == nullptr) continue;
      ack_was_last_ = true;
      return make_ack(*holder, now);
    }
    return pop_packet();
  }

  // The next acknowledgement, if it tells of new data.
  std::optional<Packet> pop_news(Instant now) {
    const StreamTable::Holder* holder = acks_.empty() ? nullptr : streams_.find(acks_.front());
    if (holder == nullptr || !holder->receiver->has_news()) return std::nullopt;
    acks_.pop();
    return make_ack(*holder, now);
  }

  // Whether control packets have been waiting for the link for a whole round trip.
  bool is_backlogged(Instant now) const {
    return is_itself_backlogged(now) || (common_ != nullptr && common_->is_backlogged(now));
  }

  // All that was queued before this time has left.
  Instant sent_through(Instant now) const {
    const Instant own = is_itself_backlogged(now) ? sent_through_ : now;
    return common_ != nullptr ? std::min(own, common_->sent_through(now)) : own;
  }

  Instant deadline() const { return std::min(first_due(soon_), first_due(later_)); }

  void expire(Instant now) {
    for (drop_overtaken(); deadline() <= now; drop_overtaken()) {
      Ring<Delayed>& due = first_due(soon_) <= now ? soon_ : later_;
      arrange_ack(*streams_.find(due.pop().stream_id)->receiver, AckNeed::kNow, now);
    }
  }

 private:
  static constexpr size_t kMostPackets = 1 << 16;

  using Topic = std::tuple<PacketKind, NodeId, uint64_t, OperationId>;

  struct Queued {
    Packet packet;
    std::optional<Topic> topic;
    uint64_t client = 0;
    bool has_left = false;         // Out of turn. Never true of the first.
    Outbox* stands_for = nullptr;  // Then the next packet of that one leaves instead.
  };

  // The end of the queue as it was at some time.
  struct Mark {
    uint64_t position = 0;
    Instant time;
  };

  struct Delayed {
    uint64_t stream_id;
    Instant due_at;
  };

  static Instant first_due(const Ring<Delayed>& delayed) {
    return delayed.empty() ? kNever : delayed.front().due_at;
  }

  bool is_itself_backlogged(Instant now) const { return busy_since_ <= now - timing_.round_trip; }

  Packet make_ack(const StreamTable::Holder& holder, Instant now) {
    Packet ack = holder.receiver->make_ack(now);
    drop_overtaken();
    if (on_ack) on_ack(*holder.operation, ack.link_bytes());
    return ack;
  }

  void append(Queued queued) {
    if (packets_.empty() && ask_for_turns_) ask_for_turns_();
    if (packets_.size() > Crowd::kFew && queued.client != 0 &&
        queued.client != packets_.front().client) {
      overtaking_.push(queued.client, packets_popped_ + packets_.size());
    }
    packets_.push(std::move(queued));
  }

  std::optional<Packet> pop_packet() {
    if (packets_.empty()) return std::nullopt;
    Queued next = take_next();
    if (next.stands_for == nullptr) return std::move(next.packet);
    Outbox& other = *next.stands_for;
    Queued served = other.take_next();
    if (!other.empty()) serve(other);
    return std::move(served.packet);
  }

  uint64_t choose_next() {
    if (!std::exchange(has_overtaken_, false)) {
      while (!overtaking_.empty()) {
        const uint64_t position = overtaking_.pop();
        has_overtaken_ =
            position >= packets_popped_ && !packets_[position - packets_popped_].has_left;
        if (has_overtaken_) return position;
      }
    }
    hurried_was_last_ = !hurried_was_last_ && !hurried_.empty();
    return hurried_was_last_ ? *hurried_.begin() : packets_popped_;
  }

  Queued take_next() {
    const uint64_t position = choose_next();
    hurried_.erase(position);
    Queued& next = packets_[position - packets_popped_];
    if (next.topic) positions_.erase(*next.topic);
    next.has_left = true;
    Queued taken{.packet = std::move(next.packet), .stands_for = next.stands_for};
    for (; !packets_.empty() && packets_.front().has_left; ++packets_popped_) packets_.pop();
    return taken;
  }

  // Most delayed acknowledgements go early, with a full batch. Forgetting them saves a wake-up.
  void drop_overtaken() {
    drop_overtaken(soon_, AckNeed::kSoon);
    drop_overtaken(later_, AckNeed::kLater);
  }
  void drop_overtaken(Ring<Delayed>& delayed, AckNeed need) {
    for (; !delayed.empty(); delayed.pop()) {
      const StreamTable::Holder* holder = streams_.find(delayed.front().stream_id);
      if (holder != nullptr && holder->receiver->arranged == need &&
          holder->receiver->ack_due_at == delayed.front().due_at) {
        return;
      }
    }
  }

  const StreamTable& streams_;
  const Timing& timing_;
  Outbox* common_ = nullptr;
  std::function<void()> ask_for_turns_;
  Instant busy_since_ = kNever;
  bool ack_was_last_ = false;
  Ring<Queued> packets_;
  uint64_t packets_popped_ = 0;
  Mark mark_;
  Instant sent_through_;
  std::map<Topic, uint64_t> positions_;  // Counted from the first packet ever queued.
  std::set<uint64_t> hurried_;           // Positions too.
  bool hurried_was_last_ = false;
  // By client, the positions of packets that have come behind another's crowd. They get every other
  // turn.
  FairQueue<uint64_t, uint64_t> overtaking_;
  bool has_overtaken_ = false;
  Ring<uint64_t> acks_;
  Ring<Delayed> soon_;
  Ring<Delayed> later_;
};

}  // namespace weft
