// What a rank may ask about its peers before it starts a message: who sends, receives or has left.

#include <fmt/format.h>

#include <algorithm>

#include "daemon/clients/local_group.h"

namespace weft::clients {

// The hosts' answers also bring any news of a failure that this one has missed.
void LocalGroup::watch_senders(int receiver, Duration unreachable_timeout, Instant now) {
  constexpr int kAllSenders = membership::VoteRecord::kAllSenders;
  membership::Service& service = daemon_.host.membership();
  if (!std::exchange(has_watched_senders_, true)) {
    if (const auto kept = service.wait_for(id_, kAllSenders, now)) senders_.resume(kept->lasted);
  }
  const std::vector<int> asked = senders_.advance(now);
  if (!asked.empty()) service.keep_wait(id_, kAllSenders, {senders_.unanswered_for(), now});
  for (const int other : asked) {
    ask_after(other, receiver, now);
    // A host that has rebooted answers too.
    service.search_for(id_, other, unreachable_timeout, now);
  }
}

Status LocalGroup::check_a_sender_remains(int receiver, Duration unreachable_timeout,
                                          SlotTable& asker, Instant now) {
  watch_senders(receiver, unreachable_timeout, now);
  const auto remains = [&](int rank) { return rank != receiver && !has_gone(rank); };
  if (roster_->ranks() == 1 ||
      std::ranges::any_of(roster_->ranks_of(roster_->member_at(daemon_.self)), remains)) {
    return {};
  }
  if (const std::optional<int> other = senders_.first_remaining()) {
    const Duration silence = senders_.silence();
    if (silence < std::min(kUntilUnreachable, unreachable_timeout)) return {};
    const HostId host = roster_->host_of(*other);
    const std::string line = fmt::format(
        "a receive from any rank waits for a host that is unreachable: {}, which has rank {}, has "
        "not "
        "answered {} for {:.3g} s, and no other rank can send",
        host_name(host), *other, daemon_.name(), to_seconds(silence));
    if (silence >= unreachable_timeout) return Error{ErrorCode::kTimedOut, line, host};
    if (senders_.is_news_to(receiver)) asker.post_notice(line);
    return {};
  }
  const int named = receiver == 0 ? 1 : 0;
  return Error{ErrorCode::kPeerLost,
               fmt::format("nobody is left to send to rank {}: rank {} on {} has left its group, "
                           "or ended{}",
                           receiver, named, host_name(roster_->host_of(named)),
                           roster_->ranks() > 2 ? ", and so have all the others" : "")};
}

// By naming a send that it can never have started.
OperationId LocalGroup::question_after(int rank, int asker) const {
  return {id_, send_sequence(rank, asker, 0, kMessagesInLap)};
}

void LocalGroup::ask_after(int rank, int asker, Instant now) {
  daemon_.host.ask_whether_departed(question_after(rank, asker), roster_->host_of(rank), now,
                                    share_);
}

// That peer's host may believe that `rank` is about to send or receive. It is told when the rank
// leaves, as if it had asked.
void LocalGroup::tell_of_leaving(int rank, int peer) {
  const HostId host = roster_->host_of(peer);
  if (host != daemon_.self) daemon_.host.early_opens().note_query(question_after(rank, peer), host);
}

bool LocalGroup::is_known_gone(int rank) const {
  return roster_->host_of(rank) == daemon_.self ? has_gone(rank) : senders_.has_departed(rank);
}

Result<bool> LocalGroup::offer_send(Sequence sequence, bool announces, Instant now) {
  hear_of_failure(now);
  if (failure_) return *failure_;
  const OperationId id{id_, sequence};
  const HostId receiver = roster_->host_of(receiving_rank(sequence));
  if (receiver == daemon_.self) {
    if (announces) daemon_.host.early_opens().note_query(id);
    return operations_.contains(sequence);
  }
  if (is_known_gone(receiving_rank(sequence))) return false;
  if (daemon_.host.early_opens().is_awaited(id)) {
    ask_in_turn(receiving_rank(sequence), sending_rank(sequence), now);  // That news may be lost.
    return true;
  }
  if (announces) {
    daemon_.host.ask_whether_departed(id, receiver, now, share_);
    tell_of_leaving(sending_rank(sequence), receiving_rank(sequence));
  }
  return false;
}

// The transport would first ask after the send when the receive had waited for a while.
void LocalGroup::answer_offer(Sequence sequence, Instant now) {
  if (sequence < kFirstSendSequence || !daemon_.host.early_opens().was_queried({id_, sequence})) {
    return;
  }
  const HostId sender = roster_->host_of(sending_rank(sequence));
  if (sender == daemon_.self) return;
  daemon_.host.ask_whether_departed({id_, sequence}, sender, now, share_);
}

Result<bool> LocalGroup::has_left(int rank, int asker, Duration patience, Instant now) {
  hear_of_failure(now);
  if (is_known_gone(rank)) return true;
  if (!has(rank)) ask_in_turn(rank, asker, now);
  if (!has(rank) && daemon_.host.membership().unknown_for(id_, rank) >= patience) return true;
  if (failure_) return *failure_;
  return false;
}

void LocalGroup::ask_in_turn(int rank, int asker, Instant now) {
  // A client that asks in a loop must not fill the control class with questions.
  constexpr int kMostQuestionsInPeriod = 32;
  if (now >= questions_renewed_at_) {
    questions_renewed_at_ = now + kGatheringCheckPeriod;
    questions_left_ = kMostQuestionsInPeriod;
  }
  // The oldest go first, or a caller who goes through many ranks would never get to the last.
  unsent_questions_[rank] = asker;
  for (; questions_left_ > 0 && unsent_questions_.size() > 0; --questions_left_) {
    const int next = unsent_questions_.oldest();
    const int its_asker = *unsent_questions_.take(next);
    if (roster_->host_of(next) != daemon_.self) ask_after(next, its_asker, now);
    daemon_.host.membership().search_in_passing(id_, next, now);
  }
}

std::vector<Sequence> LocalGroup::sends_waiting_for(int receiver) const {
  const auto is_sent_to_it = [&](Sequence sequence) {
    const std::optional<int> sender = sender_in(sequence, receiver, tag_of(sequence));
    return sender && *sender < roster_->ranks() && !is_known_gone(*sender);
  };
  std::vector<Sequence> sends = daemon_.host.early_opens().awaited_operations(id_);
  std::ranges::copy(daemon_.host.early_opens().queried_operations(id_), std::back_inserter(sends));
  // An open stays there while its receive is being planned, and after a restart one can arrive
  // before the rank has said that its receive had succeeded.
  std::erase_if(sends, [&](Sequence sequence) {
    return !is_sent_to_it(sequence) || operations_.contains(sequence) ||
           daemon_.host.outcomes().succeeded_for({id_, sequence});
  });
  for (const auto& [sequence, entry] : operations_) {
    if (is_sent_to_it(sequence) && entry.operation->awaits_receive()) sends.push_back(sequence);
  }
  return sends;
}

Result<int> LocalGroup::next_sender_to(int rank, const FindSender& question,
                                       Duration unreachable_timeout, SlotTable& asker,
                                       Instant now) {
  hear_of_failure(now);
  if (failure_) return *failure_;
  std::set<int> senders;
  for (const Sequence send : sends_waiting_for(rank)) {
    if (tag_of(send) == question.tag) senders.insert(sending_rank(send));
  }
  if (senders.empty()) {
    const Status remains = check_a_sender_remains(rank, unreachable_timeout, asker, now);
    if (!remains) return remains.error();
    return -1;
  }
  const auto next = senders.upper_bound(question.last_named);
  const int named = next != senders.end() ? *next : *senders.begin();
  // It may only have made an offer, and the news of its leaving may have been lost.
  if (roster_->host_of(named) != daemon_.self && question.tag == 0) ask_in_turn(named, rank, now);
  return named;
}

Result<int> LocalGroup::next_tag_sent_to(int rank, int64_t least, Instant now) {
  hear_of_failure(now);
  if (failure_) return *failure_;
  std::optional<int32_t> lowest;
  for (const Sequence send : sends_waiting_for(rank)) {
    const auto tag = static_cast<int32_t>(tag_of(send));
    if (tag >= least) lowest = std::min(tag, lowest.value_or(tag));
  }
  return lowest.value_or(FindTag::kNone);
}

}  // namespace weft::clients
