#include "core/files/incoming_file.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "core/files/offer_exchange.h"

namespace weft {
namespace {

using Stage = PartialFile::Stage;
using Journal = files::ReceiverJournal;

constexpr size_t kLongestErrorMessage = 600;

// A send, a query and a cancellation may be asking at once. Any other asks again.
constexpr size_t kMostOffersPutAside = 4;

files::Answer failure(ErrorCode code, const std::string& message) {
  files::Answer answer;
  answer.set_state(files::Answer::FAILED);
  answer.set_error_code(static_cast<uint32_t>(code));
  answer.set_error_message(message.substr(0, kLongestErrorMessage));
  return answer;
}

// For any outcome but SAVED.
files::Answer explain(Journal::Outcome outcome, HostId self) {
  if (outcome == Journal::IN_DOUBT) {
    return failure(
        ErrorCode::kStorage,
        fmt::format("{} was interrupted as it gave the file its name, or restored from a "
                    "backup, and the file is gone: it may or may not have been delivered; if it is "
                    "still wanted, send it under a new identity",
                    host_name(self)));
  }
  const char* const reason = outcome == Journal::CANCELLED
                                 ? "the transfer was cancelled"
                                 : "a newer file has taken its name since it was first sent";
  files::Answer answer =
      failure(ErrorCode::kAborted, fmt::format("{} will never save the file, because {}; if it is "
                                               "still wanted, send it under a new identity",
                                               host_name(self), reason));
  answer.set_state(files::Answer::CANCELLED);
  return answer;
}

}  // namespace

void answer_offer(FileContext& context, HostId sender, const files::Offer& offer,
                  files::Answer answer, Instant now) {
  answer.set_id(offer.id());
  answer.set_cookie(context.cookie);
  if (context.key != context.self) answer.set_receiver(context.key);
  answer.set_fabric_id(context.settings.fabric_id);
  answer.set_doubts_fabric(context.doubts_fabric);
  const Duration gap = offer_gap_among(context.incoming_files, context.settings);
  if (gap > longest_offer_gap(context.settings)) answer.set_offer_gap_ticks(gap.count());
  *answer.mutable_nonce() = offer.nonce();
  files::Datagram datagram;
  *datagram.mutable_answer() = std::move(answer);
  send_datagram(context, sender, datagram, offer.user(), offer.is_repeat(), now);
}

files::Answer report_of_work(uint64_t attempt, Instant disk_worked_at) {
  files::Answer answer;
  answer.set_state(files::Answer::WORKING);
  answer.set_attempt(attempt);
  answer.set_disk_mark(disk_worked_at.time_since_epoch().count());
  return answer;
}

IncomingFile::IncomingFile(FileContext& context, HostId sender, TransferKey key, UserId user,
                           Instant now)
    : context_(context),
      sender_(sender),
      user_(user),
      file_(context, key, user, now),
      last_offer_(now),
      created_at_(now),
      disk_worked_at_(now),
      stream_(context, FileStream::End::kReceiver, sender, file_) {
  ++context_.incoming_files;
}

void IncomingFile::receive(const files::Offer& offer, Instant now) {
  has_place_ |= offer.has_manifest();
  if (status_ && file_.stage() == Stage::kLoading) return defer(offer, now);
  const bool is_same_session = offer.nonce().session() == offer_.nonce().session();
  if (is_same_session && offer.nonce().serial() <= offer_.nonce().serial()) return;
  if (offer.has_manifest() && file_.is_other_than(offer.manifest())) {
    const std::string message = fmt::format(
        "{} knows this identity as that of another file, of {} bytes; send "
        "this one under a new identity",
        host_name(context_.self), file_.manifest().size());
    return answer_offer(context_, sender_, offer, failure(ErrorCode::kMismatch, message), now);
  }
  if (owes_answer_ && is_about_to_know()) put_off(offer, now);
  offer_ = offer;
  last_offer_ = now;
  owes_answer_ = true;
  if (offer.cancels()) file_.cancel();
  if (!offer.has_manifest()) return;
  timeout_ = Duration(offer.timeout_ticks());
  if (status_ && file_.stage() == Stage::kUnknown) {
    status_ = file_.begin(offer.manifest(), offer.turn(), now);
  }
}

// Only the latest of each session is kept.
void IncomingFile::defer(const files::Offer& offer, Instant now) {
  last_offer_ = now;
  if (!deferred_.empty()) put_off(offer, now);
  for (files::Offer& earlier : deferred_) {
    if (earlier.nonce().session() != offer.nonce().session()) continue;
    if (earlier.nonce().serial() < offer.nonce().serial()) earlier = offer;
    return;
  }
  if (deferred_.size() < kMostOffersPutAside) deferred_.push_back(offer);
}

// The disk is taking longer than the gap between two offers, and silence would look like a fault.
void IncomingFile::put_off(const files::Offer& offer, Instant now) {
  has_put_off_ = true;
  note_progress(now);
  answer_offer(context_, sender_, offer, report_of_work(attempt(), disk_worked_at_), now);
}

void IncomingFile::note_progress(Instant now) {
  const Instant worked_at = file_.last_progress(now);
  if (worked_at <= disk_worked_at_) return;
  disk_worked_at_ = worked_at;
  if (has_place_) context_.disk_worked_at = std::max(context_.disk_worked_at, worked_at);
}

uint64_t IncomingFile::attempt() const {
  return mix(context_.cookie, created_at_.time_since_epoch().count()) | 1;
}

// After a success the transport's completion record must stay, to repeat the last acknowledgement.
void IncomingFile::stream_ended(const Completion& completion) {
  if (completion.status || !stream_.is_running(completion.id.group)) return;
  does_sender_disagree_ |= completion.status.error().code == ErrorCode::kMismatch;
  stream_.stop();
}

void IncomingFile::advance(Instant now) {
  if (status_) {
    status_ = serve(now);
    owes_answer_ |= !status_;
  }
  if (!deferred_.empty() && (!status_ || file_.stage() != Stage::kLoading)) {
    for (const files::Offer& offer : std::exchange(deferred_, {})) {
      receive(offer, now);
      advance(now);
    }
  }
  if (!status_) stream_.stop();
  if (!owes_answer_ || is_about_to_know()) return;
  owes_answer_ = false;
  answer_offer(context_, sender_, offer_, make_answer(), now);
}

Instant IncomingFile::deadline() const {
  return std::min(status_ ? file_.deadline() : kNever, over_at());
}

bool IncomingFile::has_failed_other_than(const files::Offer& offer) const {
  return !status_ && offer.nonce().session() != offer_.nonce().session();
}

bool IncomingFile::is_idle() const {
  return may_stop() && !owes_answer_ && deferred_.empty() && (is_settled() || !has_place_);
}

bool IncomingFile::is_stalled_since(Instant time) const {
  return last_change_ < time && file_.stage() == Stage::kFilling &&
         file_.bytes_saved() == file_.bytes_arrived() &&
         file_.bytes_saved() < file_.manifest().size();
}

// A query gets one answer, and that must not be "checking" for a file that was saved long ago.
bool IncomingFile::is_about_to_know() const {
  return status_ &&
         (file_.stage() == Stage::kResuming ||
          (file_.is_settling() && (!offer_.has_manifest() || file_.has_ended_unsaved())));
}

Status IncomingFile::serve(Instant now) {
  const Stage stage = file_.stage();
  const uint64_t saved = file_.bytes_saved();
  const uint64_t writable = file_.writable(0);
  const GroupId group = file_.group();
  note_progress(now);  // Of tasks that are about to end.
  if (Status advanced = file_.advance(now); !advanced) return advanced;
  note_progress(now);

  if (file_.stage() != stage || file_.bytes_saved() != saved) last_change_ = now;
  if (file_.bytes_arrived() > std::exchange(arrived_, file_.bytes_arrived())) {
    stream_.note_advanced(now);
    does_sender_disagree_ = false;
  } else if (owes_answer_) {
    does_sender_disagree_ |= stream_.does_peer_disagree();
  }
  if (file_.group() != group) {
    stream_.stop();
    owes_answer_ = true;
  }
  if (file_.has_ended_unsaved()) stream_.stop();
  if (file_.bytes_saved() != saved || file_.writable(0) != writable) stream_.storage_advanced(now);
  if (file_.stage() != stage && file_.stage() == Stage::kConcluded) owes_answer_ = true;

  const uint64_t size = file_.manifest().size();
  const bool wants_bytes = file_.stage() == Stage::kFilling && file_.bytes_saved() < size;
  if (wants_bytes && owes_answer_ && offer_.has_manifest() && !stream_.is_running()) {
    stream_.start(file_.group(), size, timeout_, user_, now);
  }
  return {};
}

files::Answer IncomingFile::make_answer() const {
  if (!status_) {
    const Error& error = status_.error();
    if (offer_.cancels() && !has_place_) {
      return failure(error.code,
                     fmt::format("{} cannot record the cancellation: {}; once that is mended, "
                                 "cancel again",
                                 host_name(context_.self), error.message));
    }
    return failure(error.code,
                   fmt::format("{} cannot save the file: {}; once that is mended, send it "
                               "again under the same identity",
                               host_name(context_.self), error.message));
  }
  files::Answer answer = report_of_work(attempt(), disk_worked_at_);
  if (file_.stage() != Stage::kConcluded) {
    answer.set_state(file_.stage() == Stage::kUnknown ? files::Answer::UNKNOWN
                                                      : files::Answer::RECEIVING);
    // The stream's failure reaches the sender only by chance. Either host may yet be put right.
    if (does_sender_disagree_) answer.set_error_code(static_cast<uint32_t>(ErrorCode::kMismatch));
  } else if (file_.outcome() == Journal::SAVED) {
    answer.set_state(files::Answer::SAVED);
  } else {
    answer = explain(file_.outcome(), context_.self);
  }
  answer.set_group(file_.group());
  answer.set_saved(file_.is_settling() ? file_.manifest().size() : file_.bytes_saved());
  answer.set_waits_for_disk(file_.bytes_arrived() > file_.bytes_saved());
  answer.set_size(file_.manifest().size());
  return answer;
}

Instant IncomingFile::over_at() const {
  if (!may_stop()) return kNever;
  // A busy sender offers rarely, and a slow disk should not have to begin anew for each offer.
  const bool is_slow = has_put_off_ || !deferred_.empty() || is_about_to_know();
  const Duration linger =
      2 * std::max(longest_offer_gap(context_.settings), is_slow ? kRarestOffers : Duration());
  return last_offer_ + (is_settled() ? linger : std::max(linger, timeout_));
}

}  // namespace weft
