#include "core/files/outgoing_file.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "core/files/garbage_collector.h"
#include "core/files/receiver_layout.h"

namespace weft {
namespace {

// The stream gives up a little before the transfer, because it can name the link that is to blame.
constexpr double kStreamsShareOfTimeout = 0.9;

// Bytes that the receiver has lost are progress again when they are sent again, but only so often
// with nothing saved. Otherwise a receiver that dies at every sync would hold its sender for ever.
constexpr int kMostRedos = 4;

// Of a send that nobody waits for. The receiver keeps its bytes for as long.
constexpr Duration kPatience = GarbageCollector::kRetention;

// Nor is such a send hurried more than this, since a busy host may be too slow for its timeout.
constexpr Duration kQuickestUnawaitedPace = 1s;

// On a busy host every wake can look like a pause, and would put a short timeout off for ever.
constexpr int kMostPausesWithoutProgress = 8;

// A send that has no turn by then is journaled without, since its application may end with the
// host. One that is answered sooner is spared that sync.
constexpr Duration kLongestUnjournaled = 10ms;

// Null if there is none.
const char* obstacle_to_resuming(const files::SenderJournal& journal, const FileContext& context) {
  if (!journal.has_turn() && !journal.is_left()) {
    return "its daemon restarted before the receiver had answered";
  }
  if (!context.settings.shape.contains(NodeId::host(journal.receiver()))) {
    return "its receiver is no longer in the fabric";
  }
  if (!journal.is_hashed() && journal.source_digest() == 0 && context.disk.may_hide_changes()) {
    return "an earlier release took no digest of it, so it may have changed since the call";
  }
  return nullptr;
}

}  // namespace

OutgoingFile::OutgoingFile(FileContext& context, const FileRequest& request, Instant now)
    : OutgoingFile(context, journal_of(request),
                   DurableValue(context.disk, journal_name(request.id)), *request.called_at, now) {
  journal_.set_call_number(++context.last_call_number);
  journal_due_ = now + kLongestUnjournaled;
  opened_ = request.opened;
  exchange_.offer_now(now);
}

OutgoingFile::OutgoingFile(FileContext& context, files::SenderJournal journal, DurableValue record,
                           Instant called_at, Instant now)
    : context_(context),
      journal_(std::move(journal)),
      record_(std::move(record)),
      exchange_(context, journal_.id(), split_full_name(journal_.manifest().name()).first,
                journal_.receiver(), Duration(journal_.timeout_ticks()), receiver_key_in(journal_)),
      position_(context.send_order, context.needs_advancing, receiver(), journal_.manifest().name(),
                called_at, now),
      last_progress_(now),
      last_answer_(now),
      stream_(context, FileStream::End::kSender, journal_.receiver(), *this) {
  progress_.bytes_in_all = journal_.manifest().size();
  if (journal_.has_turn()) position_.note_taken(journal_.turn(), now);
}

std::unique_ptr<OutgoingFile> OutgoingFile::resume(FileContext& context, TransferId id,
                                                   const DurableValue::Found& found,
                                                   FailedSends& failures, Instant called_at,
                                                   Instant now) {
  DurableValue record(context.disk, journal_name(id));
  record.adopt(found, now);
  files::SenderJournal journal;
  if (!found.value || !journal.ParseFromString(*found.value) || journal.id() != id) {
    failures.add_in_place_of_journal(
        failure_to_read(context.self, id, journal_name(id), "that journal is torn or damaged"),
        now);
    return nullptr;
  }
  context.last_call_number = std::max(context.last_call_number, journal.call_number());
  if ((journal.has_sender_key() && journal.sender_key() != context.key) ||
      is_of_another_fabric(journal, context.settings.fabric_id)) {
    // If it stays, the next incarnation finds it just as useless.
    context.background_jobs.push(record.erase(now));
    return nullptr;
  }
  // The last incarnation may have left both the journal and its failure. A mismatch stays, as when
  // the file is saved, since it may be that of another send which this one kept out.
  failures.note_saved(id, journal.receiver(), now);
  if (const char* obstacle = obstacle_to_resuming(journal, context)) {
    const std::string message = fmt::format("{} cannot send {}: {}; send it again",
                                            host_name(context.self), journal.source(), obstacle);
    failures.add_in_place_of_journal(failure_of(journal, {ErrorCode::kUnavailable, message}), now);
    return nullptr;
  }
  std::unique_ptr<OutgoingFile> file(
      new OutgoingFile(context, journal, std::move(record), called_at, now));
  file->is_journaled_ = journal.has_turn() && journal.is_hashed();
  file->is_journaled_without_turn_ = !journal.has_turn();
  file->must_prove_version_ =
      context.has_early_sends && journal.is_hashed() && journal.source_digest() == 0;
  if (!journal.has_turn()) file->turn_watchers_.emplace_back();
  file->callers_.add({.timeout = Duration(journal.timeout_ticks())}, now);
  file->leave(kNoCaller);
  return file;
}

bool OutgoingFile::join(const FileRequest& request, Instant now) {
  const bool is_same = has_source_of(journal_, request) &&
                       request.receiver == journal_.receiver() &&
                       full_name_of(request.user, request.name) == journal_.manifest().name();
  if (!is_same || !exchange_.join(request)) return false;
  take_source(request, now);
  callers_.add(request, now);
  pauses_ = 0;
  note_journaled_ = request.note_journaled;
  position_.note_call(*request.called_at);
  if (request.turn_deadline->at() > turn_deadline_.at()) turn_deadline_ = *request.turn_deadline;
  follow_callers();
  receivers_work_.forget_attempts();
  if (journal_.has_turn()) {
    exchange_.begin_new_session(now);
    if (request.note_turn) request.note_turn(journal_.turn().SerializeAsString());
  } else if (files::Turn kept;
             !request.turn.empty() && request.receiver_key && kept.ParseFromString(request.turn)) {
    keep_turn(kept, now);
  } else {
    turn_watchers_.push_back({request.caller, request.was_given_up, request.note_turn});
  }
  if (!request.is_awaited) leave(request.caller);
  return true;
}

void OutgoingFile::leave(CallerId caller) {
  callers_.leave(caller);
  for (TurnWatcher& each : turn_watchers_) {
    if (each.caller == caller) each.caller = kNoCaller;
  }
  if (!callers_.is_awaited()) journal_without_turn();
  context_.needs_advancing = true;
}

void OutgoingFile::make_way(Instant now) {
  Error error = explain_timeout(timeout(), now);
  error.message += " (given up, since another send needed its place)";
  finish(std::move(error), now);
}

bool OutgoingFile::end_if_meant_for(HostKey moved, Instant now) {
  if (exchange_.receiver_key() == moved) finish(exchange_.loss_of_number(), now);
  return completion_.has_value();
}

std::optional<FailedSend> OutgoingFile::failure() const {
  if (!completion_ || completion_->status) return std::nullopt;
  if (is_unwanted_ && completion_->status.error().code == ErrorCode::kAborted) return std::nullopt;
  FailedSend failure = failure_of(journal_, completion_->status.error());
  failure.receiver_key = exchange_.receiver_key();
  return failure;
}

void OutgoingFile::take_source(const FileRequest& request, Instant now) {
  // Up to release 0.3 a send was journaled before it was hashed.
  if (!journal_.is_hashed() && request.source_digest != Digest()) {
    source_step_.drop();
    source_.reset();
    progress_.bytes_in_all = request.source_size;
    journal_.mutable_manifest()->set_size(request.source_size);
    note_digest(request.source_digest);
  }
  // This call has found the same bytes.
  if (must_prove_version_ && request.source_digest != Digest()) {
    must_prove_version_ = false;
    source_step_.drop();
    journal_.set_source_digest(request.source_digest.low);
    record_.store(journal_.SerializeAsString());
  }
  if (request.source != journal_.source() || request.source_device != journal_.source_device()) {
    set_place_of_source(journal_, request);
    if (journal_.has_turn()) record_.store(journal_.SerializeAsString());
  }
  if (opened_ || !request.opened) return;
  opened_ = request.opened;
  // An open by path may fail or hang, which must not end a send that no longer needs the path.
  if (!source_ && source_step_.is_pending()) {
    source_step_.drop();
    open_source(now);
  }
}

void OutgoingFile::abandon(const Status& cancellation, Instant now) {
  is_unwanted_ = true;
  finish(error_of_cancelled_send(context_.self, journal_.manifest().name(), cancellation), now);
}

void OutgoingFile::receive(HostId from, const files::Answer& answer, Instant now) {
  const uint64_t answered_before = exchange_.last_answered();
  if (completion_ || !exchange_.accept(from, answer, now)) return;
  // A second answer to the same offer may be a replay, so it does not prove that the receiver is
  // still running.
  if (exchange_.last_answered() > answered_before) last_answer_ = now;
  // While the source is being hashed, that is what the send waits for.
  if (receivers_work_.follow(answer) && journal_.is_hashed()) {
    note_disk_work(last_answer_);
    has_made_headway_ |= journal_.has_turn();
  }
  if (answer.state() == files::Answer::WORKING) {
    work_ahead_.reset();
    receiver_waits_for_disk_since_ = std::min(receiver_waits_for_disk_since_, now);
  } else if (answer.state() == files::Answer::BUSY) {
    wait_for_place(answer);
  } else if (answer.state() == files::Answer::TURN) {
    if (Status taken = take_turn(answer.turn(), now); !taken) finish(taken, now);
  } else if (answer.state() == files::Answer::RECEIVING) {
    follow(answer, now);
  } else if (answer.state() == files::Answer::SAVED) {
    progress_.phase = FilePhase::kSaved;
    progress_.bytes_saved = progress_.bytes_in_all;
    finish({}, now);
  } else if (answer.state() == files::Answer::FAILED ||
             answer.state() == files::Answer::CANCELLED) {
    finish(error_in(answer, from), now);
  }
}

// The end of the stream does not end the transfer. Only the receiver can say "saved", and after a
// failure its next answer restarts the stream.
void OutgoingFile::stream_ended(const Completion& completion, Instant now) {
  if (!stream_.is_running(completion.id.group)) return;
  stream_.stop();
  if (completion.status) {
    exchange_.offer_now(now);
  } else {
    stream_error_ = completion.status.error();
    stream_failed_at_ = now;
  }
}

void OutgoingFile::advance(Instant now) {
  if (completion_) return;
  excuse_pause(now);
  // A busy disk may take in many bytes before it gets round to the journal that says so.
  // The bytes arrived at some time since the last call, and the earliest keeps the timeout's bound.
  if (std::exchange(has_delivered_more_, false)) {
    last_progress_ = std::max(last_progress_, last_advanced_);
    stream_error_.reset();
    stream_.note_advanced(last_advanced_);
  }
  if (buffer_) {
    last_progress_ =
        std::max(last_progress_,
                 std::min({stream_.line_moved_at(), buffer_->reading_since(), last_answer_}));
  }
  last_advanced_ = now;
  if (Status stepped = step(now); !stepped) finish(stepped, now);
}

// Time during which this daemon was paused does not count towards the timeout.
void OutgoingFile::excuse_pause(Instant now) {
  if (now <= deadline() + pace() / 2) return;
  if (last_progress_ != woke_at_) pauses_ = 0;
  if (pauses_ == kMostPausesWithoutProgress) return;
  ++pauses_;
  woke_at_ = last_progress_ = last_answer_ = now;
}

Instant OutgoingFile::deadline() const {
  return std::min({source_step_.deadline(), buffer_ ? buffer_->deadline() : kNever,
                   record_.deadline(), journal_due_, exchange_.next_offer(),
                   callers_.deadline(last_progress_)});
}

void OutgoingFile::finish(Status status, Instant now) {
  stream_.stop();
  completion_ = FileCompletion{journal_.id(), std::move(status), FileAction::kSend, progress_};
  if (failure()) return;  // Its journal stays until that is saved.
  // Should the journal outlive this, the next incarnation goes on in the same turn, and no harm is
  // done.
  context_.background_jobs.push(record_.erase(now));
  context_.background_jobs.push(context_.disk.sync(now));
}

Payload OutgoingFile::read(const Range&, uint64_t at, int length) {
  stream_.note_packet_sent();
  std::byte* memory = nullptr;
  Payload payload = Payload::allocate(length, memory);
  buffer_->read(at, {memory, static_cast<size_t>(length)});
  return payload;
}

void OutgoingFile::delivered(int, uint64_t offset) {
  buffer_->delivered(offset);
  if (offset <= progress_.bytes_delivered) return;
  progress_.bytes_delivered = offset;
  has_delivered_more_ = true;
}

bool OutgoingFile::prepare_read(const Range&, uint64_t at, int length) {
  return buffer_->prepare_read(at, length);
}

Status OutgoingFile::step(Instant now) {
  note_disk_work(own_disks_progress(now));  // Of tasks that are about to end.
  if (Status stepped = source_step_.advance(now); !stepped) return local_trouble(stepped.error());
  if ((!journal_.is_hashed() || must_prove_version_) && !source_step_.is_pending()) {
    if (source_) {
      hash(now);
    } else {
      open_source(now);
    }
  }
  if (Status read = buffer_ ? buffer_->advance(now) : Status(); !read) {
    return local_trouble(read.error());
  }
  if (now >= journal_due_) journal_without_turn();
  note_whether_left();
  if (Status written = record_.advance(now); !written) return local_trouble(written.error());

  if (progress_.phase == FilePhase::kHashing && journal_.is_hashed() && record_.is_saved()) {
    enter(journal_.has_turn() ? FilePhase::kOffering : FilePhase::kAwaitingTurn, now);
  }
  note_disk_work(own_disks_progress(now));
  follow_earlier_sends(now);
  // Trying again cannot open a file that only the application may open.
  callers_.set_patience(is_given_up() || (needs_application_ && !opened_) ? Duration() : kPatience);
  if (Status awaited = fail_lapsed_callers(now); !awaited) return awaited;
  report_headway(now);
  exchange_.set_timeout(timeout());  // Callers may have left.
  Status offered = offer_if_due(now);
  if (is_overdue(now)) go_on_alone(now);
  return offered;
}

// A receiver may be away for hours, in which the send should cost other sends little.
void OutgoingFile::go_on_alone(Instant now) {
  if (now - last_answer_ < pace()) return;
  stream_.stop();
  buffer_.reset();
  exchange_.offer_rarely();
}

Status OutgoingFile::offer_if_due(Instant now) {
  // The journal is synced before the file is offered, so that this host resumes it after a power
  // cut.
  if (journal_.has_turn() &&
      (must_prove_version_ || !journal_.is_hashed() || !record_.is_saved())) {
    exchange_.pause();
    return {};
  }
  if (exchange_.next_offer() == kNever) exchange_.offer_now(now);
  if (now < exchange_.next_offer()) return {};
  files::Offer content;
  if (journal_.has_turn()) {
    *content.mutable_manifest() = journal_.manifest();
    *content.mutable_turn() = journal_.turn();
    content.set_timeout_ticks(pace().count());
  } else {
    content.set_turn_wanted_for(journal_.manifest().name());
    if (turn_deadline_.has_passed(now)) content.mutable_turn()->set_is_late(true);
  }
  return exchange_.offer(std::move(content), now);
}

void OutgoingFile::enter(FilePhase phase, Instant now) {
  progress_.phase = phase;
  turn_deadline_.note_progress(now);
  last_progress_ = last_answer_ = now;
}

void OutgoingFile::open_source(Instant now) {
  if (needs_application_ && !opened_) return;
  source_step_.await(
      SourceFile::open(context_.disk,
                       {journal_.source(), journal_.source_version(), user(), opened_,
                        must_prove_version_, journal_.source_device(), journal_.source_inode()},
                       now),
      [this](std::optional<SourceFile> source, Instant then) {
        needs_application_ = !source;
        if (!source) return Status();
        if (journal_.is_hashed() && source->size() != journal_.manifest().size()) {
          return Status(source->change());
        }
        journal_.set_source_version(source->version());
        journal_.mutable_manifest()->set_size(source->size());
        progress_.bytes_in_all = source->size();
        source_ = std::move(source);
        must_prove_version_ = false;
        // A resumed transfer opens its source only once bytes are wanted. The next
        // answer starts the stream.
        if (progress_.phase == FilePhase::kSending) exchange_.offer_now(then);
        return Status();
      });
}

void OutgoingFile::hash(Instant now) {
  source_step_.await(source_->digest(now), [this](Digest digest, Instant then) {
    source_step_.await(source_->confirm(then), [this, digest](std::monostate, Instant) {
      if (!may_be_same(digest.low, journal_.source_digest())) return Status(source_->change());
      note_digest(digest);
      return Status();
    });
    return Status();
  });
}

void OutgoingFile::note_digest(Digest digest) {
  set_digest(journal_, digest);
  if (journal_.has_turn()) record_.store(journal_.SerializeAsString());
}

// As for an operation in a queue, the progress of those ahead counts as its own.
void OutgoingFile::wait_for_place(const files::Answer& answer) {
  if (answer.work_done() != work_ahead_) {
    last_progress_ = std::max(last_progress_, last_answer_);
    has_made_headway_ |= work_ahead_.has_value();
  }
  work_ahead_ = answer.work_done();
  // It may have had a place, and lost it.
  stream_.stop();
  buffer_.reset();
}

void OutgoingFile::follow(const files::Answer& answer, Instant now) {
  work_ahead_.reset();
  does_receiver_disagree_ = answer.error_code() == static_cast<uint32_t>(ErrorCode::kMismatch);
  if (answer.saved() < progress_.bytes_saved) ++progress_.setbacks;
  note_lost_bytes(answer);
  if (answer.saved() != progress_.bytes_saved || progress_.phase == FilePhase::kOffering) {
    last_progress_ = now;
    stream_error_.reset();
    receiver_waits_for_disk_since_ = kNever;
  }
  if (!answer.waits_for_disk()) receiver_waits_for_disk_since_ = kNever;
  if (answer.waits_for_disk() && receiver_waits_for_disk_since_ == kNever) {
    receiver_waits_for_disk_since_ = now;
  }
  progress_.bytes_saved = answer.saved();
  if (progress_.bytes_saved >= progress_.bytes_in_all) {
    progress_.phase = FilePhase::kChecking;
    stream_.stop();
    buffer_.reset();
    return;
  }
  progress_.phase = FilePhase::kSending;
  if (stream_.is_running(answer.group()) || source_step_.is_pending()) return;
  if (!source_) return open_source(now);
  if (!buffer_) buffer_.emplace(context_, *source_, pace());
  stream_.start(answer.group(), progress_.bytes_in_all, scaled(pace(), kStreamsShareOfTimeout),
                user(), now, journal_.id());
}

// A receiver that has restarted, or begun the file afresh, has only what it says is saved.
void OutgoingFile::note_lost_bytes(const files::Answer& answer) {
  if (answer.saved() > progress_.bytes_saved) {
    redos_ = 0;
    receivers_work_.forget_attempts();
  }
  const uint64_t filling = answer.cookie() ^ answer.group();
  if (std::exchange(filling_, filling) == filling) return;
  if (answer.saved() < progress_.bytes_delivered && ++redos_ <= kMostRedos) {
    progress_.bytes_delivered = answer.saved();
    furthest_read_ = 0;
  }
}

void OutgoingFile::note_disk_work(Instant at) {
  turn_deadline_.note_progress(at);
  if (at <= last_progress_) return;
  last_progress_ = at;
  ++progress_.disk_steps;
}

// Only work that the send is waiting for counts. Reading the same bytes again does not, since a
// stream that keeps failing would do that for ever.
Instant OutgoingFile::own_disks_progress(Instant now) {
  if (!journal_.is_hashed() || source_step_.is_pending()) return source_step_.last_progress(now);
  if (progress_.phase == FilePhase::kAwaitingTurn) return kNoProgress;
  if (!buffer_) return record_.last_progress(now);
  if (buffer_->end() < furthest_read_ || receivers_work_.is_going_in_circles()) return kNoProgress;
  furthest_read_ = buffer_->end();
  return buffer_->last_progress(now);
}

// Hashing, and getting a turn, are done anew by each daemon until the journal holds both.
void OutgoingFile::report_headway(Instant now) {
  if (!is_journaled_ && journal_.has_turn() && journal_.is_hashed() && record_.is_saved()) {
    is_journaled_ = has_made_headway_ = true;
  }
  if (is_journaled_ && note_journaled_) std::exchange(note_journaled_, nullptr)(now);
  callers_.tell({std::max(progress_.bytes_saved, progress_.bytes_delivered),
                 std::exchange(has_made_headway_, false), turn_deadline_.at()},
                now);
}

// The timeout that both ends of its stream go by.
Duration OutgoingFile::pace() const {
  return callers_.is_patient() ? std::max(timeout(), kQuickestUnawaitedPace) : timeout();
}

// Offers must come often enough for the hastiest caller. After a restart the transfer waits by
// itself for as long as the most patient would.
void OutgoingFile::follow_callers() {
  exchange_.set_timeout(timeout());
  journal_.set_timeout_ticks(callers_.longest_timeout().count());
}

// Returns the last caller's error, with which the transfer ends.
Status OutgoingFile::fail_lapsed_callers(Instant now) {
  while (const std::optional<Callers::Lapse> lapse = callers_.take_lapse(last_progress_, now)) {
    exchange_.set_timeout(lapse->timeout);
    Error error = explain_timeout(lapse->timeout, now);
    if (callers_.is_empty()) return error;
    lapses_.push_back(
        {journal_.id(), std::move(error), FileAction::kSend, progress_, lapse->caller});
    std::erase_if(turn_watchers_,
                  [this](const TurnWatcher& each) { return !callers_.contains(each.caller); });
    follow_callers();
  }
  return {};
}

Error OutgoingFile::explain_timeout(Duration timeout, Instant now) const {
  if (needs_application_ && !opened_) {
    return local_trouble({ErrorCode::kTimedOut,
                          "its daemon has restarted, and may not open the file by itself; send it "
                          "again under the same identity"});
  }
  if (source_step_.is_pending() || (buffer_ && buffer_->reading_since() < now - timeout / 2)) {
    return local_trouble({ErrorCode::kTimedOut, "the disk that holds it does not respond"});
  }
  if (progress_.phase == FilePhase::kHashing ||
      (journal_.has_turn() && !record_.is_saved() && now - last_answer_ > timeout / 2)) {
    return local_trouble({ErrorCode::kTimedOut, "its disk does not respond"});
  }
  const bool is_silent = now - last_answer_ > timeout / 2;
  if (const auto doubt = exchange_.receivers_doubt(); doubt && !is_silent) return *doubt;
  if (work_ahead_ && !is_silent) {
    return {ErrorCode::kTimedOut,
            fmt::format("{} has no room for {}, and none of the files that it is receiving has "
                        "advanced for {:g} s; check its disk",
                        host_name(receiver()), journal_.manifest().name(), to_seconds(timeout)),
            journal_.receiver()};
  }
  // The stream cannot see why the receiver grants no more bytes, so the receiver's answers say
  // whether its disk is the cause.
  const bool is_receivers_disk = !is_silent && receiver_waits_for_disk_since_ < now - timeout / 2;
  if (does_receiver_disagree_ && !is_silent && !is_receivers_disk) {
    return {
        ErrorCode::kMismatch,
        fmt::format("{} and {} cut {} into packets differently; use one cluster file, and so "
                    "one payload, on every host",
                    host_name(context_.self), host_name(receiver()), journal_.manifest().name()),
        journal_.receiver()};
  }
  // A stream that failed early in the wait, as when this daemon was paused, does not explain it.
  if (stream_error_ && stream_failed_at_ >= now - timeout / 2 && !is_receivers_disk) {
    if (stream_error_->code != ErrorCode::kPeerLost) return *stream_error_;
    // That ends a collective, whose memory is gone, but a file can go on.
    return {ErrorCode::kTimedOut,
            fmt::format("{} has restarted, and has saved no more of {} for {:g} s; see that it "
                        "runs and that its disk responds, then try again",
                        host_name(receiver()), journal_.manifest().name(), to_seconds(timeout)),
            journal_.receiver()};
  }
  if (is_silent || exchange_.was_cut_off()) return exchange_.silence(now);
  return {
      ErrorCode::kTimedOut,
      fmt::format("{} answers, but has saved no more of {} for {:g} s; check its disk",
                  host_name(journal_.receiver()), journal_.manifest().name(), to_seconds(timeout)),
      journal_.receiver()};
}

Error OutgoingFile::local_trouble(const Error& cause) const {
  return {cause.code,
          fmt::format("{} cannot send {}: {}", host_name(context_.self), journal_.source(),
                      cause.message),
          context_.self};
}

}  // namespace weft
