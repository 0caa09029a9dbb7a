#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "core/transport/absence.h"
#include "core/transport/line.h"
#include "core/transport/outbox.h"
#include "core/transport/progress.h"
#include "core/transport/receiver.h"
#include "core/transport/senders.h"
#include "core/transport/stream_table.h"
#include "core/transport/warnings.h"

namespace weft {

// One request in progress: the ends of its streams, and the gates between them.
class Operation {
 public:
  // Hands the side lanes their slices, if the schedule has any.
  // `warnings` are those of its group, and must outlive it.
  Operation(Context& context, StreamTable& streams, Outbox& outbox, Warnings& warnings,
            Request request, Instant now);
  ~Operation();
  Operation(const Operation&) = delete;
  Operation& operator=(const Operation&) = delete;

  // Until this it only counts the time.
  void start(Instant now);
  bool has_started() const { return started_; }

  // The errors are for a peer that disagrees about the operation, or is not the one that began it.
  Status receive_open(const Open& open, const Packet& packet, Instant now);
  void end_batch(Receiver& receiver, Instant now);
  Status receive_ack(Sender& sender, const Ack& ack, Instant now);
  void redeem(const Ticket& ticket);
  void storage_advanced(Instant now);

  bool transmit(Port port, Instant now, Burst& burst, Instant& paced_until);
  Use why_it_declined(Instant now);

  Instant deadline() const { return deadline_; }
  Instant timer_at = kNever;  // The deadline under which the transport has filed it.

  // An error if it has been without progress for too long.
  Status expire(Instant now);

  // Keeps to `timeout` in place of its own, if that is shorter, for a call that waits behind it and
  // last got anywhere at `last`. Returns whether that changes anything.
  bool watch_for_call_behind(Duration timeout, const LastProgress& last, Instant now);

  // The error for a request behind it whose timeout has run out first.
  Error give_up(Instant now) const { return explain_timeout(suspects(now), now); }

  // By how much the news of progress that it has may be dated too early.
  Duration misdating() const;

  // Copies and reductions on this host. A turn does only a part, and expire() is due while any is
  // left.
  bool has_local_work() const { return has_local_work_; }
  void poll_input(Instant now);
  void do_local_work(Instant now);

  // Whether it has bytes to send and has got nowhere for a good part of its timeout, or of a
  // peer's. Each such spell is reported once.
  bool take_starvation() { return std::exchange(is_starved_, false); }
  bool note_query(Instant now);  // False if the query cannot matter to any slice.
  void skip_waits();

  // Sends the opens that `peer` has not accepted, if their next turn is far off. False if none is.
  bool reopen_to(HostId peer, Instant now);

  // Who holds it up, if it has stalled for half its timeout and can tell.
  std::optional<Warning> find_hold_up(Instant now);

  // What the group should now be told about this stall, if anything.
  std::optional<Warning> warning_due(Instant now);

  // Its last warning, if that is to go to this host once more because its echo is missing.
  std::optional<Warning> echo_due(Instant now);

  // A host that has lost its ranks, if the group should now be told although this has not stalled.
  std::optional<HostId> news_of_loss_due(Instant now);

  Progress& progress() { return progress_; }

  // Keeps its progress, and tells the hosts that have asked. `is_last` is for when it has finished.
  void report_progress(Instant now, bool is_last = false);

  // Asks the requesters, once, when this lane's streams have ended. An error if they have given up.
  Status claim_success_if_due();
  bool is_finished() const {
    return started_ && has_claimed_ && (!has_slices() || joint_claim_->is_won());
  }

  // For one slice, before any starts. An error if the requesters have given up.
  Status claim_success_if_resumed_complete();

  bool has_slices() const { return joint_claim_ != nullptr; }

  // A greater plan, if this host should propose one and it is not too late for that.
  std::optional<Relief> find_better_plan() const;
  bool has_reported_finish = false;  // For a side lane's slice that may yet be given another plan.

  bool awaits_bytes_from(HostId peer) const;
  void note_answer_from(HostId peer, Instant asked_at, Instant now);

  // On a link that control packets fill, lets the opens that it has long waited for go first.
  void hurry_opens(Instant now);

  // Its receivers are about to go, and must not take their last acknowledgements with them.
  void flush_acks(Instant now);

  const Request& request() const { return request_; }
  bool is_resumed() const;

  // A host of the operation that only a newer path set can lead to. It must not start before then,
  // since a sender keeps the paths that it began with.
  std::optional<HostId> peer_beyond_path_set() const;

  OperationReport report(Instant now) const;

 private:
  // A peer that holds the operation up through a fault of its own, rather than by waiting in turn.
  struct Suspect {
    HostId host;
    ErrorCode code;
    const char* symptom;
    bool may_be_held_up = false;   // Its ranks may only be waiting in another operation.
    bool ignores_queries = false;  // Nothing else speaks against it.
  };

  // Nearly every packet leaves it waiting for the same stream as before, and need not look at it.
  struct LocalWork {
    Receiver* receiver;
    int awaited_stream = 0;
    uint64_t stuck_at = UINT64_MAX;  // The progress of that stream.
  };

