#include "core/files/turn_issuer.h"

#include <algorithm>
#include <utility>

#include "core/base/hash.h"
#include "core/files/incoming_file.h"
#include "core/files/turns.h"

namespace weft {
namespace {

// To forget a sender can only cost it a refusal, if a late send is quicker.
constexpr size_t kMostSendersKept = 16384;

}  // namespace

void TurnIssuer::receive(HostId sender, const files::Offer& offer, Instant now) {
  const std::pair key{sender, offer.id()};
  if (waiting_.size() >= most_waiting_ && !waiting_.contains(key)) {
    return put_off(sender, offer, disk_worked_at_, now);
  }
  Waiting& waiting = waiting_[key];
  // A send must not be given a turn that was drawn before it began, for another under its identity.
  if (waiting.turn && offer.nonce().session() == waiting.offer.nonce().session()) {
    if (offer.nonce().serial() <= waiting.offer.nonce().serial()) return;
    waiting.offer = offer;
    return put_off(sender, offer, waiting.turn->last_progress(now), now);
  }
  waiting.offer = offer;
  const std::string& name = offer.turn_wanted_for();
  const bool is_contested = last_sender_to(name).value_or(sender) != sender;
  if (!offer.turn().is_late()) note_sender(sender, name);
  const auto issue = [name, is_contested, incarnation = context_.cookie,
                      count = ++turns_issued_](Directory& directory) -> Result<files::Turn> {
    files::Turn turn = issue_turn(directory, name, incarnation, count);
    turn.set_is_contested(is_contested);
    return turn;
  };
  waiting.turn = context_.disk.run(now, issue);
  deadline_ = std::min(deadline_, waiting.turn->deadline());
}

void TurnIssuer::note_offer(HostId sender, const files::Offer& offer) {
  if (offer.turn().incarnation() == context_.cookie || offer.turn().is_late()) return;
  if (!last_sender_to(offer.manifest().name())) note_sender(sender, offer.manifest().name());
}

std::optional<HostId> TurnIssuer::last_sender_to(const std::string& name) const {
  for (const auto* senders : {&senders_, &older_senders_}) {
    const auto found = senders->find(hash_of(name, context_.cookie));
    if (found != senders->end()) return found->second;
  }
  return std::nullopt;
}

void TurnIssuer::note_sender(HostId sender, const std::string& name) {
  if (senders_.size() >= kMostSendersKept) older_senders_ = std::exchange(senders_, {});
  senders_[hash_of(name, context_.cookie)] = sender;
}

void TurnIssuer::put_off(HostId sender, const files::Offer& offer, Instant disk_worked_at,
                         Instant now) {
  answer_offer(context_, sender, offer, report_of_work(context_.cookie, disk_worked_at), now);
}

void TurnIssuer::advance(Instant now) {
  deadline_ = kNever;
  std::erase_if(waiting_, [&](const auto& entry) {
    const auto& [key, waiting] = entry;
    disk_worked_at_ = std::max(disk_worked_at_, waiting.turn->last_progress(now));
    const std::optional<Result<files::Turn>> turn = waiting.turn->poll(now);
    if (!turn) {
      deadline_ = std::min(deadline_, waiting.turn->deadline());
      return false;
    }
    files::Answer answer;
    answer.set_state(files::Answer::TURN);
    *answer.mutable_turn() = **turn;
    answer_offer(context_, key.first, waiting.offer, std::move(answer), now);
    return true;
  });
}

}  // namespace weft
