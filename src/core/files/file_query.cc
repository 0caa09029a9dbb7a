#include "core/files/file_query.h"

#include <fmt/core.h>

#include <utility>

namespace weft {

FileQuery::FileQuery(FileContext& context, const FileRequest& request, Instant now)
    : id_(request.id),
      receiver_(request.receiver),
      action_(request.action),
      exchange_(context, request.id, request.user, request.receiver, request.timeout),
      last_progress_(now),
      last_answer_(now) {
  exchange_.offer_now(now);
}

bool FileQuery::join(const FileRequest& request, Instant now) {
  if (!exchange_.join(request)) return false;
  if (!callers_.is_empty()) exchange_.begin_new_session(now);
  callers_.add(request, now);
  exchange_.set_timeout(callers_.shortest_timeout());
  receivers_work_.forget_attempts();
  return true;
}

void FileQuery::receive(HostId from, const files::Answer& answer, Instant now) {
  const uint64_t answered_before = exchange_.last_answered();
  if (!exchange_.accept(from, answer, now)) return;
  if (exchange_.last_answered() > answered_before) last_answer_ = now;
  if (receivers_work_.follow(answer)) {
    last_progress_ = last_answer_;
    callers_.tell({.is_new = true}, now);
  }
  const FilePhase unfinished =
      answer.saved() < answer.size() ? FilePhase::kSending : FilePhase::kChecking;
  switch (answer.state()) {
    case files::Answer::UNKNOWN:
      if (action_ == FileAction::kQuery) finish({});
      return;
    case files::Answer::RECEIVING:
      if (action_ == FileAction::kQuery) finish({}, {unfinished, answer.saved(), answer.size()});
      return;
    case files::Answer::CANCELLED:
      return finish({}, {FilePhase::kCancelled, 0, answer.size()});
    case files::Answer::SAVED:
      return finish({}, {FilePhase::kSaved, answer.size(), answer.size()});
    case files::Answer::FAILED:
      return finish(error_in(answer, receiver_));
    case files::Answer::WORKING:
      put_off_at_ = last_answer_;
      return;
    default:
      return;
  }
}

void FileQuery::advance(Instant now) {
  if (completion_) return;
  while (const std::optional<Callers::Lapse> lapse = callers_.take_lapse(last_progress_, now)) {
    Error error = explain_timeout(lapse->timeout, now);
    if (callers_.is_empty()) return finish(std::move(error));
    lapses_.push_back({id_, std::move(error), action_, {}, lapse->caller, receiver_});
    exchange_.set_timeout(callers_.shortest_timeout());
  }
  if (now < exchange_.next_offer()) return;
  files::Offer content;
  if (action_ == FileAction::kCancel) content.set_cancels(true);
  if (Status offered = exchange_.offer(std::move(content), now); !offered) finish(offered);
}

Error FileQuery::explain_timeout(Duration timeout, Instant now) {
  exchange_.set_timeout(timeout);
  if (put_off_at_ < now - timeout / 4) return exchange_.silence(now);
  if (const auto doubt = exchange_.receivers_doubt()) return *doubt;
  return {ErrorCode::kTimedOut,
          fmt::format("{} answers, but its disk has not responded for {:g} s; check its disk",
                      host_name(receiver_), to_seconds(timeout)),
          receiver_};
}

void FileQuery::finish(Status status, FileProgress progress) {
  completion_ = FileCompletion{id_, std::move(status), action_, progress, std::nullopt, receiver_};
}

}  // namespace weft
