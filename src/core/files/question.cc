#include "core/files/question.h"

#include <utility>

namespace weft {

Question::Question(FileContext& context, const FileRequest& request, Instant now)
    : id_(request.id),
      receiver_(request.receiver),
      cancels_(request.cancels),
      conversation_(context, request.id, request.receiver, request.timeout),
      give_up_at_(now + request.timeout) {
  conversation_.hurry(now);
}

void Question::hear(HostId from, const files::Answer& answer, Instant now) {
  if (!conversation_.accept(from, answer, now)) return;
  const FilePhase unfinished =
      answer.saved() < answer.size() ? FilePhase::kSending : FilePhase::kChecking;
  switch (answer.state()) {
    case files::Answer::UNKNOWN:
      if (!cancels_) finish({});
      return;
    case files::Answer::RECEIVING:
      if (!cancels_) finish({}, {unfinished, answer.saved(), answer.size()});
      return;
    case files::Answer::CANCELLED:
      return finish({}, {FilePhase::kCancelled, 0, answer.size()});
    case files::Answer::SAVED:
      return finish({}, {FilePhase::kSaved, answer.size(), answer.size()});
    case files::Answer::FAILED:
      return finish(error_in(answer));
    default:
      return;
  }
}

void Question::advance(Instant now) {
  if (completion_) return;
  if (now >= give_up_at_) return finish(conversation_.silence());
  if (now < conversation_.next_offer()) return;
  files::Offer content;
  content.set_cancels(cancels_);
  if (Status offered = conversation_.offer(std::move(content), now); !offered) finish(offered);
}

void Question::finish(Status status, FileProgress progress) {
  completion_ = FileCompletion{id_, std::move(status), true, progress, cancels_};
}

}  // namespace weft
