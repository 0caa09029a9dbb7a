// Finds the ranks whose sends wait for a receive.

#include <algorithm>

#include "client/client.h"
#include "client/undo.h"

namespace weft::clients {
namespace {

// Each holds one of the slots that are kept for questions.
constexpr size_t kMostSearches = 64;

constexpr size_t kMostTurnsRemembered = 4096;

}  // namespace

// The daemon knows nothing of receives that wait for their turn. It names each sender in turn.
Result<int> Client::find_sender(const Membership& membership, uint32_t tag, Instant deadline) {
  std::unique_lock lock(mutex_);
  auto search = std::ranges::find_if(searches_, [&](const SenderSearch& each) {
    return !each.has_caller && each.member == membership.number && each.tag == tag;
  });
  if (search == searches_.end()) {
    if (searches_.size() >= kMostSearches) drop_late_answers();
    if (searches_.size() >= kMostSearches && deadline != kNever) return -1;
    search = searches_.insert(searches_.end(), {.member = membership.number, .tag = tag});
    if (const int* last = last_senders_.find({membership.number, tag})) search->last_named = *last;
  }
  search->has_caller = true;
  const Undo leave_search([&] {
    if (!lock) lock.lock();
    search->has_caller = false;
    if (search->question == nullptr) searches_.erase(search);
  });

  for (std::set<int> named;;) {
    const bool is_inherited = search->question != nullptr;
    if (!is_inherited) {
      if (Status asked = ask_for_sender(*search, membership); !asked) return asked.error();
    }
    lock.unlock();
    const bool is_answered = wait(*search->question, deadline);
    lock.lock();
    if (!is_answered) return -1;
    const int sender = slot_of(*search->question).found;
    const Status status = requests_.outcome_of(*search->question);
    requests_.release(*std::exchange(search->question, nullptr));
    // Since an earlier call asked, the group may have failed, or a send have come: from this rank
    // itself, if nobody else was left.
    const bool is_outdated =
        status ? sender < 0 || membership.failure : search->taken.contains(membership.rank);
    if (is_inherited && is_outdated) continue;
    if (!status) return status.error();
    if (sender < 0) return sender;
    search->last_named = sender;
    if (!search->taken.contains(sender)) {
      last_senders_.renew({membership.number, tag}) = sender;
      if (last_senders_.size() > kMostTurnsRemembered) last_senders_.take(last_senders_.oldest());
      return sender;
    }
    if (!is_inherited && !named.insert(sender).second) return -1;
  }
}

Status Client::ask_for_sender(SenderSearch& search, const Membership& membership) {
  search.taken = calls_.senders_awaited(membership, search.tag);
  const Result<Operation*> question = take_slot(Requests::Kind::kQuestion, membership.timeout);
  if (!question) return question.error();
  const FindSender message{.slot = (*question)->slot,
                           .member = search.member,
                           .tag = search.tag,
                           .last_named = search.last_named};
  slot_of(**question).set_unreachable_timeout(membership.unreachable_timeout);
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

void Client::drop_late_answers() {
  searches_.remove_if([this](const SenderSearch& each) {
    if (each.has_caller || !has_ended(*each.question)) return false;
    requests_.release(*each.question);
    return true;
  });
}

}  // namespace weft::clients
