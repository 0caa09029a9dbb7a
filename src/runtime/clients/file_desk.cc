#include "runtime/clients/file_desk.h"

#include <algorithm>

#include "runtime/directory_disk.h"

namespace weft::clients {
namespace {

Result<FileRequest> request_of(const FileOrder& order, std::string_view name,
                               const Descriptor& source) {
  FileRequest request{.id = order.transfer,
                      .receiver = static_cast<HostId>(std::min<uint32_t>(order.receiver, 0xffff)),
                      .name = std::string(name),
                      .timeout = std::chrono::milliseconds(order.timeout_ms),
                      .cancels = order.kind == MessageKind::kCancelFile};
  if (request.cancels || !source.is_open()) return request;
  const Result<ProvenSource> proven = prove_source(source.get());
  if (!proven) return proven.error();
  request.source = proven->path;
  request.source_version = proven->version;
  return request;
}

Slot::FileState state_of(FilePhase phase) {
  if (phase == FilePhase::kUnknown) return Slot::FileState::kUnknown;
  if (phase == FilePhase::kCancelled) return Slot::FileState::kCancelled;
  return phase == FilePhase::kSaved ? Slot::FileState::kSaved : Slot::FileState::kPartial;
}

}  // namespace

void FileDesk::order(const FileOrder& order, std::string_view name, const Descriptor& source,
                     Reply reply, Instant now) {
  Result<FileRequest> request = request_of(order, name, source);
  if (!request) return reply.slot().conclude(request.error());
  // The library concludes the slot itself when it gives up on this daemon. A client that merely
  // leaves does not, so its memory is kept until the transfer has its turn.
  request->was_given_up = [memory = reply.account().memory, slot = &reply.slot()] {
    return slot->is_concluded();
  };
  // An earlier order's outcome, still in the queue, must not be taken for this one's.
  hand_out_completions();
  if (Status taken = daemon_.host.files().send(*request, now); !taken) {
    return reply.slot().conclude(taken);
  }
  waiters_.emplace(order.transfer,
                   Waiter{std::move(reply), request->source.empty(), request->cancels});
}

void FileDesk::hand_out_completions() {
  while (const std::optional<FileCompletion> completion = daemon_.host.files().take_completion()) {
    complete(*completion);
  }
}

void FileDesk::complete(const FileCompletion& completion) {
  auto [waiter, end] = waiters_.equal_range(completion.id);
  while (waiter != end) {
    if (waiter->second.is_question != completion.was_question ||
        waiter->second.is_cancellation != completion.was_cancellation) {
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

void FileDesk::forget(const Account& account) {
  std::erase_if(waiters_,
                [&](const auto& entry) { return &entry.second.reply.account() == &account; });
}

}  // namespace weft::clients
