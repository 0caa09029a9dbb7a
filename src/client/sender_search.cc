// Finds the ranks whose sends wait for a receive.

#include <algorithm>
#include <utility>

#include "client/client.h"
#include "client/undo.h"

namespace weft::clients {
namespace {

// Each holds one of the slots that are kept for questions.
constexpr size_t kMostLateQuestions = 64;

constexpr size_t kMostTurnsRemembered = 4096;

// A daemon that works has mostly answered by then, and a later call asks again if it has time.
constexpr Duration kTimeToAnswer = 2ms;

constexpr Duration kNoTimeout = 365 * 24h;

}  // namespace

// The daemon knows nothing of receives that wait for their turn. It names each sender in turn.
Result<int> Client::find_sender(const Membership& membership, uint32_t tag, Instant deadline) {
  std::unique_lock lock(mutex_);
  auto search = std::ranges::find_if(searches_, [&](const SenderSearch& each) {
    return !each.has_caller && each.member == membership.number && each.tag == tag;
  });
  if (search == searches_.end()) {
    if (!make_room_for_search(lock) && deadline != kNever) return -1;
    search = searches_.insert(searches_.end(), {.member = membership.number, .tag = tag});
    if (const int* last = last_senders_.find({membership.number, tag})) search->last_named = *last;
  }
  search->has_caller = true;
  const Undo leave_search([&] {
    if (!lock) lock.lock();
    search->has_caller = false;
    search->late_answer = -1;
    if (search->question == nullptr) {
      searches_.erase(search);
    } else if (surroundings_.now() < search->question->started + membership.timeout) {
      search->question->timeout =
          kNoTimeout;  // The daemon is not given up unless somebody asks again.
    }
  });

  Result<int> sender = pursue(*search, membership, deadline, lock);
  if (!sender || *sender < 0) return sender;
  last_senders_.renew({membership.number, tag}) = search->last_named = *sender;
  if (last_senders_.size() > kMostTurnsRemembered) last_senders_.take(last_senders_.oldest());
  return sender;
}

Result<int> Client::pursue(SenderSearch& search, const Membership& membership, Instant deadline,
                           std::unique_lock<std::mutex>& lock) {
  const auto late_answer = [&] {
    if (membership.failure || search.taken.contains(search.late_answer)) search.late_answer = -1;
    return search.late_answer;
  };
  for (std::set<int> named;;) {
    const bool is_inherited = search.question != nullptr;
    if (!is_inherited) {
      if (late_answer() >= 0 && surroundings_.now() >= deadline) return search.late_answer;
      if (Status asked = ask_for_sender(search, membership); !asked) return asked.error();
    }
    search.question->timeout = membership.timeout;
    const bool is_old = is_inherited && has_ended(*search.question) &&
                        deadline > search.question->started + kTimeToAnswer;
    lock.unlock();
    const bool is_answered = wait(*search.question, deadline);
    lock.lock();
    if (!is_answered) return late_answer();
    const int sender = slot_of(*search.question).found;
    const Status status = requests_.outcome_of(*search.question);
    requests_.release(*std::exchange(search.question, nullptr));
    // Since an earlier call asked, the group may have failed, or a send have come: from this rank
    // itself, if nobody else was left.
    const bool is_outdated = status ? sender < 0 || is_old || membership.failure
                                    : search.taken.contains(membership.rank);
    search.late_answer = status && is_old ? sender : -1;
    if (status && search.taken.contains(sender)) search.last_named = sender;
    if (is_inherited && is_outdated) continue;
    if (!status) return status.error();
    if (!search.taken.contains(sender)) return sender;
    if (!is_inherited && !named.insert(sender).second) return -1;
  }
}

// A moment's wait, or one who polls many tags without a pause would never get to ask about the
// last.
bool Client::make_room_for_search(std::unique_lock<std::mutex>& lock) {
  const auto is_late = [](const SenderSearch& each) {
    return !each.has_caller && each.question != nullptr;
  };
  const auto has_room = [&] {
    if (searches_.size() >= kMostLateQuestions) collect_late_answers();
    return std::cmp_less(std::ranges::count_if(searches_, is_late), kMostLateQuestions);
  };
  if (has_room()) return true;
  SenderSearch& oldest = *std::ranges::find_if(searches_, is_late);
  oldest.has_caller = true;
  lock.unlock();
  wait(*oldest.question, oldest.question->started + kTimeToAnswer);
  lock.lock();
  oldest.has_caller = false;
  return has_room();
}

Status Client::ask_for_sender(SenderSearch& search, const Membership& membership) {
  search.taken = calls_.senders_awaited(membership, search.tag);
  const Result<Operation*> question = take_slot(Requests::Kind::kQuestion, membership.timeout);
  if (!question) return question.error();
  const FindSender message{.slot = (*question)->slot,
                           .member = search.member,
                           .tag = search.tag,
                           .last_named = search.last_named};
  slot_of(**question).limit_unreachable_timeout(membership.unreachable_timeout);
  launch(**question, {encode(message)});
  search.question = *question;
  return {};
}

void Client::note_in_searches(const Membership& membership, const Call& call) {
  const Collective& message = call.collective;
  if (message.kind != CollectiveKind::kSend || message.peer != membership.rank) return;
  for (SenderSearch& each : searches_) {
    if (each.member == membership.number && each.tag == static_cast<uint32_t>(message.tag)) {
      each.taken.insert(message.root);
    }
  }
}

// Frees their slots. Only those that name a sender are kept.
void Client::collect_late_answers() {
  for (SenderSearch& each : searches_) {
    if (each.has_caller || each.question == nullptr || !has_ended(*each.question)) continue;
    if (requests_.outcome_of(*each.question)) each.late_answer = slot_of(*each.question).found;
    requests_.release(*std::exchange(each.question, nullptr));
  }
  searches_.remove_if([this](const SenderSearch& each) {
    return !each.has_caller && each.question == nullptr &&
           (each.late_answer < 0 || each.taken.contains(each.late_answer) ||
            !memberships_.contains(each.member));
  });
}

}  // namespace weft::clients
