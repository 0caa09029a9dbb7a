#include "core/files/turn_issuer.h"

#include <algorithm>
#include <utility>

#include "core/base/hash.h"
#include "core/files/incoming_file.h"
#include "core/files/turns.h"

namespace weft {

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
  const uint64_t name_hash = hash_of(name, context_.cookie);
  const HostKey host = key_of_sender(sender, offer);
  const uint64_t count = ++turns_issued_;
  const bool has_rival = rivals_.has_any(name_hash, host);
  if (!offer.turn().is_late()) rivals_.note_issued(name_hash, host, count);
  const auto issue = [name, host, count, has_rival, inherited = inherited_rivals_,
                      incarnation = context_.cookie](Directory& directory) -> Result<files::Turn> {
    files::Turn turn = issue_turn(directory, name, incarnation, count);
    turn.set_is_contested(has_rival || inherited->has_any(directory, name, host, incarnation));
    return turn;
  };
  waiting.turn = context_.disk.run(now, issue);
  deadline_ = std::min(deadline_, waiting.turn->deadline());
}

void TurnIssuer::note_offer(HostId sender, const files::Offer& offer) {
  const files::Turn& turn = offer.turn();
  if (turn.is_late()) return;
  rivals_.note_used(hash_of(offer.manifest().name(), context_.cookie), key_of_sender(sender, offer),
                    turn.incarnation() == context_.cookie ? turn.serial() / (kSeriesMask + 1)
                                                          : RecentRivals::kInheritedTurn);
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
