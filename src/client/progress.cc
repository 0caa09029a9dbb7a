// Which thread drives a client's calls: one that waits for them, or else the progress thread.

#include <fmt/core.h>

#include "client/client.h"
#include "client/undo.h"
#include "io/clock.h"
#include "io/thread.h"

namespace weft::clients {
namespace {

constexpr Duration kLongestSleep = 1h;
constexpr Duration kPauseWithoutMemory = 10ms;
constexpr Duration kBetweenLooksAtDevices = 100us;
constexpr size_t kMostStandIns = 64;

// In an exchange the doorbell rings for the receive's copy, its end and that of the send.
constexpr int kSpinsForMessage = 4;

// A small call, or anything for which a sleep would outlast the caller's patience.
bool ends_soon(const Operation& operation, Duration patience) {
  if (!operation.sequence) return patience <= Spinner::kLongestSpin;
  const BufferSizes& sizes = operation.call.sizes;
  return std::max(sizes.input_bytes, sizes.output_bytes) <= CallEngine::kLargestQuickCopy;
}

}  // namespace

Status Client::check_start(Membership& membership, const Call& call) {
  if (membership.failure) return *membership.failure;
  if (call.is_own) return {};
  Status readable = spoilt_.check(call.inputs, membership);
  if (readable) return {};
  // The other ranks make the call, which must not meet this rank's next.
  fail(membership,
       {ErrorCode::kAborted, fmt::format("rank {} on {} could not start a call: {}",
                                         membership.rank, name_, readable.error().message)});
  return readable;
}

Result<Operation*> Client::start(const std::shared_ptr<Membership>& membership, Call call) {
  const std::lock_guard lock(mutex_);
  if (is_exiting_ && !membership->failure) {
    return Error{ErrorCode::kInvalid, "the client has been closed"};
  }
  if (const Status allowed = check_start(*membership, call); !allowed) {
    if (!call.is_own) spoilt_.note_failure_known(*membership);
    return allowed.error();
  }
  watch_more_often(call.timeout.value_or(membership->timeout));
  note_in_searches(*membership, call);
  return calls_.start(membership, std::move(call), surroundings_.now());
}

void Client::hold_timeout(Operation& call, bool is_held) {
  const std::lock_guard lock(mutex_);
  calls_.hold_timeout(call, is_held, surroundings_.now());
}

bool Client::is_dormant(const Operation& call) {
  const std::lock_guard lock(mutex_);
  return calls_.is_dormant(call);
}

void Client::notify(Operation& call, std::function<void(const Status&)> tell) {
  const std::lock_guard lock(mutex_);
  if (notifier_ == nullptr) notifier_ = std::make_unique<Notifier>();
  auto note_and_tell = [this, group = call.membership, tell = std::move(tell)](const Status& end) {
    if (!end) spoilt_.note_failure_known(*group);
    tell(end);
  };
  calls_.notify(call, {std::move(note_and_tell)}, surroundings_.now());
  call.is_notified = true;
}

void Client::tell(std::list<Notification>& notifications) {
  notifier_->add(notifications);
}

void Client::abort_for(Operation& call, std::string_view what_failed, const Error& cause) {
  fail(*call.membership,
       {ErrorCode::kAborted, fmt::format("rank {} on {} could not {}: {}", call.membership->rank,
                                         name_, what_failed, cause.message)});
}

// Returns whether there was one to make.
bool Client::make_copy(Operation* only, std::unique_lock<std::mutex>& lock) {
  Operation* const call = calls_.take_copy(only);
  if (call == nullptr) return false;
  if (only == nullptr) provide_stand_in(*call);
  lock.unlock();
  Status status;
  try {
    status = calls_.copy(*call);
  } catch (const std::bad_alloc&) {
    status = Error{ErrorCode::kUnavailable, "out of memory"};
  }
  lock.lock();
  calls_.finish_copy(*call, status);
  return true;
}

// A rank that leaves may never wait for its requests. No daemon is needed for this.
void Client::release_buffers(const Membership& membership, std::unique_lock<std::mutex>& lock) {
  // A copy may fail the group, whose other calls must then be stopped.
  for (bool has_copied = true; has_copied;) {
    calls_.stop_calls(membership);
    has_copied = false;
    while (help_to_copy(&membership, lock)) has_copied = true;
  }
  calls_.deliver_to_ordinary_memory(membership);
}

// Once all ranks have left. Files are not touched, since they go on without us.
void Client::end_all_calls(std::unique_lock<std::mutex>& lock) {
  if (!calls_.has_calls()) return;
  calls_.take_back_all({ErrorCode::kAborted, "the client has disconnected"});
  repeat_announcements();
  while (help_to_copy(nullptr, lock)) {
  }
}

// Makes one copy, or waits a little for the thread that does. Returns false if none is due.
bool Client::help_to_copy(const Membership* only, std::unique_lock<std::mutex>& lock) {
  calls_.advance(surroundings_.now());
  Operation* const call = calls_.find_copy(only);
  if (call != nullptr && !make_copy(call, lock)) {
    lock.unlock();
    surroundings_.await_copy();
    lock.lock();
  }
  return call != nullptr;
}

bool Client::has_ended(const Operation& operation) const {
  return operation.sequence ? operation.stage == Operation::Stage::kEnded
                            : slot_of(operation).is_concluded();
}

bool Client::wait(Operation& operation, Instant deadline) {
  Doorbell& doorbell = arena_.table().doorbell;
  std::unique_lock lock(mutex_);
  if (operation.sends_file()) note_waiter(operation, deadline);
  calls_.add_waiter(operation);
  bool attends = false;
  const auto stop_attending = [&] {
    if (std::exchange(attends, false)) calls_.end_attending(surroundings_.now());
  };
  const Undo stop_waiting([&] {
    calls_.remove_waiter(operation, surroundings_.now());
    stop_attending();
  });
  const bool is_message = operation.sequence.value_or(0) >= kFirstSendSequence;
  const bool is_short = ends_soon(operation, deadline - surroundings_.now());
  int spins_left = !is_short ? 0 : is_message ? kSpinsForMessage : 1;
  while (true) {
    const uint32_t rings = doorbell.rings();
    const Instant now = surroundings_.now();
    calls_.advance(now);
    if (has_ended(operation)) return true;
    if (now >= deadline) return false;
    if (operation.copy.state == Operation::Copy::State::kLarge) stop_attending();
    if (make_copy(&operation, lock)) continue;
    if (is_message && is_short && !attends) attends = calls_.begin_attending();

    const bool is_submitted = operation.stage == Operation::Stage::kSubmitted;
    Doorbell::Events events = is_submitted ? Doorbell::conclusion_of(operation.slot) : 0;
    const bool awaits_daemon = is_submitted && !slot_of(operation).is_concluded();
    if (!awaits_daemon || operation.loan.is_sliced()) events |= Doorbell::kCallMoved;
    if (attends) events |= Doorbell::kAnyForAttendant;
    lock.unlock();
    if (surroundings_.yield) {
      surroundings_.yield();
    } else if (std::exchange(spins_left, std::max(spins_left - 1, 0)) == 0 ||
               !spinner_.spin(deadline, [&] { return doorbell.rings() != rings; })) {
      spins_left = 0;
      doorbell.listen(events);
      doorbell.sleep(rings, events, std::min(deadline - now, kLongestSleep));
    }
    lock.lock();
  }
}

bool Client::peek(Operation& operation) {
  const std::lock_guard lock(mutex_);
  if (operation.sends_file()) note_waiter(operation, surroundings_.now());
  if (operation.expects_caller) calls_.stop_expecting_caller(operation, surroundings_.now());
  calls_.advance(surroundings_.now());
  return has_ended(operation);
}

void Client::drive_calls() {
  std::unique_lock lock(mutex_);
  calls_.advance(surroundings_.now());
  make_copy(nullptr, lock);
}

Operation* Client::take_copy() {
  const std::lock_guard lock(mutex_);
  calls_.advance(surroundings_.now());
  return calls_.take_copy(nullptr);
}

void Client::finish_copy(Operation& call, const Status& status) {
  const std::lock_guard lock(mutex_);
  calls_.finish_copy(call, status);
}

void Client::run_progress() {
  Doorbell& doorbell = arena_.table().doorbell;
  std::unique_lock lock(mutex_);
  while (!is_closing_) {
    const uint32_t rings = doorbell.rings();
    bool has_memory = calls_.advance(surroundings_.now());
    try {
      if (make_copy(nullptr, lock)) continue;
    } catch (const std::bad_alloc&) {
      has_memory = false;
    }
    await_work(rings, has_memory, lock);
  }
}

void Client::await_work(uint32_t rings, bool has_memory, std::unique_lock<std::mutex>& lock) {
  Doorbell& doorbell = arena_.table().doorbell;
  const Duration longest = calls_.awaits_devices() ? kBetweenLooksAtDevices : kLongestSleep;
  lock.unlock();
  if (has_memory) {
    doorbell.listen(Doorbell::kCopyDue);
    doorbell.sleep(rings, Doorbell::kCopyDue | Doorbell::kAnyConclusion, longest);
  } else {
    std::this_thread::sleep_for(kPauseWithoutMemory);
  }
  lock.lock();
}

// An accessor may block until its input is ready, or until a peer goes on whose send waits for
// another copy of ours.
void Client::provide_stand_in(const Operation& copied) try {
  if (!copied.call.has_accessor() || is_closing_ || !progress_.joinable()) return;
  if (calls_.find_copy_for_stand_in() != nullptr) arena_.table().doorbell.ring(Doorbell::kCopyDue);
  if (busy_stand_ins_ < stand_ins_.size() || stand_ins_.size() == kMostStandIns) return;
  stand_ins_.reserve(kMostStandIns);
  stand_ins_.push_back(start_without_signals([this] { run_stand_in(); }));
} catch (const std::exception&) {
  return;  // The copies then take turns, and the next one tries again.
}

// It leaves all other copies to the progress thread, which makes them in order.
void Client::run_stand_in() {
  std::unique_lock duty(stand_in_duty_, std::defer_lock);
  while (true) {
    if (!duty) duty.lock();
    std::unique_lock lock(mutex_);
    if (is_closing_) return;
    const uint32_t rings = arena_.table().doorbell.rings();
    const bool has_memory = calls_.advance(surroundings_.now());
    Operation* const call = calls_.find_copy_for_stand_in();
    if (call == nullptr) {
      await_work(rings, has_memory, lock);
      continue;
    }
    duty.unlock();
    ++busy_stand_ins_;
    provide_stand_in(*call);
    try {
      make_copy(call, lock);
    } catch (const std::bad_alloc&) {
      await_work(rings, /*has_memory=*/false, lock);
      arena_.table().doorbell.ring(Doorbell::kCopyDue);
    }
    --busy_stand_ins_;
    calls_.advance(surroundings_.now());
  }
}

}  // namespace weft::clients
