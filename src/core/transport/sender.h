#pragma once

#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "core/base/hash.h"
#include "core/transport/ack_watch.h"
#include "core/transport/context.h"
#include "core/transport/scoreboard.h"
#include "core/transport/stream_map.h"
#include "core/transport/ways.h"

namespace weft {

// The sending end of one stream: its handshake, and which slots go or must go again. When they go,
// and by which paths, is for its Ways to say.
//
// It never resends on a timer. When acknowledgements stop it sends its open again, and the answer
// says exactly what is missing. So the same packet is the handshake, the tail probe and the way
// back after a restart, and a peer that is merely paused is sent no data twice.
class Sender {
 public:
  // `saved` is the progress of the operation's incoming streams, which the gates wait on.
  Sender(Context& context, const Request& request, int index, std::span<const uint64_t> saved,
         uint64_t stream_id, Instant now);
  Sender(const Sender&) = delete;
  Sender& operator=(const Sender&) = delete;

  // In place of the first open.
  void use_ticket(const Ticket& ticket, Instant now);

  // Fills a blank burst with data, if gates, grant and windows allow. If only pacing holds it back,
  // brings `paced_until` forward to when it will not.
  bool transmit(Port port, Instant now, Burst& burst, Instant& paced_until);

  // A header that follows the last packet on one of its paths, if the stream has paused there.
  bool take_tail_probe(Packet& packet);

  // Returns whether the receiver has got further, or an error if it speaks for other ranks than
  // those that this stream is for.
  Result<bool> receive(const Ack& ack, Instant now);

  // `is_backlogged` says that control packets have long been waiting for this host's link.
  Packet make_open(bool is_backlogged, Instant now);

  // Scouts to go with an open, outside the windows, if no data has arrived for long.
  std::vector<Packet> take_round_of_search(Instant now);

  // At a roll call. Has the hosts' cables looked at if its receiver answers, but gets no data.
  void report_any_stall(Instant now);

  // When make_open() is due again, or kNever if there is nothing to ask about.
  Instant open_due_at();
  Instant open_sent_at() const { return open_sent_at_; }
  bool awaits_answer() const { return unanswered_opens_ > 0; }
  Duration pause_in_a_crowd() const;  // The least between two opens.

  // Lets the next packet go without waiting for its share of the receiver's link.
  void skip_wait() { ways_.skip_wait(); }

  // After Growth::extend() has changed its stream, or has ended. That may finish it.
  void follow_growth(Instant now);
  bool has_delivered_all_so_far() const { return may_grow_ && acknowledged_ == map_.slots(); }

  bool has_data_to_send() {
    return scoreboard_.next_repeat() || (scoreboard_.next_new() < limit_ && has_new_data());
  }

  // If not, that changes only by an acknowledgement, or when awaited_stream() advances.
  bool may_have_packet() { return wants_tail_probes_ || stall_.owes_copy || has_data_to_send(); }

  // For one without a packet: the incoming stream that its gate waits on, unless it lacks a grant.
  std::optional<int> awaited_stream() const {
    if (lacks_grant()) return std::nullopt;
    return map_.blocking_stream(saved_);
  }

  // With several planes it may have a scout for a silent one, even without data or room.
  bool may_scout() const { return context_.steering.size() > 1; }

  // With one: if not null, it has no packet while that is full, unless it is acknowledged
  // meanwhile.
  const Destination* held_by() {
    const bool has_other_packets = stall_.owes_copy || (wants_tail_probes_ && !has_data_to_send());
    return has_other_packets ? nullptr : ways_[0].full_destination();
  }

  bool lacks_grant() const { return scoreboard_.next_new() >= limit_; }
  bool is_blocked(Instant now) const { return ways_[context_.port].is_blocked(now); }
  bool has_data_outstanding() const { return scoreboard_.next_new() > scoreboard_.arrived(); }
  bool is_finished() const { return finished_; }
  uint64_t stream_id() const { return stream_id_; }
  uint32_t opens_sent() const { return serial_; }
  int index() const { return index_; }
  HostId peer() const { return peer_; }
  uint64_t slots() const { return map_.slots(); }
  uint64_t slots_acknowledged() const { return acknowledged_; }
  uint64_t slots_unsent() const { return map_.slots() - scoreboard_.next_new(); }
  uint64_t slots_received() const { return finished_ ? map_.slots() : scoreboard_.arrived(); }

  // The place in line of what it would send next, as of the last update. That returns whether it
  // changed.
  int turn() const { return turn_; }
  uint16_t precedence() const { return stream().precedence; }
  bool update_turn();

  // Whether the receiver has failed to answer lately, or says that it has no such operation.
  bool is_unanswered() const { return unanswered_opens_ >= 2; }
  bool is_unknown_there() const { return unknown_there_; }
  bool is_forgotten_there() const {
    return unknown_there_ && !is_disputed_ && !is_denial_stale_ && was_accepted();
  }
  bool has_stalled() const;           // The receiver answers, but gets no data.
  bool gets_nothing_through() const;  // If its peer answers queries, that is.
  bool has_no_path() const { return ways_.has_no_path(); }
  bool has_started() const { return receiver_id_ != 0; }

