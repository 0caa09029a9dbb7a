#include "core/files/file_service.h"

#include <fmt/core.h>

#include <algorithm>
#include <limits>

#include "core/files/file_query.h"
#include "core/files/incoming_file.h"
#include "core/files/outgoing_file.h"
#include "core/transport/transport.h"

namespace weft {
namespace {

constexpr uint64_t kLargestFile = uint64_t{1} << 47;  // Stream offsets have 48 bits.
constexpr Duration kLongestTimeout = 24h * 365;

// Each finished send queues two jobs, so only a hung disk lets this many pile up.
constexpr size_t kMostBackgroundJobs = 16 * FileService::kMostTransfers;

bool is_valid_timeout(Duration timeout) {
  return timeout > 0s && timeout <= kLongestTimeout;
}

bool is_valid_full_name(const std::string& full_name) {
  return check_file_name(split_full_name(full_name).second).ok();
}

bool is_valid(const files::Offer& offer) {
  return is_valid_timeout(Duration(offer.timeout_ticks())) &&
         (offer.turn_wanted_for().empty() || is_valid_full_name(offer.turn_wanted_for())) &&
         (!offer.has_manifest() ||
          (is_valid_full_name(offer.manifest().name()) && offer.manifest().size() <= kLargestFile));
}

// Of a map of sends or of questions.
template <typename Ends>
bool has_room_for(UserId user, const Ends& ends, const ShareOf& share_of) {
  const auto is_own = [&, share = share_of(user)](const auto& entry) {
    return share_of(entry.second->user()) == share;
  };
  return is_within_share(
      user, user == kOperator ? 0 : std::ranges::count_if(ends, is_own),
      FileService::kMostTransfers - std::min(FileService::kMostTransfers, ends.size()));
}

files::Answer bare_answer(files::Answer::State state) {
  files::Answer answer;
  answer.set_state(state);
  return answer;
}

Error identity_in_use() {
  return {ErrorCode::kMismatch,
          "another transfer, or another version of this file, is under way with this identity; "
          "choose a new one"};
}

}  // namespace

FileService::FileService(const Settings& settings, HostId self, uint64_t seed, Transport& transport,
                         Disk& disk, Instant now)
    : context_{settings, self, transport, disk, Random(seed)},
      admission_(context_, incoming_),
      turns_(context_, kMostTransfers),
      collector_(
          disk, [this](TransferKey key) { return incoming_.contains(key); }, settings.sweep_period,
          now),
      loader_(disk, self, now),
      now_(now) {
  follow_loading(now);
}

FileService::~FileService() = default;

void FileService::follow_loading(Instant now) {
  if (!loader_.is_loading()) return;
  const std::optional<JournalLoader::Journals> journals = loader_.take_journals(now);
  if (!journals) {
    for (const auto& lapse : loader_.take_lapses(now)) end_unbegun(lapse, now);
    return;
  }
  context_.doubts_fabric = false;
  failures_.load(journals->failures, now);
  for (const FailedSend& failure : journals->unreadable) failures_.add(failure, now);
  context_.has_early_sends = journals->has_early_sends;
  Instant called_at = now - Duration(journals->sends.size());  // Only their order matters.
  for (const auto& [id, found] : journals->sends) {
    called_at += Duration(1);
    auto file = OutgoingFile::resume(context_, id, found, failures_, called_at, now);
    if (file) outgoing_[id] = std::move(file);
  }
  context_.needs_advancing |= !outgoing_.empty();
  for (const FileRequest& request : loader_.take_sends()) {
    if (Status taken = send(request, now); !taken) end_unbegun({request, taken.error()}, now);
  }
}

void FileService::end_unbegun(const JournalLoader::EndedSend& send, Instant now) {
  const auto& [request, error] = send;
  completions_.push({.id = request.id, .status = error, .only_for = request.caller});
  if (error.code != ErrorCode::kAborted) failures_.add(failure_of(request, error), now);
}

Status FileService::send(FileRequest request, Instant now) {
  if (Status valid = check(request); !valid) return valid;
  if (!request.called_at) request.called_at = now;
  if (!request.turn_deadline) request.turn_deadline.emplace(now + request.timeout, request.timeout);
  if (request.action != FileAction::kSend) {
    const FileQueryKey key{request.id, request.action, request.receiver};
    std::unique_ptr<FileQuery>& query = queries_[key];
    if (!query) query = std::make_unique<FileQuery>(context_, request, now);
    if (!query->join(request, now)) return identity_in_use();
    if (advance_query(*query, now)) queries_.erase(key);
  } else if (loader_.is_loading()) {
    loader_.hold(request, now);
  } else {
    std::unique_ptr<OutgoingFile>& file = outgoing_[request.id];
    const bool was_on_record = failures_.find(request.id) != nullptr;
    if (!file) {
      failures_.note_sent_again(request.id, request.receiver, now);
      file = std::make_unique<OutgoingFile>(context_, request, now);
    }
    if (!file->join(request, now)) return identity_in_use();
    if (was_on_record) file->journal_without_turn();  // It may be a flushed send that is repeated.
    if (advance_sender(*file, now)) outgoing_.erase(request.id);
  }
  return {};
}

// A send that has resumed under its receiver's old number hears of the move only from the host that
// has that number now, which may be down. It must not keep the identity from the new number.
void FileService::end_if_moved(const FileRequest& request, Instant now) {
  const auto file = outgoing_.find(request.id);
  if (file == outgoing_.end() || file->second->receiver() == request.receiver) return;
  const std::optional<HostKey> key = key_of(request.receiver);
  if (!key || !file->second->end_if_meant_for(*key, now)) return;
  advance_sender(*file->second, now);
  outgoing_.erase(file);
}

std::optional<HostKey> FileService::key_of(HostId host) const {
  return host < context_.settings.shape.hosts() ? context_.transport.key_of(host) : std::nullopt;
}

std::optional<FileCompletion> FileService::take_completion() {
  return completions_.try_pop();
}

void FileService::leave(TransferId id, FileAction action, CallerId caller) {
  if (action == FileAction::kSend) {
    loader_.leave(caller);
    if (const auto file = outgoing_.find(id); file != outgoing_.end()) file->second->leave(caller);
  } else {
    const auto end = queries_.upper_bound({id, action, std::numeric_limits<HostId>::max()});
    for (auto query = queries_.lower_bound({id, action, 0}); query != end; ++query) {
      query->second->leave(caller);
    }
  }
}

bool FileService::is_only_in_memory(TransferId id) const {
  const auto file = outgoing_.find(id);
  if (file != outgoing_.end()) return !file->second->is_on_disk();
  return !failures_.is_loaded();  // Sends are held until then.
}

bool FileService::is_storing() const {
  return failures_.is_storing() || std::ranges::any_of(outgoing_, [](const auto& entry) {
           return entry.second->is_noting_departure();
         });
}

void FileService::note_replaced(TransferId id) {
  if (const auto file = outgoing_.find(id); file != outgoing_.end()) file->second->note_replaced();
}

bool FileService::make_room_for(UserId user, Instant now) {
  std::map<UserId, size_t> places;
  for (const auto& [id, file] : outgoing_) ++places[context_.share_of(file->user())];
  const auto overdue =
      std::ranges::find_if(outgoing_, [&, own = context_.share_of(user)](const auto& entry) {
        const UserId share = context_.share_of(entry.second->user());
        return entry.second->is_overdue(now) && (share == own || places[share] > places[own]);
      });
  if (overdue == outgoing_.end()) return false;
  overdue->second->make_way(now);
  advance_sender(*overdue->second, now);
  outgoing_.erase(overdue);
  return true;
}

std::optional<FileProgress> FileService::progress(TransferId id) const {
  const auto found = outgoing_.find(id);
  if (found == outgoing_.end()) return std::nullopt;
  return found->second->progress();
}

std::optional<std::pair<HostId, std::string>> FileService::destination(TransferId id) const {
  const auto found = outgoing_.find(id);
  if (found == outgoing_.end()) return std::nullopt;
  return std::pair(found->second->receiver(), found->second->name());
}

size_t FileService::places_used_by(UserId user) const {
  return std::ranges::count_if(outgoing_, [&, share = context_.share_of(user)](const auto& entry) {
    return context_.share_of(entry.second->user()) == share;
  });
}

Instant FileService::last_progress() const {
  Instant latest = loader_.last_progress();
  for (const auto& [id, file] : outgoing_) latest = std::max(latest, file->last_progress());
  return latest;
}

std::optional<HostId> FileService::any_receiver() const {
  if (!outgoing_.empty()) return outgoing_.begin()->second->receiver();
  if (!queries_.empty()) return queries_.begin()->second->receiver();
  return std::nullopt;
}

void FileService::receive(HostId from, std::span<const std::byte> message, Instant now) {
  files::Datagram datagram;
  if (!datagram.ParseFromArray(message.data(), static_cast<int>(message.size()))) return;
  if (from == context_.self && datagram.echo() == context_.cookie) context_.echo_heard_at = now;
  if (datagram.has_offer()) receive_offer(from, datagram.offer(), now);
  if (datagram.has_answer()) receive_answer(from, datagram.answer(), now);
}

bool FileService::claim(const Completion& completion, Instant now) {
  if (completion.id.sequence != kFileSequence) return false;
  for (const auto& [id, file] : outgoing_) file->stream_ended(completion, now);
  for (const auto& [key, file] : incoming_) file->stream_ended(completion);
  context_.needs_advancing = true;
  now_ = now;
  return true;
}

void FileService::advance(Instant now) {
  now_ = now;
  context_.needs_advancing = false;
  deadline_ = kNever;
  follow_loading(now);
  std::erase_if(outgoing_, [&](const auto& entry) { return advance_sender(*entry.second, now); });
  std::erase_if(queries_, [&](const auto& entry) { return advance_query(*entry.second, now); });
  std::erase_if(incoming_, [now](const auto& entry) { return entry.second->is_over(now); });
  for (const auto& [key, file] : incoming_) {
    file->advance(now);
    deadline_ = std::min(deadline_, file->deadline());
  }
  turns_.advance(now);
  collector_.advance(now);
  failures_.advance(now);
  while (!context_.background_jobs.empty() && context_.background_jobs.front()->poll(now)) {
    context_.background_jobs.pop();
  }
}

bool FileService::advance_query(FileQuery& query, Instant now) {
  query.advance(now);
  std::vector<FileCompletion> answers = query.take_lapses();
  if (query.completion()) answers.push_back(*query.completion());
  for (const FileCompletion& answer : answers) {
    completions_.push(answer);
    if (answer.action == FileAction::kCancel) follow_cancellation(answer, query.receiver(), now);
    if (!answer.status) continue;
    if (answer.action == FileAction::kCancel) {
      failures_.forget(answer.id, query.receiver(), now);
    } else if (answer.progress.phase == FilePhase::kSaved) {
      failures_.note_saved(answer.id, query.receiver(), now);
    }
  }
  if (!query.completion()) deadline_ = std::min(deadline_, query.deadline());
  return query.completion().has_value();
}

// A cancellation that gets no answer still stops the sending. One that comes too late leaves the
// transfer to hear for itself that it has succeeded.
void FileService::follow_cancellation(const FileCompletion& answer, HostId receiver, Instant now) {
  if (answer.progress.phase == FilePhase::kSaved) return;
  for (const auto& send : loader_.abandon(answer, receiver)) end_unbegun(send, now);
  const auto file = outgoing_.find(answer.id);
  if (file == outgoing_.end() || file->second->receiver() != receiver) return;
  file->second->abandon(answer.status, now);
  advance_sender(*file->second, now);
  outgoing_.erase(file);
}

bool FileService::advance_sender(OutgoingFile& file, Instant now) {
  file.advance(now);
  for (const FileCompletion& lapse : file.take_lapses()) completions_.push(lapse);
  if (file.completion()) {
    completions_.push(*file.completion());
    if (file.completion()->status) {
      failures_.note_saved(file.completion()->id, file.receiver(), now);
    }
    if (auto failure = file.failure()) failures_.add_in_place_of_journal(*failure, now);
    return true;
  }
  deadline_ = std::min(deadline_, file.deadline());
  return false;
}

Status FileService::check(const FileRequest& request) const {
  const int hosts = context_.settings.shape.hosts();
  if (request.receiver >= hosts || request.receiver == context_.self) {
    return Error{ErrorCode::kInvalid,
                 fmt::format("{} cannot send a file to {}; name another host of the fabric",
                             host_name(context_.self), host_name(request.receiver))};
  }
  if (!is_valid_timeout(request.timeout)) {
    return Error{ErrorCode::kInvalid, "the timeout must be more than 0 and at most a year"};
  }
  const bool is_query = request.action != FileAction::kSend;
  const bool has_room = is_query
                            ? queries_.contains({request.id, request.action, request.receiver}) ||
                                  has_room_for(request.user, queries_, context_.share_of)
                            : request.has_place || outgoing_.contains(request.id) ||
                                  has_room_for(request.user, outgoing_, context_.share_of);
  if (!has_room) {
    return Error{
        ErrorCode::kUnavailable,
        fmt::format("{} is busy with {} files already{}; wait for one to finish",
                    host_name(context_.self), is_query ? queries_.size() : outgoing_.size(),
                    request.user == kOperator ? "" : ", and this user has its share")};
  }
  if (!is_query && (context_.background_jobs.size() >= kMostBackgroundJobs ||
                    (!request.has_place && loader_.waiting() >= kMostTransfers))) {
    return Error{ErrorCode::kStorage,
                 fmt::format("the disk of {} does not respond; mend it, and send again",
                             host_name(context_.self))};
  }
  return is_query ? Status() : check_file_name(request.name);
}

void FileService::receive_offer(HostId from, const files::Offer& offer, Instant now) {
  if (!is_valid(offer)) return;
  if (offer.cookie() != context_.cookie) {
    return answer_offer(context_, from, offer, bare_answer(files::Answer::STALE_COOKIE), now);
  }
  if (!offer.turn_wanted_for().empty()) return turns_.receive(from, offer, now);
  if (offer.has_manifest()) turns_.note_offer(from, offer);
  const TransferKey key{key_of_sender(from, offer), offer.id()};
  // The sender has moved, so this end is rebuilt from its journal, with a stream to the new number.
  if (const auto known = incoming_.find(key);
      known != incoming_.end() && known->second->sender() != from) {
    if (!known->second->may_stop()) return;
    incoming_.erase(known);
  }
  if (!admission_.admit(from, key, offer, now)) {
    files::Answer busy = report_of_work(/*attempt=*/0, context_.disk_worked_at);
    busy.set_state(files::Answer::BUSY);
    busy.set_work_done(context_.work_done);
    return answer_offer(context_, from, offer, std::move(busy), now);
  }
  std::unique_ptr<IncomingFile>& file = incoming_[key];
  if (!file || file->has_failed_other_than(offer)) {
    file = std::make_unique<IncomingFile>(context_, from, key, offer.user(), now);
  }
  file->receive(offer, now);
  file->advance(now);
  deadline_ = std::min(deadline_, file->deadline());
}

// Only its own transfer is advanced: there may be a thousand, each hearing many answers a second.
void FileService::receive_answer(HostId from, const files::Answer& answer, Instant now) {
  if (const auto file = outgoing_.find(answer.id()); file != outgoing_.end()) {
    file->second->receive(from, answer, now);
    if (advance_sender(*file->second, now)) outgoing_.erase(file);
  }
  for (const FileAction action : {FileAction::kQuery, FileAction::kCancel}) {
    const auto query = queries_.find({answer.id(), action, from});
    if (query == queries_.end()) continue;
    query->second->receive(from, answer, now);
    if (advance_query(*query->second, now)) queries_.erase(query);
  }
}

}  // namespace weft
