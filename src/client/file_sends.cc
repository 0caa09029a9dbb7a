// A client's sends of files: ordering them, handing them over to the daemon, reporting failures.

#include <fmt/core.h>

#include <algorithm>
#include <cstdio>
#include <thread>

#include "client/client.h"
#include "client_protocol/abort_log.h"
#include "core/base/text.h"
#include "io/clock.h"

namespace weft::clients {
namespace {

constexpr Duration kFlushGlance = 5ms;
constexpr Duration kReadingGlance = 20ms;

// On a busy machine, merely starting to read can take longer than a very short timeout.
constexpr Duration kShortestHang = 1s;

// A longer gap between two glances means that this process was stopped, perhaps with its reader.
constexpr Duration kLongestGlance = 250ms;

std::string name_of(const Operation& send) {
  return as_one_line(send.message.bytes.substr(sizeof(FileOrder)));
}

// Whether `later` cancels `send`, or sends another file in its place.
bool overrides(const FileOrder& later, std::string_view later_name, const Operation& send) {
  std::string_view name = send.message.bytes;
  const std::optional<FileOrder> order = take<FileOrder>(name);
  if (!send.sends_file() || !order || order->receiver != later.receiver) return false;
  const bool is_same = order->transfer == later.transfer;
  return later.kind == MessageKind::kCancelFile ? is_same : !is_same && name == later_name;
}

// The daemon may be killed before it has journaled the send. The next one then reports it as lost.
void log_unless_settled(const Operation& send, SendNotes& notes, const Descriptor& log) {
  uint32_t known = notes.offset_in_log;
  if (known != 0) return;
  std::string_view name = send.message.bytes;
  const FileOrder order = *take<FileOrder>(name);
  const uint32_t offset = append_left_send(
      log, {order.transfer, static_cast<HostId>(order.receiver), std::string(name)});
  if (!notes.offset_in_log.compare_exchange_strong(known, offset)) erase_left_send(log, offset);
}

bool is_left_unjournaled(const Operation& send, const SendNotes& notes) {
  return send.is_left_to_daemon && notes.offset_in_log != SendNotes::kSettled;
}

// A power cut would leave no trace of such a send, so its application must hear of it beforehand.
Error risk_to(const Operation& send) {
  return {
      ErrorCode::kUnavailable,
      fmt::format("the send of {} is not recorded, since the daemon is frozen. It goes on if that "
                  "wakes, but is lost if the host goes down first; ask later whether it was saved",
                  name_of(send))};
}

}  // namespace

// No stamp shows every change of a file, so its digest is taken before the application goes on.
Result<Operation*> Client::send_file(const FileOrder& order, const std::string& path,
                                     std::string_view name, const std::function<bool()>& go_on) {
  SourceReader reader(path);
  std::unique_lock lock(mutex_);
  const auto place = send_calls_.insert(send_calls_.end(), {order, name, &reader});
  lock.unlock();
  const auto leave = [&](SendCall*) {
    const std::lock_guard relock(mutex_);
    send_calls_.erase(place);
  };
  const std::unique_ptr<SendCall, decltype(leave)> send(&*place, leave);

  const Duration timeout = std::max<Duration>(order.timeout_ms * 1ms, kShortestHang);
  Duration stalled{};
  uint64_t last_steps = 0;
  Instant last_glance = clock_now();
  while (const std::optional<uint64_t> steps = await_reading(*send)) {
    const Instant now = clock_now();
    stalled += std::min(now - std::exchange(last_glance, now), kLongestGlance);
    if (std::exchange(last_steps, *steps) != *steps) stalled = {};
    if (stalled >= timeout) {
      return Error{ErrorCode::kTimedOut,
                   fmt::format("{} cannot send {}: the disk that holds {} does not respond", name_,
                               path, reader.wait({}) ? "an earlier file for that name" : "it")};
    }
    const bool is_wanted = go_on();
    if (send->ordered) return *send->ordered;
    if (!is_wanted) return Error{ErrorCode::kAborted, "the application gave up sending " + path};
  }
  order_once_read(*send);
  return *send->ordered;
}

void Client::order_once_read(SendCall& send) {
  Result<Source> source = send.reader->take();
  const Result<Operation*> ordered =
      source ? order_file(send.order, send.name, std::move(*source)) : source.error();
  const std::lock_guard lock(mutex_);
  send.ordered = ordered;
}

// Sends to one name take effect in the order of their calls, so one also waits for the readers of
// earlier calls. If it must wait on after a moment, returns a number that changes with progress.
std::optional<uint64_t> Client::await_reading(const SendCall& send) {
  if (!send.reader->wait(kReadingGlance)) return send.reader->steps();
  std::unique_lock lock(mutex_);
  const auto first = std::ranges::find_if(send_calls_, [&](const SendCall& each) {
    return !each.ordered && each.order.receiver == send.order.receiver && each.name == send.name;
  });
  if (first->reader == send.reader) return std::nullopt;
  // That another has become the first is progress too.
  const uint64_t steps = first->reader->steps() + reinterpret_cast<uintptr_t>(first->reader);
  // Its go_on() has made this call, as a Python signal handler does, so it cannot go on by itself.
  const bool is_interrupted = first->caller == send.caller;
  lock.unlock();
  if (!is_interrupted) {
    std::this_thread::sleep_for(kFlushGlance);
  } else if (first->reader->wait(kReadingGlance)) {
    order_once_read(*first);
  }
  return steps;
}

Result<Operation*> Client::order_file(FileOrder order, std::string_view name, Source source) {
  const std::lock_guard lock(mutex_);
  const Result<Operation*> taken =
      take_slot(Requests::Kind::kFile, std::chrono::milliseconds(order.timeout_ms));
  if (!taken) return taken;
  order.slot = (*taken)->slot;
  slot_of(**taken).set_source(source.stamp);
  if (const auto found = keys_of_hosts_found_.find(order.receiver);
      found != keys_of_hosts_found_.end()) {
    slot_of(**taken).set_receiver_key(found->second);
  }
  for (Operation* each : requests_.with_slots()) {
    each->is_overridden |= overrides(order, name, *each);
  }
  if (source.file != nullptr) {
    slot_of(**taken).found = kPlaceWanted;
    arena_.table().sends[order.slot].offset_in_log = 0;
    arena_.table().sends[order.slot].ordered_at = (*taken)->started;
    if (!std::exchange(awaits_places_, true)) wake_watchdog();
  }
  launch(**taken, {encode(order, name), std::move(source.file)});
  return taken;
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
  SendNotes& notes = arena_.table().sends[operation.slot];
  log_unless_settled(operation, notes, link_.abort_log());
  // The log is not synced, so only the daemon's journal outlasts a power cut.
  return place == kPlaceTaken && notes.offset_in_log != SendNotes::kSettled && !may_detach &&
         !operation.is_left_to_daemon;
}

// Gives again the orders for which the daemon now has places.
void Client::claim_places() {
  awaits_places_ = false;
  for (const Operation* operation : requests_.unfinished()) {
    if (!operation->sends_file()) continue;
    std::atomic<int32_t>& place = slot_of(*operation).found;
    awaits_places_ |= place != kPlaceTaken;
    if (place != kPlaceOffered || !link_.is_up()) continue;
    place = kPlaceClaimed;
    link_.send(operation->message);
  }
}

// Returns whether no send needs this client any more.
bool Client::hand_over_files() {
  const bool may_detach = is_about_to_give_up(clock_now());
  const std::set<const Descriptor*> unsent = link_.attachments_in_backlog();
  bool is_done = true;
  for (Operation* operation : requests_.unfinished()) {
    if (!operation->sends_file()) continue;
    const bool is_needed = unsent.contains(operation->message.attachment.get()) ||
                           needs_this_client(*operation, may_detach);
    operation->is_left_to_daemon = !is_needed;
    is_done &= !is_needed;
  }
  return is_done;
}

// If the daemon stays down or frozen, the watchdog ends each send at its timeout.
bool Client::await_delivery_of_files(Instant deadline) {
  std::unique_lock lock(mutex_);
  while (!broken_ && !hand_over_files()) {
    if (clock_now() >= deadline) return false;
    lock.unlock();
    std::this_thread::sleep_for(kFlushGlance);
    lock.lock();
  }
  return true;
}

std::optional<Error> Client::failure_of_send(const Operation& operation) const {
  if (!operation.sends_file() || !slot_of(operation).is_concluded()) return std::nullopt;
  const Status outcome = requests_.outcome_of(operation);
  if (outcome) return std::nullopt;
  if (operation.is_overridden && outcome.error().code == ErrorCode::kAborted) return std::nullopt;
  return Error{outcome.error().code, fmt::format("the send of {} has failed: {}",
                                                 name_of(operation), outcome.error().message)};
}

// Unless the daemon has failed this send, the mark is that of an earlier one in its slot.
void Client::note_failure_seen(const Operation& send) {
  const Slot& slot = slot_of(send);
  if (!send.sends_file() || !slot.is_concluded() || send.taken_back || slot.outcome()) return;
  arena_.table().sends[send.slot].has_unseen_failure = 0;
}

void Client::discard(Operation& operation) {
  std::unique_lock lock(mutex_);
  const std::optional<Error> failure = failure_of_send(operation);
  if (failure && !operation.is_loss_reported) discarded_failures_.push_back(*failure);
  lock.unlock();
  std::ignore = release(operation, Outcome::kUnseen);
}

// The application is told again of those whose requests it still holds. Those that are only
// printed are printed once, and the daemon still records them, since nobody may read that.
std::vector<Error> Client::take_failures_of_sends(Outcome outcome) {
  std::vector<Error> failures = std::exchange(discarded_failures_, {});
  for (Operation* each : requests_.with_slots()) {
    Operation& operation = *each;
    if (!slot_of(operation).is_concluded()) {
      if (!is_left_unjournaled(operation, arena_.table().sends[operation.slot])) continue;
      if (!std::exchange(operation.is_risk_reported, true) || outcome == Outcome::kSeen) {
        failures.push_back(risk_to(operation));
      }
      continue;
    }
    const std::optional<Error> failure = failure_of_send(operation);
    if (outcome == Outcome::kSeen || !failure) note_failure_seen(operation);
    if (!failure || (operation.is_loss_reported && outcome == Outcome::kUnseen)) continue;
    failures.push_back(*failure);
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

// The wait is bounded, since a signal handler may have called exit() on a thread that has the lock.
void Client::report_lost_sends_at_exit() {
  std::unique_lock lock(mutex_, std::defer_lock);
  for (const Instant deadline = clock_now() + kShortestHang; !lock.try_lock();) {
    if (clock_now() >= deadline) return;
    std::this_thread::sleep_for(kFlushGlance);
  }
  report_lost_sends();
  const std::set<const Descriptor*> unsent = link_.attachments_in_backlog();
  for (const Operation* operation : requests_.unfinished()) {
    if (!operation->sends_file()) continue;
    const int32_t place = slot_of(*operation).found;
    const bool is_given = link_.is_up() && !link_.is_hung_up() && place != kPlaceAwaited &&
                          place != kPlaceOffered &&
                          !unsent.contains(operation->message.attachment.get());
    if (is_given || operation->is_left_to_daemon) continue;
    std::fprintf(stderr, "weft: the send of %s may be lost: call weft_disconnect before exiting\n",
                 name_of(*operation).c_str());
  }
}

}  // namespace weft::clients
