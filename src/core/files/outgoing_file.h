#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "core/base/durable_value.h"
#include "core/files/callers.h"
#include "core/files/disk_step.h"
#include "core/files/failed_sends.h"
#include "core/files/file_stream.h"
#include "core/files/offer_exchange.h"
#include "core/files/read_ahead.h"
#include "core/files/receiver_layout.h"
#include "core/files/receivers_work.h"
#include "core/files/sender_journal.h"

namespace weft {

// The sender's end of a transfer. It gets a turn while it hashes the source, journals both, and
// from then on does as the receiver's latest answer says. It keeps no offset: the receiver's is the
// only one. A later incarnation takes a turn by itself only if the send's clients have gone, and
// then as a late send.
class OutgoingFile final : private Storage {
 public:
  OutgoingFile(FileContext& context, const FileRequest& request, Instant now);

  // From the journal of an earlier incarnation. Null if it cannot go on, and its failure is added.
  // Null too if it is another host's, which the receiver would take for a new transfer.
  static std::unique_ptr<OutgoingFile> resume(FileContext& context, TransferId id,
                                              const DurableValue::Found& found,
                                              FailedSends& failures, Instant called_at,
                                              Instant now);

  // Returns false unless `request` asks for this very transfer. If it does, its time starts now.
  bool join(const FileRequest& request, Instant now);

  // If no other caller waits, the send no longer ends at its timeout: it goes on trying for a day.
  void leave(CallerId caller);

  bool is_on_disk() const {
    return (journal_.has_turn() || is_journaled_without_turn_) && record_.is_saved();
  }

  // Whether it has yet to note that its clients have gone, without which it cannot resume. That
  // waits for the receiver's key, which a daemon learns only a moment after its start.
  bool is_noting_departure() const {
    return !journal_.has_turn() && have_clients_gone() &&
           !(journal_.is_left() && record_.is_saved());
  }

  void journal_without_turn();
  void note_replaced() { is_unwanted_ = true; }

  // Whether nobody waits for it, and it has made no progress for its timeout.
  bool is_overdue(Instant now) const {
    return !callers_.is_awaited() && now - last_progress_ >= timeout();
  }

  // Ends it with an error, because another send needs its place.
  void make_way(Instant now);

  // Ends it with an error if its receiver is that host, which has another number now.
  bool end_if_meant_for(HostKey moved, Instant now);

  // Ends it with an error, after a cancellation that did not come too late.
  void abandon(const Status& cancellation, Instant now);

  void receive(HostId from, const files::Answer& answer, Instant now);
  void stream_ended(const Completion& completion, Instant now);
  void advance(Instant now);
  Instant deadline() const;

  UserId user() const { return exchange_.user(); }
  HostId receiver() const { return static_cast<HostId>(journal_.receiver()); }
  std::string name() const { return split_full_name(journal_.manifest().name()).second; }
  Instant last_progress() const { return last_progress_; }
  const FileProgress& progress() const { return progress_; }
  const std::optional<FileCompletion>& completion() const { return completion_; }

  // If it has failed, other than as its application wished. It then leaves its journal in place.
  std::optional<FailedSend> failure() const;

  // The failures of callers whose time has run out while others wait.
  std::vector<FileCompletion> take_lapses() { return std::exchange(lapses_, {}); }

 private:
  struct TurnWatcher {
    CallerId caller = kNoCaller;
    std::function<bool()> was_given_up;
    std::function<void(const std::string&)> note_turn;
  };

  OutgoingFile(FileContext& context, files::SenderJournal journal, DurableValue record,
               Instant called_at, Instant now);

  Payload read(const Range& range, uint64_t at, int length) override;
  bool prepare_read(const Range& range, uint64_t at, int length) override;
  void delivered(int, uint64_t offset) override;
  void write(const Range&, uint64_t, int, const Payload&) override {}
  void save(int, uint64_t) override {}
  uint64_t saved(int) const override { return 0; }

  Status step(Instant now);
  void finish(Status status, Instant now);
  void take_source(const FileRequest& request, Instant now);
  void open_source(Instant now);
  void hash(Instant now);
  void note_digest(Digest digest);
  void follow_earlier_sends(Instant now);
  bool is_given_up() const;
  void note_ends(HostKey receiver_key);
  bool have_clients_gone() const;
  void note_whether_left();
  Status take_turn(files::Turn turn, Instant now);
  void keep_turn(const files::Turn& turn, Instant now);
  void enter(FilePhase phase, Instant now);
  Status offer_if_due(Instant now);
  void wait_for_place(const files::Answer& answer);
  void follow(const files::Answer& answer, Instant now);
  void note_lost_bytes(const files::Answer& answer);

  void note_disk_work(Instant at);
  Instant own_disks_progress(Instant now);
  void report_headway(Instant now);

  Duration timeout() const { return callers_.shortest_timeout(); }
  Duration pace() const;
  void excuse_pause(Instant now);
  void follow_callers();
  void go_on_alone(Instant now);
  Status fail_lapsed_callers(Instant now);
  Error explain_timeout(Duration timeout, Instant now) const;
  Error local_trouble(const Error& cause) const;

  FileContext& context_;
  files::SenderJournal journal_;
  DurableValue record_;
  OfferExchange exchange_;
  Callers callers_;
  TurnDeadline turn_deadline_{Instant::min(), {}};  // That of the call which is late last.
  Instant journal_due_ = kNever;                    // Even without a turn.
  bool is_journaled_without_turn_ = false;
  bool is_unwanted_ = false;  // It was cancelled or replaced, so kAborted is no failure.
  std::vector<FileCompletion> lapses_;
  std::vector<TurnWatcher> turn_watchers_;       // One for each request, until there is a turn.
  std::function<void(Instant)> note_journaled_;  // The latest request's.
  SendOrder::Position position_;
  bool waits_for_earlier_sends_ = !position_.is_next();
  std::shared_ptr<File> opened_;     // FileRequest::opened. None in a later incarnation, at first.
  bool needs_application_ = false;   // To open the source for this daemon.
  bool must_prove_version_ = false;  // See SourceFile::Origin. Until then nothing is offered.
  std::optional<SourceFile> source_;
  DiskStep source_step_;             // Opening or hashing it.
  std::optional<ReadAhead> buffer_;  // Whenever the stream runs.
  FileProgress progress_{.phase = FilePhase::kHashing};
  Instant last_advanced_;            // The last call of advance().
  bool has_delivered_more_ = false;  // Since then.
  bool has_made_headway_ = false;    // Likewise: see Headway::is_new.
  bool is_journaled_ = false;        // With its turn and its digest.
  Instant last_progress_;
  Instant last_answer_;
  Instant woke_at_;  // From the last pause of the daemon that was excused.
  int pauses_ = 0;   // Since the last progress.
  Instant receiver_waits_for_disk_since_ = kNever;
  ReceiversWork receivers_work_;
  uint64_t furthest_read_ = 0;          // Since the receiver last lost bytes.
  std::optional<uint64_t> work_ahead_;  // Answer::work_done, while it waits for a place.
  std::optional<Error> stream_error_;   // Since the last progress.
  Instant stream_failed_at_;
  bool does_receiver_disagree_ = false;  // By its last answer, about the stream's slots.
  uint64_t filling_ = 0;  // Stands for the receiver's incarnation and its attempt at the file.
  int redos_ = 0;         // Since more bytes were last saved.
  std::optional<FileCompletion> completion_;
  FileStream stream_;
};

}  // namespace weft
