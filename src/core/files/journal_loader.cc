#include "core/files/journal_loader.h"

#include <fmt/core.h>

#include <algorithm>
#include <cstdlib>
#include <map>
#include <set>
#include <utility>

#include "core/files/sender_journal.h"

namespace weft {
namespace {

// A power cut can tear only one of its two files.
Result<DurableValue::Found> read_failures(Directory& directory) {
  Result<DurableValue::Found> found = DurableValue::read(directory, kFailedSendsName);
  if (!found || found->value) return found;
  const Result<bool> was_saved = directory.exists(DurableValue::file_name(kFailedSendsName, 1));
  if (was_saved && *was_saved) return Error{ErrorCode::kStorage, "it is damaged"};
  return found;
}

bool is_file_of_journal(const std::string& name, TransferId id) {
  const std::string path = fmt::format("{}/{}", kSendingFolder, name);
  return path == DurableValue::file_name(journal_name(id), name.ends_with('1') ? 1 : 0);
}

Result<JournalLoader::Journals> read_journals(Directory& directory, HostId self) {
  JournalLoader::Journals journals;
  const auto check = [&](const auto& read, TransferId id, const std::string& path) {
    if (!read) journals.unreadable.push_back(failure_to_read(self, id, path, read.error().message));
    return read.ok();
  };
  const Result<DurableValue::Found> failures = read_failures(directory);
  if (check(failures, 0, kFailedSendsName)) journals.failures = *failures;
  const Result<std::vector<std::string>> names = directory.list(kSendingFolder);
  if (!check(names, 0, kSendingFolder)) return journals;
  std::set<TransferId> ids;
  for (const std::string& name : *names) {
    const TransferId id = std::strtoull(name.c_str(), nullptr, 16);
    if (is_file_of_journal(name, id)) ids.insert(id);
  }
  std::map<TransferId, uint64_t> call_numbers;
  for (const TransferId id : ids) {
    Result<DurableValue::Found> found = DurableValue::read(directory, journal_name(id));
    if (!check(found, id, journal_name(id))) continue;
    files::SenderJournal journal;
    if (journal.ParseFromString(found->value.value_or(""))) {
      call_numbers[id] = journal.call_number();
    }
    journals.sends.emplace_back(id, std::move(*found));
  }
  std::ranges::stable_sort(journals.sends, {},
                           [&](const auto& send) { return call_numbers[send.first]; });
  const Result<bool> is_marked = ids.empty() ? false : directory.exists(kEarlySendsMark);
  journals.has_early_sends = !is_marked || *is_marked;
  return journals;
}

}  // namespace

JournalLoader::JournalLoader(Disk& disk, HostId self, Instant now)
    : self_(self),
      task_(disk.run_at_start(
          now, [self](Directory& directory) { return read_journals(directory, self); })),
      last_progress_(now) {}

Instant JournalLoader::deadline() const {
  Instant first = earliest_deadline(task_);
  for (const Send& send : sends_) first = std::min(first, deadline_of(send));
  return first;
}

std::optional<JournalLoader::Journals> JournalLoader::take_journals(Instant now) {
  std::optional<Result<Journals>> journals = take_outcome(task_, now);
  return journals ? std::optional(std::move(**journals)) : std::nullopt;
}

void JournalLoader::leave(CallerId caller) {
  for (Send& send : sends_) {
    if (send.request.caller == caller) send.request.is_awaited = false;
  }
}

std::vector<FileRequest> JournalLoader::take_sends() {
  std::vector<FileRequest> requests;
  for (Send& send : std::exchange(sends_, {})) requests.push_back(std::move(send.request));
  return requests;
}

// As in Callers, a failure takes with it the calls for that transfer which nobody waits for.
std::vector<JournalLoader::EndedSend> JournalLoader::take_lapses(Instant now) {
  last_progress_ = std::max(last_progress_, latest_progress(now, task_));
  std::set<TransferId> failed;
  for (Send& send : sends_) {
    send.request.turn_deadline->note_progress(last_progress_);
    if (now >= deadline_of(send)) failed.insert(send.request.id);
  }
  std::vector<EndedSend> lapses;
  std::erase_if(sends_, [&](const Send& send) {
    const bool goes_along = !send.request.has_waiter() && failed.contains(send.request.id);
    if (now < deadline_of(send) && !goes_along) return false;
    const std::string message =
        fmt::format("{} cannot send {}: {}", host_name(self_), send.request.source,
                    awaits_fabric_ ? "it last ran with another `salt` or `id`, and waits for every "
                                     "host to have its present two; see `weft status`"
                                   : "its disk does not respond");
    lapses.push_back({send.request, {ErrorCode::kTimedOut, message, self_}});
    return true;
  });
  return lapses;
}

std::vector<JournalLoader::EndedSend> JournalLoader::abandon(const FileCompletion& cancellation,
                                                             HostId receiver) {
  std::vector<EndedSend> failures;
  std::erase_if(sends_, [&](const Send& send) {
    const FileRequest& request = send.request;
    if (request.id != cancellation.id || request.receiver != receiver) return false;
    failures.push_back(
        {request, error_of_cancelled_send(self_, request.name, cancellation.status)});
    return true;
  });
  return failures;
}

Instant JournalLoader::deadline_of(const Send& send) const {
  if (!send.request.has_waiter()) return kNever;
  return std::max(send.made_at, last_progress_) + send.request.timeout;
}

}  // namespace weft
