#include "core/files/file_query.h"

#include <utility>

namespace weft {

FileQuery::FileQuery(FileContext& context, const FileRequest& request, Instant now)
    : id_(request.id),
      receiver_(request.receiver),
      action_(request.action),
      exchange_(context, request.id, request.user, request.receiver, request.timeout),
      give_up_at_(now + request.timeout) {
  exchange_.offer_now(now);
}

void FileQuery::receive(HostId from, const files::Answer& answer, Instant now) {
  if (!exchange_.accept(from, answer, now)) return;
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
    default:
      return;
  }
}

void FileQuery::advance(Instant now) {
  if (completion_) return;
  if (now >= give_up_at_) return finish(exchange_.silence(now));
  if (now < exchange_.next_offer()) return;
  files::Offer content;
  if (action_ == FileAction::kCancel) content.set_cancels(true);
  if (Status offered = exchange_.offer(std::move(content), now); !offered) finish(offered);
}

void FileQuery::finish(Status status, FileProgress progress) {
  completion_ = FileCompletion{id_, std::move(status), action_, progress};
}

}  // namespace weft
