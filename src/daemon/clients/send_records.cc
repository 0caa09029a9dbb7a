#include "daemon/clients/send_records.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "core/base/text.h"

namespace weft::clients {
namespace {

constexpr Duration kDiskCheckPeriod = 5ms;
constexpr char kWasTakenBack[] = "its daemon was frozen or down for too long";

HostId receiver_in(uint32_t number) {
  return static_cast<HostId>(std::min<uint32_t>(number, FailedSend::kUnknownReceiver));
}

}  // namespace

SendRecords::SendRecords(EventLoop& loop, const Daemon& daemon, AbortLogs& logs)
    : daemon_(daemon), logs_(logs), timer_(loop, [this, &loop] {
        is_timer_set_ = false;
        follow_disk(loop.now());
        follow_intents(loop.now());
      }) {
  failures().set_listener([](const FailedSend& send) {
    spdlog::warn(R"(event=send_failed name="{}" receiver={} user={} error="{}")",
                 as_one_line(send.name), name_of_receiver(send.receiver), send.user,
                 as_one_line(send.error.message));
  });
}

void SendRecords::take_over_intents(const std::filesystem::path& state, UserFinder user_with,
                                    Instant now) {
  user_with_ = std::move(user_with);
  intents_.keep_in(state, now);
  follow_intents(now);
}

void SendRecords::welcome(const User& user, const Account& account, Instant now) {
  if (intents_.welcome(user.id(), {account.memory, &account.memory->table()}, now)) look_again(now);
}

// The intent must be gone before the journal is, or a restart would list a saved file as lost.
void SendRecords::note_journaled(UserId user, const LeftSend& send, Instant now) {
  intents_.remove(user, send, now);
  look_again(now);
}

void SendRecords::note_taken(const FileRequest& request, const Reply& reply, Instant now) {
  if (request.is_awaited) logs_.hold(request.user);
  unjournaled_.push_back({request.id,
                          request.user,
                          {reply.account().memory, &reply.send_notes()},
                          reply.slot().send()});
  look_again(now);
}

void SendRecords::note_end(TransferId id, Instant now) {
  if (std::ranges::count(unjournaled_, id, &Unjournaled::id) > 0) follow_disk(now);
}

void SendRecords::note_left(FileRequest& request) {
  if (std::exchange(request.is_awaited, false)) logs_.hold(request.user);
}

void SendRecords::fail(const FileRequest& request, const Reply& reply, const Error& error,
                       Instant now) {
  SendNotes& notes = reply.send_notes();
  if (error.code != ErrorCode::kAborted && notes.owner != SendNotes::Owner::kApplication) {
    FailedSend failure = failure_of(request, error);
    if (!failure.receiver_key) failure.receiver_key = daemon_.host.files().key_of(request.receiver);
    if (request.is_awaited) failure.client = &reply.account();
    failures().add(std::move(failure), now);
  }
  notes.pass_to_list();
  logs_.settle(request.user, notes);
  intents_.release(request.user, reply.slot().send(), request.id);
  if (!request.is_awaited) logs_.take_back(request.user);
  look_again(now);
  reply.conclude(error);
}

Error SendRecords::loss(std::string_view name, std::string_view reason) const {
  return {ErrorCode::kUnavailable,
          fmt::format("{} cannot send {}: {}; send it again", daemon_.name(), name, reason)};
}

Error SendRecords::loss_of(const Slot& slot, std::string_view name) const {
  return loss(name, slot.is_taken_back() ? kWasTakenBack
                                         : "its application ended while it waited for a place");
}

void SendRecords::collect_from(const User& user, const Account& account, Instant now) {
  SlotTable& table = account.memory->table();
  intents_.note_departure(user.id());
  const uint32_t end = std::min<uint32_t>(table.file_slots_used, kFileSlots);
  for (uint32_t index = 0; index < end; ++index) {
    if (!table.sends[index].pass_to_daemon()) continue;
    const Slot& slot = table.slots[index];
    const LeftSend send = slot.send();
    record(user, send, loss_of(slot, send.name), now);
    logs_.settle(user.id(), table.sends[index]);
  }
}

void SendRecords::record_loss(const User& user, const LeftSend& send, Instant now) {
  record(user, send, loss(send.name, "its daemon ended before it had journaled the send"), now);
}

void SendRecords::record(const User& user, const LeftSend& send, Error error, Instant now,
                         ClientTag client) {
  look_again(now);
  const TransferId id = user.transfer_id(send.transfer);
  intents_.release(user.id(), send, id);
  FailedSend failure{id, send.receiver, user.id(), send.name, std::move(error)};
  if (const auto other = daemon_.host.files().destination(id);
      other && other->first == send.receiver) {
    // It was journaled just in time, or sent again. Or else it must outlast the other's success.
    if (other->second == send.name || send.name == kUnknownName) return;
    failure.error.code = ErrorCode::kMismatch;
  }
  // The number may be another host's by the time that anybody looks.
  failure.receiver_key =
      send.receiver_key ? send.receiver_key : daemon_.host.files().key_of(send.receiver);
  failure.client = client;
  failures().add(std::move(failure), now);
}

void SendRecords::take_notice(const User& user, const Account& account, const FailureNotice& notice,
                              std::string_view name, Instant now) {
  const HostId receiver = receiver_in(notice.receiver);
  if (notice.kind == MessageKind::kForgetFileFailure) {
    const TransferId id = user.transfer_id(notice.transfer);
    return receiver == FailedSend::kUnknownReceiver
               ? failures().forget_if_receiver_has_left(id, now)
               : failures().forget(id, receiver, now);
  }
  SlotTable& table = account.memory->table();
  const Slot& slot = table.slots[notice.slot];
  if (slot.is_taken_back() && slot.send().transfer == notice.transfer) {
    table.sends[notice.slot].pass_to_daemon();
  }
  const auto [whole_name, intent] = split_tagged_name(name);
  const LeftSend send{notice.transfer, receiver, whole_name.substr(0, kLongestFileName),
                      intent.value_or(0)};
  record(user, send, loss(send.name, kWasTakenBack), now, &account);
  logs_.settle(user.id(), {notice.offset_in_log, notice.transfer});
}

void SendRecords::find_failure(const User& user, const FileOrder& order, const Reply& reply) const {
  const TransferId id = user.transfer_id(order.transfer);
  const HostId receiver = receiver_in(order.receiver);  // This host stands for any.
  const FailedSend* const failure =
      receiver == daemon_.self ? failures().find(id) : failures().find(id, receiver);
  reply.slot().found = failure != nullptr ? 1 : 0;
  if (failure != nullptr) return reply.conclude(failure->error);
  if (failures().is_loaded() && !intents_.is_loading()) return reply.conclude({});
  reply.conclude(Error{ErrorCode::kUnavailable,
                       fmt::format("{} has yet to read its disk; ask again", daemon_.name())});
}

void SendRecords::follow_disk(Instant now) {
  unjournaled_.remove_if([&](const Unjournaled& order) {
    if (daemon_.host.files().is_only_in_memory(order.id)) return false;
    if (failures().find(order.id) != nullptr) {
      if (!daemon_.host.files().progress(order.id)) order.notes->pass_to_list();
      logs_.settle(order.user, *order.notes);
    } else {
      logs_.erase(order.user, *order.notes);
    }
    logs_.take_back(order.user);
    intents_.release(order.user, order.send, order.id);
    return true;
  });
  if (failures().is_saved()) logs_.erase_settled();
  if (!unjournaled_.empty() || logs_.has_settled()) look_again(now);
}

void SendRecords::follow_intents(Instant now) {
  if (!failures().is_loaded()) return look_again(now);
  for (const auto& [owner, send, is_heard_of] : intents_.take_inherited(now)) {
    const User* const user = user_with_(owner);
    if (user == nullptr) continue;
    const TransferId id = user->transfer_id(send.transfer);
    const FailedSend* const known = failures().find(id);
    const bool is_listed = known != nullptr && known->receiver == send.receiver &&
                           (!send.receiver_key || send.receiver_key == known->receiver_key);
    if (known != nullptr ? !is_listed : !is_heard_of) record_loss(*user, send, now);
    intents_.release(owner, send, id);
  }
  const auto is_settled = [this](TransferId id) {
    return !daemon_.host.files().is_only_in_memory(id) && failures().is_saved(id);
  };
  if (intents_.advance(is_settled, now)) look_again(now);
  if (!is_timer_set_ && intents_.next_retry() != kNever) timer_.set(intents_.next_retry());
}

void SendRecords::look_again(Instant now) {
  if (!std::exchange(is_timer_set_, true)) timer_.set(now + kDiskCheckPeriod);
}

}  // namespace weft::clients
