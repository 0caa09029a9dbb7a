#include "daemon/clients/unseen_failures.h"

#include <utility>

namespace weft::clients {
namespace {

// An application that waits for its request has looked by then, and so costs no write.
constexpr Duration kTimeToLook = 500ms;

}  // namespace

UnseenFailures::UnseenFailures(EventLoop& loop, FileService& files)
    : files_(files), timer_(loop, [this, &loop] { settle_due(loop.now()); }) {}

void UnseenFailures::add(const Account& account, SendNotes& notes, FailedSend failure,
                         Instant now) {
  if (entries_.empty()) timer_.set(now + kTimeToLook);
  const auto [entry, is_new] = entries_[&account].try_emplace(&notes);
  if (!is_new) settle(notes, entry->second, now);
  entry->second = {std::move(failure), now + kTimeToLook};
  notes.has_unseen_failure = 1;
}

void UnseenFailures::drop(TransferId id) {
  for (auto& [account, entries] : entries_) {
    std::erase_if(entries, [id](const auto& each) { return each.second.failure.id == id; });
  }
}

void UnseenFailures::forget(const Account& account, Instant now) {
  for (auto& [notes, entry] : entries_[&account]) settle(*notes, entry, now);
  entries_.erase(&account);
}

bool UnseenFailures::settle(const SendNotes& notes, Entry& entry, Instant now) {
  const bool is_seen = notes.has_unseen_failure == 0;
  if (is_seen && entry.is_recorded) files_.failures().forget(entry.failure.id, now);
  if (!is_seen && !entry.is_recorded) files_.failures().add(entry.failure, now);
  entry.is_recorded = !is_seen;
  return is_seen;
}

void UnseenFailures::settle_due(Instant now) {
  for (auto& [account, entries] : entries_) {
    for (auto each = entries.begin(); each != entries.end();) {
      const bool is_seen = now >= each->second.due && settle(*each->first, each->second, now);
      each = is_seen ? entries.erase(each) : std::next(each);
    }
  }
  std::erase_if(entries_, [](const auto& each) { return each.second.empty(); });
  if (!entries_.empty()) timer_.set(now + kTimeToLook);
}

}  // namespace weft::clients
