#pragma once

#include <optional>
#include <span>
#include <vector>

#include "core/base/hash.h"
#include "core/transport/ack_watch.h"
#include "core/transport/context.h"
#include "core/transport/crawl_watch.h"
#include "core/transport/path_search.h"
#include "core/transport/scoreboard.h"
#include "core/transport/scout_watch.h"
#include "core/transport/stream_map.h"

namespace weft {

// The sending end of one stream.
//
// It never resends on a timer. When acknowledgements stop it sends its open again, and the answer
// says exactly what is missing. So the same packet is the handshake, the tail probe and the way
// back after a restart, and a peer that is merely paused is sent no data twice.
class Sender {
 public:
  // `saved` is the progress of the operation's incoming streams, which the gates wait on.
  Sender(Context& context, const Request& request, int index, std::span<const uint64_t> saved,
         uint64_t stream_id, Instant now);
  ~Sender() { release_windows(); }
  Sender(const Sender&) = delete;
  Sender& operator=(const Sender&) = delete;

  // In place of the first open.
  void use_ticket(const Ticket& ticket, Instant now);

  // A data packet, if gates, grant and windows allow. If only pacing holds it back, brings
  // `paced_until` forward to when it will not.
  bool transmit(Packet& packet, Instant now, Instant& paced_until);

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

  // Lets the next packet go without waiting for its share of the receiver's link.
  void skip_wait() { share_used_at_ = Instant::min(); }

  bool has_data_to_send() {
    return scoreboard_.next_repeat() || (scoreboard_.next_new() < limit_ && has_new_data());
  }
  bool is_blocked(Instant now) const {
    return context_.congestion.opens_at(destination_) > now ||
           (paths_ != nullptr && context_.congestion.pacer().opens_at() > context_.start);
  }
  bool has_data_outstanding() const { return scoreboard_.next_new() > scoreboard_.arrived(); }
  bool is_finished() const { return finished_; }
  uint64_t stream_id() const { return stream_id_; }
  int index() const { return index_; }
  HostId peer() const { return stream_.peer; }
  uint64_t slots_unsent() const { return map_.slots() - scoreboard_.next_new(); }
  uint64_t slots_received() const { return finished_ ? map_.slots() : scoreboard_.arrived(); }

  // Range::turn of what it would send next, as of the last update. That returns whether it changed.
  int turn() const { return turn_; }
  bool update_turn() {
    const uint64_t slot = scoreboard_.next_repeat().value_or(scoreboard_.next_new());
    const int turn = slot < map_.slots() ? map_.piece(slot).range.turn : 0;
    return std::exchange(turn_, turn) != turn;
  }

  // Whether the receiver has failed to answer lately, or says that it has no such operation.
  bool is_unanswered() const { return unanswered_opens_ >= 2; }
  bool is_unknown_there() const { return unknown_there_; }
  bool is_forgotten_there() const { return unknown_there_ && !is_disputed_ && was_accepted(); }
  bool has_no_path() const { return paths_ != nullptr && !paths_->is_reachable(); }
  bool has_started() const { return receiver_id_ != 0; }

  // Whether the receiver has ever accepted this stream, in this life of the daemon or an earlier.
  bool was_accepted() const;

 private:
  bool has_new_data() {
    return map_.frontier(saved_, scoreboard_.next_new()) > scoreboard_.next_new();
  }
  Status recognize_receiver(const Ack& ack);
  Result<bool> receive_completed(const Ack& ack);
  bool is_fresh_answer(const Ack& ack) const;
  void adopt_receiver(const Ack& ack, Instant now);
  void finish();
  void record_acceptance();
  bool has_received_from_peer() const;
  bool is_reference_stale(Instant now) const;
  bool must_await_guesses(uint64_t slot) const;
  PathId choose_path(const Piece& piece, bool is_repeat, Instant now);
  Instant share_opens_at() const;
  void pace(const Packet& packet);
  bool expects_losses(Instant now) const;
  void wait_for_scout(PathId path, Instant now);
  bool take_measuring_packet(Packet& packet, Instant now);
  void learn(const Receipt& receipt, Instant now);
  void learn_reference(const Receipt& receipt, Duration extra_length);
  void learn_round_trip(Timestamp echo, Instant now);
  void learn_loss(PathId path, bool is_overdue, Instant now);
  Duration queueing_delay() const { return context_.congestion.expected_delay(destination_); }
  Duration allowance_for(Duration queueing_delay) const;
  void find_losses(Instant now);
  void charge_windows(int packets);
  void release_windows() { charge_windows(0); }

  // In sender_stalls.cc.
  Duration part_of_timeout(int parts) const;
  void watch_for_stall(const Ack& ack, uint64_t slots, Instant now);
  bool is_urgent_copy_due(Instant now) const;
  bool take_urgent_copy(Packet& packet, Instant now);
  Instant search_due_at() const;
  Packet make_search_scout(PathId path, PathSearch::Size size, Instant now) const;
  void learn_search_scout(const Receipt& receipt, Instant now);
  void note_lost_opens(const Ack& ack, Instant now);
  Duration longest_between_opens() const;

  Context& context_;
  const Request& request_;
  const Stream& stream_;
  int index_;
  std::span<const uint64_t> saved_;
  StreamMap map_;
  Scoreboard scoreboard_;
  AckWatch ack_watch_;
  CrawlWatch crawl_;
  ScoutWatch scout_watch_;
  PathGroup* paths_;
  Destination& destination_;
  int charged_ = 0;  // Of the packets in flight, those that count against the windows.

  // Packets that follow one another down one path.
  struct Run {
    PathId path = kNoPath;
    int left = 0;
    uint32_t selection = 0;  // PathGroup::selection() when it began.
  };
  Run run_;

  // The time for which data has been outstanding, and none has arrived by the data class.
  struct Stall {
    Instant since;
    uint32_t answered_serial = 0;
    int answers = 0;
    bool is_confirmed = false;  // By an answer since the last round of the search.
    bool owes_copy = false;
    Instant copied_at = Instant::min();
    std::optional<uint64_t> copied_slot;  // Of the latest urgent copy, until it has arrived.
    std::optional<PathSearch> search;
  };
  Stall stall_;

  uint64_t stream_id_;
  uint64_t receiver_id_ = 0;
  uint64_t limit_ = 0;
  uint64_t received_ = 0;
  uint64_t acknowledged_ = 0;
  int turn_ = 0;
  bool finished_ = false;
  bool has_only_a_ticket_ = false;  // The receiver has yet to confirm it.
  bool has_just_scouted_ = false;
  Instant held_until_ = Instant::min();  // For a full-size scout to get ahead.
  bool wants_tail_probes_ = false;
  bool unknown_there_ = false;
  bool is_disputed_ = false;  // It is unknown there only because the receiver runs another plan.
  bool is_sending_ = false;   // Whether the last-hop window has been set up for this stream.
  float& share_;              // In Destination::shares.
  Instant share_used_at_ = Instant::min();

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
  Instant echoed_at_;      // When the latest reference that has been echoed was sent.
  Instant asking_since_;   // When the first open left that has brought no news.
  Instant waiting_since_;  // The last news, or the last packet that called for some.
  Instant moved_at_;       // When a new slot last left, arrived or was granted.
};

// What two ends compare to be sure that they mean the same stream.
inline uint64_t fingerprint_of(std::string_view description, const Stream& stream, uint64_t slots) {
  return hash_of(description, mix(slots, stream.layout));
}

}  // namespace weft