  // Whether the receiver has ever accepted this stream, in this life of the daemon or an earlier.
  bool was_accepted() const;

  void prefetch(Prefetcher& prefetcher) const {
    map_.prefetch();
    fetch_ahead(&request_.schedule.outgoing[index_], sizeof(Stream));
    scoreboard_.prefetch();
    ways_.prefetch(prefetcher);
  }

  // Where Senders, which alone uses this, has listed it.
  using PlaceInLine = std::pair<int, uint64_t>;  // Its turn, and then its precedence and the order
                                                 // of reaching that.
  struct Listing {
    PlaceInLine place;
    bool is_ready = false;
    bool is_gated = false;
    bool is_held = false;
  };
  Listing listing;

 private:
  bool has_new_data() {
    return map_.frontier(saved_, scoreboard_.next_new()) > scoreboard_.next_new();
  }
  void add_slots_after(uint64_t first, int most, Burst& burst);
  Status recognize_receiver(const Ack& ack);
  Result<bool> receive_completed(const Ack& ack);
  bool is_fresh_answer(const Ack& ack) const;
  void adopt_receiver(const Ack& ack, Instant now);
  void finish();
  void record_acceptance();
  bool has_received_from_peer() const;
  bool must_await_guesses(uint64_t slot) const;
  bool expects_losses(Instant now) const;
  void note_what_is_awaited(const Packet& first, bool is_repeat, bool ends_range, Instant now);

  // In sender_stalls.cc.
  Duration part_of_timeout(int parts) const;
  void end_stall(Instant now);
  bool watch_for_stall(const Ack& ack, uint64_t slots, Instant now);
  bool is_urgent_copy_due(Instant now) const;
  bool take_urgent_copy(Way& way, Packet& packet, Instant now);
  Instant search_due_at() const;
  void time_answer(const Ack& ack, Instant now);
  void note_lost_opens(const Ack& ack, Instant now);
  Duration longest_between_opens() const;

  // A schedule that grows may move it.
  const Stream& stream() const { return request_.schedule.outgoing[index_]; }

  Context& context_;
  const Request& request_;
  HostId peer_;
  int index_;
  std::span<const uint64_t> saved_;
  StreamMap map_;
  Scoreboard scoreboard_;
  AckWatch ack_watch_;
  Ways ways_;

  // The time for which data has been outstanding, and none has arrived by the data class.
  struct Stall {
    Instant since;
    uint32_t answered_serial = 0;
    PathId answered_path = kNoPath;
    int answers = 0;
    bool is_confirmed = false;  // By an answer since the last round of the search.
    bool owes_copy = false;
    Instant copied_at = Instant::min();
    std::optional<uint64_t> copied_slot;  // Of the latest urgent copy, until it has arrived.
  };
  Stall stall_;

  uint64_t stream_id_;
  uint64_t receiver_id_ = 0;
  uint64_t limit_ = 0;
  uint64_t received_ = 0;
  bool has_passed_first_gap_ = false;
  uint64_t most_arrived_ = 0;  // Slots, in any life of the receiver.
  uint64_t acknowledged_ = 0;
  int turn_ = 0;
  bool finished_ = false;
  bool may_grow_ = request_.schedule.is_growing && stream().grows;
  bool has_only_a_ticket_ = false;  // The receiver has yet to confirm it.
  bool wants_tail_probes_ = false;
  bool may_be_answered_later_ = false;  // Its latest packet: see AckNeed::kLater.
  bool unknown_there_ = false;
  bool is_disputed_ = false;  // It is unknown there only because the receiver runs another plan.
  // An early open is denied, and accepted when its operation starts. The denial may arrive last.
  bool is_denial_stale_ = false;
  uint64_t accepted_serial_ = 0;
  Crowd::Member in_crowd_{context_.crowd, request_.client, Crowd::kUnansweredSenders};

  uint32_t serial_ = 0;
  uint32_t serial_at_start_ = 0;
  int unanswered_opens_ = 0;
  PathId open_path_ = kNoPath;
  Instant open_sent_at_;
  struct SentOpen {
    uint32_t serial;
    Instant sent_at;
  };
  std::optional<SentOpen> first_unanswered_;
  std::optional<SentOpen> timed_open_;  // The same, but a refusal answers it too.
  Instant asking_since_;                // When the first open left that has brought no news.
  Instant waiting_since_;               // The last news, or the last packet that called for some.
  Instant moved_at_;                    // When a new slot last left, arrived or was granted.
};

// What two ends compare to be sure that they mean the same stream. Of one that grows they may know
// different amounts, and so rely on Schedule::choices.
inline uint64_t fingerprint_of(std::string_view description, const Stream& stream, uint64_t slots) {
  return hash_of(description, stream.grows ? 0 : mix(slots, stream.layout));
}

// What every open of an operation says, whatever its stream.
Open open_for(const Request& request);

}  // namespace weft
