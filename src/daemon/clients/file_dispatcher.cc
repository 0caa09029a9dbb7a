#include "daemon/clients/file_dispatcher.h"

#include <fmt/core.h>

#include <algorithm>

#include "core/files/file_stream.h"
#include "io/disk/file_threads.h"

namespace weft::clients {
namespace {

// Each daemon hashes a source from its start. That is progress, but only so many times. Otherwise
// daemons that never live to finish it would hold the request for ever.
constexpr uint64_t kMostFreshStarts = 4;

uint64_t owner_of(TransferId id) {
  return mix(id, kFileSequence) | 1;
}

// Every daemon gives a request its whole timeout. So the slot, which outlives them, keeps what
// they have achieved, and the request ends here if they come and go for a timeout without headway.
bool survives_arrival(Slot& slot, const FileRequest& request, Instant now) {
  const uint64_t owner = owner_of(request.id);
  // Transfers are tried again under one identity, and every library clears this word.
  std::optional<LastProgress> kept =
      slot.incarnation == 0 ? std::nullopt : slot.last_progress(owner, now);
  if (!kept) slot.file_bytes_saved = 0;
  if (kept && !kept->note_restart(now)) return now < kept->counted_from() + request.timeout;
  slot.set_last_progress(owner, kept.value_or(LastProgress{now}));
  slot.incarnation = kept ? slot.incarnation + 1 : 1;
  return true;
}

// A request that has outlasted its timeout under one daemon has made progress of some kind, such as
// the hashing of a large file.
HeadwayWatcher watch_headway(const FileRequest& request, const Reply& reply, Instant arrival) {
  return [memory = reply.account().memory, slot = &reply.slot(), owner = owner_of(request.id),
          proven_at = arrival + request.timeout](const Headway& headway, Instant now) {
    const uint64_t known = slot->file_bytes_saved;
    const bool is_lasting = headway.is_new || headway.bytes > known;
    const bool is_working = now > proven_at && slot->incarnation <= kMostFreshStarts;
    if (slot->is_concluded() || !(is_lasting || is_working)) return;
    if (is_lasting) slot->incarnation = 1;
    slot->file_bytes_saved = std::max(known, headway.bytes);
    slot->set_last_progress(owner, {now});
  };
}

FileRequest request_of(const User& user, const FileOrder& order, std::string_view name,
                       const Reply& reply) {
  FileRequest request{
      .id = user.transfer_id(order.transfer),
      .receiver = static_cast<HostId>(std::min<uint32_t>(order.receiver, 0xffff)),
      .name = std::string(name),
      .timeout = std::chrono::milliseconds(order.timeout_ms),
      .action = order.kind == MessageKind::kCancelFile ? FileAction::kCancel : FileAction::kQuery,
      .user = user.id()};
  // The library concludes the slot itself when it gives up on this daemon. A client that merely
  // leaves does not, so its memory is kept until the transfer has its turn.
  request.was_given_up = [memory = reply.account().memory, slot = &reply.slot()] {
    return slot->is_concluded();
  };
  request.source_version = reply.slot().source_version();
  request.receiver_key = reply.slot().receiver_key();
  request.note_receiver_key = [memory = reply.account().memory, slot = &reply.slot()](HostKey key) {
    slot->set_receiver_key(key);
  };
  return request;
}

Slot::FileState state_of(FilePhase phase) {
  if (phase == FilePhase::kUnknown) return Slot::FileState::kUnknown;
  if (phase == FilePhase::kCancelled) return Slot::FileState::kCancelled;
  return phase == FilePhase::kSaved ? Slot::FileState::kSaved : Slot::FileState::kPartial;
}

}  // namespace

void FileDispatcher::order(const User& user, const FileOrder& order, std::string_view name,
                           Descriptor& source, Reply reply, Instant now) {
  FileRequest request = request_of(user, order, name, reply);
  if (!survives_arrival(reply.slot(), request, now)) {
    return reply.slot().conclude(
        Error{ErrorCode::kTimedOut,
              fmt::format("a request about a file made no progress for {:g} s: {}",
                          to_seconds(request.timeout), keeps_restarting(daemon_.self)),
              daemon_.self});
  }
  request.note_headway = watch_headway(request, reply, now);
  if (request.action == FileAction::kCancel) {
    for (Unproven& each : unproven_) {
      each.is_cancelled |=
          each.request.id == request.id && each.request.receiver == request.receiver;
    }
  }
  // A timeout of 0 is refused by the file service, which says why.
  if (request.action == FileAction::kCancel || !source.is_open() || request.timeout == 0s) {
    return submit(request, std::move(reply), true, now);
  }
  // This also counts files that a thread is stuck on, long after their transfers have failed.
  if (user.is_tenant() && user.closer().shared() >= FileService::kMostTransfers / 2) {
    return reply.slot().conclude(
        Error{ErrorCode::kUnavailable,
              fmt::format("{} holds {} files of this user already; wait for one to finish",
                          daemon_.name(), user.closer().shared())});
  }
  const std::shared_ptr<Descriptor> file = user.closer().share(std::move(source));
  DiskTaskOf<ProvenSource> proof = run_on<ProvenSource>(
      file_threads(), [file] { return prove_source(file); }, now);
  proof_timer_.set(proof->deadline());
  unproven_.push_back({std::move(request), std::move(reply), std::move(proof)});
}

void FileDispatcher::follow_proofs(Instant now) {
  // An order leaves the list while it is settled, since that may end others in it.
  for (size_t left = unproven_.size(); left > 0 && !unproven_.empty(); --left) {
    std::list<Unproven> taken;
    taken.splice(taken.end(), unproven_, unproven_.begin());
    if (!settle(taken.front(), now)) unproven_.splice(unproven_.end(), taken);
  }
  Instant next = kNever;
  for (const Unproven& order : unproven_) next = std::min(next, order.proof->deadline());
  proof_timer_.set(next);
}

// Returns whether the order has been passed on or has failed.
bool FileDispatcher::settle(Unproven& order, Instant now) {
  const std::optional<Result<ProvenSource>> proven = order.proof->poll(now);
  if (proven && proven->ok()) {
    order.request.action = FileAction::kSend;
    order.request.source = (*proven)->path;
    if (order.request.source_version == 0) order.request.source_version = (*proven)->version;
    order.request.source_device = (*proven)->device;
    order.request.opened = (*proven)->file;
    submit(order.request, std::move(order.reply), order.is_awaited, now);
  } else if (proven) {
    order.reply.slot().conclude(proven->error());
  } else if (now >= order.proof->last_progress(now) + order.request.timeout) {
    order.reply.slot().conclude(
        Error{ErrorCode::kTimedOut,
              fmt::format("{} cannot send {}: the disk that holds it does not respond",
                          daemon_.name(), order.request.name)});
  } else {
    return false;
  }
  return true;
}

// The file may have been saved under an earlier order, or by an earlier daemon. Then these orders
// go on, and hear that for themselves.
void FileDispatcher::cancel_unproven(const FileCompletion& cancellation) {
  unproven_.remove_if([&](Unproven& order) {
    if (order.request.id != cancellation.id || !std::exchange(order.is_cancelled, false) ||
        cancellation.progress.phase == FilePhase::kSaved) {
      return false;
    }
    order.reply.slot().conclude(
        error_of_cancelled_send(daemon_.self, order.request.name, cancellation.status));
    return true;
  });
}

void FileDispatcher::submit(FileRequest request, Reply reply, bool is_awaited, Instant now) {
  // An earlier order's outcome, still in the queue, must not be taken for this one's.
  hand_out_completions();
  if (is_awaited) request.caller = ++last_caller_;
  if (Status taken = daemon_.host.files().send(request, now); !taken) {
    return reply.slot().conclude(taken);
  }
  if (!is_awaited) return;
  waiters_.emplace(request.id, Waiter{std::move(reply), request.action, request.caller});
}

void FileDispatcher::hand_out_completions() {
  while (const std::optional<FileCompletion> completion = daemon_.host.files().take_completion()) {
    complete(*completion);
  }
}

void FileDispatcher::complete(const FileCompletion& completion) {
  if (completion.action == FileAction::kCancel) cancel_unproven(completion);
  auto [waiter, end] = waiters_.equal_range(completion.id);
  while (waiter != end) {
    const CallerId caller = waiter->second.caller;
    if (waiter->second.action != completion.action ||
        completion.only_for.value_or(caller) != caller) {
      ++waiter;
      continue;
    }
    Slot& slot = waiter->second.reply.slot();
    slot.file_state = state_of(completion.progress.phase);
    slot.file_bytes_saved = completion.progress.bytes_saved;
    slot.file_bytes_in_all = completion.progress.bytes_in_all;
    slot.conclude(completion.status);
    waiter = waiters_.erase(waiter);
  }
}

void FileDispatcher::forget(const Account& account) {
  for (Unproven& order : unproven_) order.is_awaited &= &order.reply.account() != &account;
  std::erase_if(waiters_, [&](const auto& entry) {
    const auto& [id, waiter] = entry;
    if (&waiter.reply.account() != &account) return false;
    daemon_.host.files().leave(id, waiter.action, waiter.caller);
    return true;
  });
}

}  // namespace weft::clients
