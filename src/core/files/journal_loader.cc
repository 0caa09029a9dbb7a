#include "core/files/journal_loader.h"

#include <fmt/core.h>

#include <algorithm>
#include <cstdlib>
#include <set>
#include <utility>

#include "core/files/failed_sends.h"
#include "core/files/outgoing_file.h"

namespace weft {
namespace {

Result<JournalLoader::Journals> read_journals(Directory& directory) {
  JournalLoader::Journals journals;
  if (auto found = DurableValue::read(directory, kFailedSendsName)) journals.failures = *found;
  const Result<std::vector<std::string>> names = directory.list(kSendingFolder);
  if (!names) return journals;
  for (const std::string& name : *names) {
    const TransferId id = std::strtoull(name.c_str(), nullptr, 16);
    if (journals.sends.contains(id)) continue;
    Result<DurableValue::Found> found = DurableValue::read(directory, journal_name(id));
    if (found) journals.sends[id] = std::move(*found);
  }
  return journals;
}

FileCompletion completion_of(const FileRequest& request, Error error) {
  return {.id = request.id, .status = std::move(error), .only_for = request.caller};
}

}  // namespace

JournalLoader::JournalLoader(Disk& disk, HostId self, Instant now)
    : self_(self), task_(disk.run_at_start(now, read_journals)), last_progress_(now) {}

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
std::vector<FileCompletion> JournalLoader::take_lapses(Instant now) {
  last_progress_ = std::max(last_progress_, latest_progress(now, task_));
  std::vector<FileCompletion> lapses;
  std::set<TransferId> failed;
  for (const Send& send : sends_) {
    if (now < deadline_of(send)) continue;
    const std::string message = fmt::format("{} cannot send {}: its disk does not respond",
                                            host_name(self_), send.request.source);
    lapses.push_back(completion_of(send.request, {ErrorCode::kTimedOut, message, self_}));
    failed.insert(send.request.id);
  }
  std::erase_if(sends_, [&](const Send& send) {
    return now >= deadline_of(send) ||
           (!send.request.is_awaited && failed.contains(send.request.id));
  });
  return lapses;
}

std::vector<FileCompletion> JournalLoader::abandon(const FileCompletion& cancellation,
                                                   HostId receiver) {
  std::vector<FileCompletion> failures;
  std::erase_if(sends_, [&](const Send& send) {
    const FileRequest& request = send.request;
    if (request.id != cancellation.id || request.receiver != receiver) return false;
    failures.push_back(
        completion_of(request, error_of_cancelled_send(self_, request.name, cancellation.status)));
    return true;
  });
  return failures;
}

Instant JournalLoader::deadline_of(const Send& send) const {
  if (!send.request.is_awaited) return kNever;
  return std::max(send.made_at, last_progress_) + send.request.timeout;
}

}  // namespace weft