  // Visits this lane's slice, and then those of the side lanes that have not ended. `visit` runs
  // under a lane's lock, so it must not look at the other slices.
  void for_each_slice(const std::function<void(const Operation&)>& visit) const;

  void hand_out_slices(Instant now);
  void follow_slices(Instant now);
  std::optional<Warning> look_for_hold_up(Instant now) const;
  void count_late_acks_of(const Operation& slice, Instant now);
  Status watch_timeout(Instant now);

  // Where in the tensor this host has yet to do a reduction that no other does, so that no host can
  // have the whole result.
  std::optional<uint64_t> first_byte_held_back() const;

  void open_sender(int index, Instant now);
  std::optional<uint64_t> announced_id(Receiver& receiver, uint64_t sender_id);
  void open_more_senders(Instant now);
  void incoming_advanced(Receiver& receiver, Instant now);
  void ask_about_progress(Instant now);
  void ask_again(Instant now);
  void answer_opens_again(Instant now);
  Duration between_roll_calls() const;
  Duration between_queries() const;
  void send(Packet packet, HostId peer, const OperationId& subject);
  Receiver* find_receiver(HostId peer, uint16_t ordinal);
  std::vector<Suspect> suspects(Instant now) const;
  std::vector<Suspect> suspects_in(const Operation& slice, Instant now) const;
  bool is_waiting_too(HostId peer, Instant now) const;
  bool answers_opens(HostId peer) const;
  bool denies_it(HostId peer) const;
  bool has_answered_mostly(HostId peer, Instant now) const;
  bool came_late(const Suspect& suspect, Instant now) const;
  bool is_silent_by_itself(const std::vector<Suspect>& suspects, Instant now) const;
  std::vector<HostId> awaited_peers() const;
  std::vector<HostId> peers_awaited_here() const;
  std::optional<Warning> find_cable_that_swallows_data(Instant now) const;
  bool is_forgotten_by(HostId peer) const;
  void note_ranks_present(HostId peer);
  std::optional<HostId> peer_lost_before_restart() const;
  std::string explain_cut(HostId peer) const;
  bool hears_no_peer(Instant now) const;
  bool is_cut_off(Instant now) const;
  bool was_out_of_touch(const std::vector<Suspect>& suspects, Instant now) const;
  bool is_named_by_others(HostId peer, Instant now) const;
  Error blame(HostId awaited, ErrorCode code, std::string message, Instant now) const;
  Error explain_why_unstarted(const std::string& stalled) const;
  Error explain_wait_for(HostId peer, const std::string& stalled, Instant now) const;
  Error explain_timeout(const std::vector<Suspect>& suspects, Instant now) const;

  Context& context_;
  StreamTable& streams_;
  Outbox& outbox_;
  Request request_;
  std::unique_ptr<JointClaim> joint_claim_;  // Null unless side lanes have slices of it.
  uint64_t bytes_in_all_ = 0;                // On all lanes.
  bool started_ = false;
  bool has_claimed_ = false;
  bool is_starved_ = false;

  // A host whose open does not fit. Success here would answer its next one, and hide the mismatch.
  std::optional<HostId> dissenter_;

  std::vector<uint64_t> saved_;     // In bytes, by incoming stream.
  std::deque<Receiver> receivers_;  // By incoming stream.
  std::vector<int> by_origin_;      // Incoming streams, sorted by peer and ordinal.
  std::vector<Receiver*> gated_;    // Unfinished, remote, and waiting on other streams.
  std::vector<LocalWork> local_;    // Unfinished.
  int receivers_left_ = 0;
  bool awaits_input_ = false;
  bool has_local_work_ = false;

  Senders senders_;  // Opened and unfinished.
  Ring<int> unopened_;
  uint64_t slots_sent_ = 0;  // By finished senders.

  // The first receivers that have yet to accept a stream from these ranks. No data leaves until all
  // have. So a rank and its successor under the same group id cannot each reach some of them.
  std::vector<HostId> strangers_;

  Warnings& warnings_;
  std::optional<Warning> hold_up_;   // As last found.
  std::optional<HostId> lost_peer_;  // As last kept, by this daemon or an earlier.
  Instant echo_asked_at_ = Instant::min();
  Instant hold_up_found_at_ = Instant::min();
  Progress progress_;
  Absence absence_;
  size_t peers_asked_ = 0;
  std::map<HostId, Instant> unanswered_since_;  // The first query that a peer has left open.
  std::map<HostId, Instant> answered_at_;      // When the last query that it has answered was sent.
  Instant back_in_touch_at_ = Instant::min();  // The first answer after it was cut off.
  Instant submitted_at_;
  Instant started_at_;
  Instant roll_call_at_;
  Instant ask_again_at_ = kNever;
  Duration own_timeout_;
  Duration timeout_;  // Shorter while it watches for a call behind it.
  Instant deadline_;
};

}  // namespace weft
