// Ordering a client's sends of files. What follows is in send_handover.cc.

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <thread>

#include "client/client.h"
#include "core/files/turn_deadline.h"
#include "io/clock.h"

namespace weft::clients {
namespace {

constexpr Duration kQueueGlance = 5ms;

// On a busy machine, merely starting to read can take longer than a very short timeout.
constexpr Duration kShortestHang = 1s;

// A longer gap between two glances means that this process was stopped, perhaps with its reader.
constexpr Duration kLongestGlance = 250ms;

Duration patience_of(const FileOrder& order) {
  return std::max<Duration>(order.timeout_ms * 1ms, kShortestHang);
}

// Whether `later` cancels `send`, or sends another file in its place.
bool overrides(const FileOrder& later, std::string_view later_name, const Operation& send) {
  std::string_view name = send.message.bytes;
  const std::optional<FileOrder> order = take<FileOrder>(name);
  if (!send.sends_file() || !order || order->receiver != later.receiver) return false;
  const bool is_same = order->transfer == later.transfer;
  return later.kind == MessageKind::kCancelFile ? is_same : !is_same && name == later_name;
}

}  // namespace

// No stamp shows every change of a file, so its digest is taken before the application goes on.
Result<Operation*> Client::send_file(const FileOrder& order, const std::string& path,
                                     std::string_view name, const std::function<bool()>& go_on) {
  const Duration timeout = patience_of(order);
  const TurnDeadline turn_deadline(clock_now() + time_suspended() + timeout, timeout,
                                   time_suspended);
  SourceReader reader(path);
  std::unique_lock lock(mutex_);
  const auto place = send_calls_.insert(send_calls_.end(), {order, name, &reader, turn_deadline});
  lock.unlock();
  const auto leave = [&](SendCall*) {
    const std::lock_guard relock(mutex_);
    send_calls_.erase(place);
  };
  const std::unique_ptr<SendCall, decltype(leave)> send(&*place, leave);

  Duration stalled{};
  uint64_t last_steps = 0;
  Instant last_glance = clock_now();
  while (const std::optional<uint64_t> steps = await_reading(*send)) {
    const Instant now = clock_now();
    stalled += std::min(now - std::exchange(last_glance, now), kLongestGlance);
    if (std::exchange(last_steps, *steps) != *steps) {
      stalled = {};
      send->turn_deadline.note_progress(now);
    }
    if (stalled >= timeout) {
      return Error{ErrorCode::kTimedOut,
                   fmt::format("{} cannot send {}: the disk that holds {} does not respond", name_,
                               path, reader.wait({}) ? "an earlier file for that name" : "it")};
    }
    const bool is_wanted = go_on();
    if (send->ordered) break;
    if (!is_wanted) return Error{ErrorCode::kAborted, "the application gave up sending " + path};
  }
  if (!send->ordered) order_once_read(*send);
  if (*send->ordered && !send->has_intent) {
    if (Status journaled = await_journal(***send->ordered, go_on); !journaled) {
      return journaled.error();
    }
  }
  return *send->ordered;
}

// A daemon of an earlier release sets nothing, and would never remove an intent.
void Client::note_folder_of_intents() {
  const uint64_t user = arena_.table().intents_user.exchange(0);
  for (IntentWriter* const writer : {&intents_, &outcome_writer_}) {
    writer->keep_beside(link_.folder(), user == 0 ? std::nullopt : std::optional<UserId>(user - 1));
  }
}

// If the daemon or its disk is stuck, later calls do not wait again.
void Client::await_folder_of_intents(Duration at_most) {
  std::atomic<uint32_t>& is_making = arena_.table().is_making_folder;
  const Instant deadline = clock_now() + std::min(at_most, IntentWriter::kLongestWrite);
  while (is_making != 0 && clock_now() < deadline) std::this_thread::sleep_for(kQueueGlance);
  is_making = 0;
}

// A slow disk may take half of the send's timeout, which leaves the send time to get its turn.
LeftSend Client::write_intent(SendCall& send) {
  LeftSend left = left_send_of(send.order, send.name);
  std::unique_lock lock(mutex_);
  if (keys_of_hosts_found_.contains(left.receiver)) {
    left.receiver_key = keys_of_hosts_found_.at(left.receiver);
  }
  lock.unlock();
  const Duration patience = patience_of(send.order) / 2;
  const Instant deadline = clock_now() + patience;
  await_folder_of_intents(patience / 2);
  send.has_intent = intents_.write(left, std::max(deadline - clock_now(), patience / 2));
  return left;
}

void Client::order_once_read(SendCall& send) {
  Result<Source> source = send.reader->take();
  send.turn_deadline.note_progress(clock_now());
  const LeftSend left = source ? write_intent(send) : LeftSend();
  const bool is_late = send.turn_deadline.has_passed(clock_now());
  const Result<Operation*> ordered =
      source ? order_file(send.order, send.name, std::move(*source), is_late, left.intent)
             : source.error();
  if (!ordered) intents_.erase(left);
  const std::lock_guard lock(mutex_);
  send.ordered = ordered;
  if (ordered) greet_new_daemon();
}

// One that has started since the watchdog last looked may have read the intents already. Should
// this process end now, it finds the send in the memory that comes with the hello.
void Client::greet_new_daemon() {
  if (broken_ || (link_.is_open() && !link_.is_hung_up())) return;
  while (!broken_ && link_.is_hung_up()) tend_link(clock_now());
  if (!broken_ && !link_.is_open()) tend_link(clock_now());
  wake_watchdog();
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
    std::this_thread::sleep_for(kQueueGlance);
  } else if (first->reader->wait(kReadingGlance)) {
    order_once_read(*first);
  }
  return steps;
}

Result<Operation*> Client::order_file(FileOrder order, std::string_view name, Source source,
                                      bool is_late, uint64_t intent) {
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
  Operation& operation = **taken;
  operation.intent = intent;
  notes_of(operation).clear();
  notes_of(operation).ordered_at = operation.started;
  notes_of(operation).turn_deadline =
      operation.started + (is_late ? Duration() : time_suspended() + operation.timeout);
  operation.message = {encode(order, name), std::move(source.file)};
  take_charge_of(std::array{&operation});
  launch(operation, operation.message);
  if (!link_.is_up()) log_sends(kNever);
  return taken;
}

}  // namespace weft::clients
