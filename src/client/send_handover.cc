// Handing a client's sends of files over to the daemon, so that none fails unheard.

#include <fmt/core.h>

#include <algorithm>
#include <cstdio>
#include <thread>

#include "client/client.h"
#include "core/base/text.h"
#include "io/clock.h"

namespace weft::clients {
namespace {

constexpr Duration kFlushGlance = 5ms;
constexpr Duration kJournalGlance = 1ms;

// A running daemon has journaled a send long before, which then costs no entry in the log.
constexpr Duration kLongestUnlogged = 250ms;

// For each of the lock and the daemon.
constexpr Duration kLongestWaitAtExit = 1s;

// As many as a daemon keeps failures.
constexpr size_t kMostUnsentNotices = 4096;

LeftSend left_send_of(const Operation& send) {
  std::string_view name = send.message.bytes;
  const FileOrder order = *take<FileOrder>(name);
  LeftSend left = clients::left_send_of(order, name);
  left.intent = send.intent;
  return left;
}

std::string name_of(const Operation& send) {
  return as_one_line(left_send_of(send).name);
}

// A power cut would leave no trace of such a send, so its application must hear of it beforehand.
Error risk_to(const Operation& send) {
  return {
      ErrorCode::kUnavailable,
      fmt::format("the send of {} is not recorded, since the daemon or its disk is frozen. It goes "
                  "on if that wakes, but is lost if the host goes down first; ask later whether it "
                  "was saved",
                  name_of(send))};
}

}  // namespace

// Before they are given to a daemon, for the first time or again. One that has just started may
// have read the log before their entries were made, and would never erase them.
void Client::take_charge_of(std::span<Operation* const> operations) {
  std::vector<LogEntry> entries;
  for (Operation* send : operations) {
    if (!send->sends_file()) continue;
    const LeftSend left = left_send_of(*send);
    SendNotes& notes = notes_of(*send);
    if (notes.is_logged()) entries.push_back({notes.offset_in_log, left.transfer});
    notes.offset_in_log = 0;
    slot_of(*send).found = kPlaceWanted;
    slot_of(*send).set_send(left);
    notes.owner = SendNotes::Owner::kLibrary;
    std::atomic<uint32_t>& used = arena_.table().file_slots_used;
    used = std::max<uint32_t>(used, send->slot + 1);
    send->is_left_to_daemon = false;
    if (!std::exchange(has_unsettled_sends_, true)) wake_watchdog();
  }
  send_log_.erase(link_.shared_abort_log(), std::move(entries));
}

void Client::reintroduce_sends() {
  note_folder_of_intents();
  for (auto& [transfer, notice] : std::exchange(unsent_notices_, {})) link_.send({notice});
  take_charge_of(requests_.unfinished());
}

// Those that no daemon has journaled or ended, or been told to record as failed.
std::vector<Operation*> Client::unsettled_sends() const {
  std::vector<Operation*> sends = requests_.with_slots();
  std::erase_if(sends, [this](const Operation* each) {
    return !each->sends_file() || each->is_failure_passed_on ||
           notes_of(*each).offset_in_log == SendNotes::kSettled;
  });
  return sends;
}

// The daemon may be killed before it has journaled a send, and this process too. The next daemon
// then reports the send as lost.
void Client::log_sends(Instant ordered_by) {
  std::vector<Operation*> sends = unsettled_sends();
  std::erase_if(sends, [&](const Operation* each) {
    return notes_of(*each).offset_in_log != 0 || (each->started > ordered_by && !each->taken_back);
  });
  std::vector<LeftSend> records(sends.size());
  std::ranges::transform(sends, records.begin(), [](auto* each) { return left_send_of(*each); });
  const std::vector<uint32_t> offsets = send_log_.append(link_.shared_abort_log(), records);
  std::vector<LogEntry> needless;
  for (size_t index = 0; index < sends.size(); ++index) {
    uint32_t none = 0;
    if (offsets[index] != 0 &&
        !notes_of(*sends[index]).offset_in_log.compare_exchange_strong(none, offsets[index])) {
      needless.push_back({offsets[index]});
    }
  }
  send_log_.erase(link_.shared_abort_log(), std::move(needless));
}

// The watchdog's part. It follows every taking back at once, before the request can be released.
void Client::tend_sends(Instant now) {
  if (!has_unsettled_sends_) return;
  log_sends(link_.is_up() ? now - kLongestUnlogged : kNever);
  const std::vector<Operation*> sends = unsettled_sends();
  has_unsettled_sends_ = !sends.empty();
  if (broken_) return;  // A daemon that wakes finds them in their slots.
  for (Operation* send : sends) {
    std::atomic<int32_t>& place = slot_of(*send).found;
    if (send->taken_back) {
      const LeftSend left = left_send_of(*send);
      const uint32_t offset = notes_of(*send).offset_in_log;
      send->is_failure_passed_on = true;
      notify_daemon(
          {MessageKind::kRecordFileFailure, send->slot, left.transfer, left.receiver, offset},
          left.intent == 0 ? left.name : tagged_name(left.name, left.intent));
    } else if (place == kPlaceOffered && link_.is_up()) {
      place = kPlaceClaimed;
      link_.send(send->message);
    }
  }
}

void Client::notify_daemon(const FailureNotice& notice, std::string_view name) {
  if (link_.is_up()) return send({encode(notice, name)});
  if (unsent_notices_.size() == kMostUnsentNotices) unsent_notices_.erase(unsent_notices_.begin());
  unsent_notices_[{notice.transfer, notice.receiver}] = encode(notice, name);
}

// A send goes on without us once the daemon has journaled it. An order in a frozen daemon's
// socket is rather left to that daemon than waited for until the watchdog takes it back.
bool Client::needs_this_client(const Operation& operation, bool may_detach) {
  if (!link_.is_up()) return true;
  int32_t place = slot_of(operation).found;
  if (place != kPlaceTaken && place != kPlaceDetached) {
    if (place == kPlaceAwaited || place == kPlaceOffered || !may_detach) return true;
    if (!slot_of(operation).found.compare_exchange_strong(place, kPlaceDetached)) return true;
  }
  // The log is not synced, so only the daemon's journal outlasts a power cut.
  return place == kPlaceTaken && !notes_of(operation).is_durable() && !may_detach &&
         !operation.is_left_to_daemon;
}

// For a flush, a disconnection and an exit alike. Returns whether no send needs this client.
bool Client::hand_over_files(bool may_detach) {
  const std::set<const Attachment*> unsent = link_.attachments_in_backlog();
  bool is_done = true;
  for (Operation* operation : requests_.unfinished()) {
    if (!operation->sends_file()) continue;
    const bool is_needed = unsent.contains(operation->message.attachment.get()) ||
                           needs_this_client(*operation, may_detach);
    operation->is_left_to_daemon = !is_needed;
    is_done &= !is_needed;
  }
  if (may_detach) log_sends(kNever);
  return is_done;
}

// For a send without an intent. If it fails before the daemon has journaled it, so does its call.
Status Client::await_journal(Operation& send, const std::function<bool()>& go_on) {
  for (Instant asked_at = clock_now(); !wait(send, clock_now());) {
    if (notes_of(send).is_durable()) return {};
    std::this_thread::sleep_for(kJournalGlance);
    if (clock_now() < asked_at + kReadingGlance) continue;
    asked_at = clock_now();
    if (!go_on()) return risk_to(send);
  }
  std::unique_lock lock(mutex_);
  if (requests_.outcome_of(send)) return {};
  lock.unlock();
  return release(send);
}

// If the daemon stays down or frozen, the watchdog ends each send at its timeout.
bool Client::await_delivery_of_files(Instant deadline) {
  std::unique_lock lock(mutex_);
  while (!broken_ && !hand_over_files(is_about_to_give_up(clock_now()))) {
    if (clock_now() >= deadline) return false;
    lock.unlock();
    std::this_thread::sleep_for(kFlushGlance);
    lock.lock();
  }
  if (!is_exiting_) return true;
  // The connection may stay open for hours, for the sake of the application's buffers.
  for (const Operation* send : requests_.unfinished()) {
    if (send->sends_file() && send->awaited_until <= clock_now()) notes_of(*send).is_let_go = 1;
  }
  return true;
}

void Client::note_waiter(Operation& send, Instant deadline) {
  send.awaited_until = std::max({send.awaited_until, deadline, surroundings_.now()});
  notes_of(send).is_let_go = 0;
  if (broken_) requests_.take_back(send, *broken_);  // give_up() has left it to the daemon.
}

std::optional<Error> Client::failure_of_send(const Operation& operation) const {
  if (!operation.sends_file() || !slot_of(operation).is_concluded()) return std::nullopt;
  const Status outcome = requests_.outcome_of(operation);
  if (outcome) return std::nullopt;
  if (operation.is_overridden && outcome.error().code == ErrorCode::kAborted) return std::nullopt;
  return Error{outcome.error().code, fmt::format("the send of {} has failed: {}",
                                                 name_of(operation), outcome.error().message)};
}

void Client::note_failure_seen(const Operation& send) {
  if (!send.sends_file() || !slot_of(send).is_concluded() || requests_.outcome_of(send)) return;
  SendNotes& notes = notes_of(send);
  if (notes.owner.exchange(SendNotes::Owner::kApplication) == SendNotes::Owner::kApplication) {
    return;
  }
  const LeftSend left = left_send_of(send);
  if (notes.is_logged()) {
    send_log_.erase(link_.shared_abort_log(), {{notes.offset_in_log, left.transfer}});
  }
  if (notes.offset_in_log != SendNotes::kSettled) intents_.erase(left);
  notify_daemon({.transfer = left.transfer, .receiver = left.receiver});
}

void Client::forget_failure_of_file(const FileOrder& order) {
  const std::lock_guard lock(mutex_);
  std::vector<const Operation*> sends;
  for (uint32_t slot = 0; slot < arena_.table().file_slots_used; ++slot) {
    const Operation* const send = requests_.in_slot(slot);
    if (send == nullptr || !send->sends_file()) continue;
    const LeftSend left = left_send_of(*send);
    if (left.transfer != order.transfer || left.receiver != order.receiver) continue;
    if (!send->is_loss_reported) return;  // The record would be that of a send nobody has heard of.
    sends.push_back(send);
  }
  for (const Operation* send : sends) note_failure_seen(*send);
  if (sends.empty()) notify_daemon({.transfer = order.transfer, .receiver = order.receiver});
}

void Client::discard(Operation& operation) {
  std::unique_lock lock(mutex_);
  const std::optional<Error> failure = failure_of_send(operation);
  if (failure && !operation.is_loss_reported) discarded_failures_.push_back(*failure);
  lock.unlock();
  std::ignore = release(operation, Outcome::kDiscarded);
}

// The application is told again of those whose requests it still holds. Those that are only
// printed are printed once. The daemon keeps those, since nobody may read that, and likewise those
// that a process hears of as it ends.
std::vector<Error> Client::take_failures_of_sends(Outcome outcome) {
  std::vector<Error> failures = std::exchange(discarded_failures_, {});
  if (outcome == Outcome::kUnseen && !failures.empty()) fail_at_exit();
  for (Operation* each : requests_.with_slots()) {
    Operation& operation = *each;
    if (!slot_of(operation).is_concluded()) {
      if (!operation.is_left_to_daemon) continue;
      if (notes_of(operation).is_durable()) continue;
      if (!std::exchange(operation.is_risk_reported, true) || outcome == Outcome::kSeen) {
        failures.push_back(risk_to(operation));
      }
      continue;
    }
    const std::optional<Error> failure = failure_of_send(operation);
    if ((outcome == Outcome::kSeen && !is_exiting_) || !failure) note_failure_seen(operation);
    if (!failure || (operation.is_loss_reported && outcome == Outcome::kUnseen)) continue;
    failures.push_back(*failure);
    if (outcome == Outcome::kUnseen) fail_at_exit();
    operation.is_loss_reported = true;
  }
  return failures;
}

Status Client::check_delivery_of_files() {
  const std::lock_guard lock(mutex_);
  const std::vector<Error> failures = take_failures_of_sends(Outcome::kSeen);
  if (failures.empty()) return {};
  Error all = failures.front();
  for (const Error& failure : std::span(failures).subspan(1)) all.message += '\n' + failure.message;
  return all;
}

// Disconnecting returns nothing and destroys the requests, so there is no other way left to tell.
void Client::report_lost_sends() {
  for (const Error& failure : take_failures_of_sends(Outcome::kUnseen)) {
    std::fprintf(stderr, "weft: %s\n", failure.message.c_str());
  }
}

// A signal handler may have called exit() on a thread that has the lock.
void Client::report_lost_sends_at_exit() {
  std::unique_lock lock(mutex_, std::defer_lock);
  for (const Instant deadline = clock_now() + kLongestWaitAtExit; !lock.try_lock();) {
    if (clock_now() >= deadline) return;
    std::this_thread::sleep_for(kFlushGlance);
  }
  lock.unlock();
  await_delivery_of_files(clock_now() + kLongestWaitAtExit);
  lock.lock();
  if (!broken_) hand_over_files(/*may_detach=*/true);
  report_lost_sends();
  for (const Operation* send : unsettled_sends()) {
    if (send->is_left_to_daemon || slot_of(*send).is_concluded()) continue;
    std::fprintf(stderr, "weft: the send of %s may be lost: call weft_disconnect before exiting\n",
                 name_of(*send).c_str());
  }
}

}  // namespace weft::clients
