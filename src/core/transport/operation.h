#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "core/transport/line.h"
#include "core/transport/outbox.h"
#include "core/transport/progress.h"
#include "core/transport/queue_watch.h"
#include "core/transport/receiver.h"
#include "core/transport/senders.h"
#include "core/transport/stream_table.h"

namespace weft {

// One request in progress: the ends of its streams, and the gates between them.
class Operation {
 public:
  // Hands the side lanes their slices, if the schedule has any.
  // `news` is that of its group, and must outlive it.
  Operation(Context& context, StreamTable& streams, Outbox& outbox, StallNews& news,
            Request request, Instant now);
  ~Operation();
  Operation(const Operation&) = delete;
  Operation& operator=(const Operation&) = delete;

  // Until this it only counts the time.
  void start(Instant now);
  size_t open_streams() const { return senders_.size() + receivers_.size(); }
  void prefetch(Prefetcher& prefetcher) const;

  bool has_started() const { return started_; }

  // The errors are for a peer that disagrees about the operation, or is not the one that began it.
  Status receive_open(const Open& open, const Packet& packet, Instant now);
  void end_batch(Receiver& receiver, Instant now);
  Status receive_ack(Sender& sender, const Ack& ack, Instant now);
  void redeem(const Ticket& ticket);
  void storage_advanced(Instant now);

  // Adds to a growing schedule whatever has become due. Must follow every event.
  Status grow(Instant now);

  bool transmit(Port port, Instant now, Burst& burst, Instant& paced_until);
  Use why_it_declined(Instant now);

  Instant deadline() const { return deadline_; }
  Instant timer_at = kNever;               // The deadline under which the transport has filed it.
  Instant overdue_since = Instant::min();  // When it last began to wait its turn in a crowd.

  void wake_by(Instant at) { deadline_ = std::min(deadline_, at); }
  void expire(Instant now);

  // Of use only while it is the first of its queue, on the first lane.
  QueueWatch& watch() { return watch_; }

  // Brings its progress up to date, for a look at its queue's deadline.
  void gather_progress(Instant now);
  Duration timeout() const { return timeout_; }

  // Copies and reductions on this host. A turn does only a part, and expire() is due while any is
  // left.
  bool has_local_work() const { return has_local_work_; }
  Duration pause_amid_silence() const;
  void poll_input(Instant now);
  void do_local_work(Instant now);

  // Whether it has bytes to send and has got nowhere for a good part of its timeout, or of a
  // peer's. Each such spell is reported once.
  bool take_starvation() { return std::exchange(is_starved_, false); }
  bool note_query(Instant now);  // False if the query cannot matter to any slice.
  void skip_waits();

  // Sends the opens that `peer` has not accepted, if their next turn is far off. False if none is.
  bool reopen_to(HostId peer, Instant now);

  Progress& progress() { return progress_; }
  const Progress& progress() const { return progress_; }

  // Keeps its progress, and tells the hosts that have asked. `is_last` is for when it has finished.
  void report_progress(Instant now, bool is_last = false);

  // Asks the requesters, once, when this lane's streams have ended. An error if they have given up.
  Status claim_success_if_due();
  bool is_finished() const {
    return started_ && has_claimed_ && (!has_slices() || slices_->joint_claim.is_won());
  }

  // For the first lane, whose operation stands for all slices. Without any, nobody is told and
  // nothing waits. An action that waits is dropped if the operation is removed meanwhile.
  bool has_slices() const { return slices_ != nullptr; }
  void tell_slices(SliceCommand::Kind kind, Instant now = Instant::min(), HostId peer = 0) const;
  bool ask_slices_for_status(Instant now) const;  // False if it has none.
  void when_slices_have_answered(Instant now, SideLanes::Action action) const;

  // Before any slice starts. `go_on` gets an error if the requesters have given up.
  void count_complete_slices(Instant now, std::function<void(const Status&, Instant)> go_on);

  // For one slice.
  Status claim_success_if_resumed_complete();
  SliceStatus status(Instant now) const;

  // A greater plan, if this host should propose one and it is not too late for that.
  std::optional<Relief> find_better_plan() const;
  bool has_reported_finish = false;  // For a side lane's slice that may yet be given another plan.

  // This, report() and gather_progress() know the side lanes' slices by their last status.
  AwaitedPeers awaited_peers() const;

  // On each lane that gets nothing through to `peer`. See DataEchoes.
  void send_data_echoes(HostId peer, Instant now) const;

  void send(Packet packet, HostId peer, const OperationId& subject);
  const Outbox& outbox() const { return outbox_; }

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
  // Nearly every packet leaves it waiting for the same stream as before, and need not look at it.
  struct LocalWork {
    Receiver* receiver;
    int awaited_stream = 0;
    uint64_t stuck_at = UINT64_MAX;  // The progress of that stream.
  };

  // Of the side lanes' slices that had not ended.
  void for_each_side_status(const std::function<void(const SliceStatus&)>& visit) const;

  // When this lane last acknowledged new data, to a sender that was still heard from.
  Instant acknowledged_at() const;
  uint64_t bytes_left() const;  // On this lane.

  // Where in the tensor this host has yet to do a reduction that no other does, so that no host can
  // have the whole result.
  std::optional<uint64_t> first_byte_held_back() const;

  void prefetch_next_streams(Prefetcher& prefetcher) const;

  // In operation_account.cc.
  const char* phase_of(const Receiver& receiver) const;
  void start_account(Instant now);
  void account_for_stream(const Receiver& receiver);
  void account_for_stream_end(const Receiver& receiver, Instant now);
  void account_for_burst(Port port, const Burst& burst, Instant now);
  void account_for_idle_port(Port port, bool is_paced, Instant now);

  bool take_burst(Port port, Instant now, Burst& burst, Instant& paced_until);

  // In operation_opens.cc.
  void open_sender(int index, Instant now);
  void open_more_senders(Instant now);
  Duration pause_among_lanes() const;
  void repeat_opens(bool is_retry, Instant now);
  void answer_opens_again(Instant now);
  std::pair<HostId, uint16_t> origin_of(int incoming) const;
  Receiver* find_receiver(HostId peer, uint16_t ordinal);

  // In operation_growth.cc.
  void catch_up_with_growth();
  void make_receiver(int index);
  void adopt(Receiver& receiver);
  void follow_growth(Receiver& receiver, Instant now);
  void follow_growth_of_sender(int index, Instant now);

  void enlist(Receiver& receiver);
  void weigh_peers();
  void watch_gates(Receiver& receiver);
  void review(Sender& sender, Instant now);
  std::optional<uint64_t> announced_id(Receiver& receiver, uint64_t sender_id);
  void incoming_advanced(Receiver& receiver, Instant now);
  void ask_for_forwarding(const Sender& sender, Instant now);
  Duration between_retries() const {
    return QueueWatch::round_for(timeout_, request_.client, context_);
  }

  Context& context_;
  StreamTable& streams_;
  Outbox& outbox_;
  Request request_;
  CallMeter* meter_ = request_.meters.data();  // Null if it has no account.
  Crowd::Member in_crowd_;
  std::optional<Crowd::Member> queries_in_crowd_;
  std::shared_ptr<SideSlices> slices_;  // Null unless side lanes have slices of it.
  uint64_t bytes_in_all_ = 0;           // On all lanes.
  bool started_ = false;
  bool has_claimed_ = false;
  bool is_starved_ = false;
  bool names_phases_ = false;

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

  Progress progress_;
  QueueWatch watch_;
  Instant started_at_;
  Instant retried_at_;
  Duration timeout_;
  Instant deadline_;
};

}  // namespace weft
