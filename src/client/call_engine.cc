#include "client/call_engine.h"

#include <algorithm>
#include <bit>

#include "client/undo.h"
#include "core/collective/opening.h"

namespace weft::clients {
namespace {

using enum Operation::Stage;
using enum Operation::Copy::Kind;
using enum Operation::Copy::State;

bool is_collective(const Operation& call) {
  return call.call.collective.kind != CollectiveKind::kSend;
}

// An accessor may wait for a device.
uint64_t largest_quick_copy(const Call& call) {
  return call.has_accessor() ? 0 : CallEngine::kLargestQuickCopy;
}

bool is_quick(const Operation& call, Operation::Copy::Kind copy) {
  if (copy == kInput && call.loan.pins_for_device()) return false;
  if (copy != kInput && copy != kOutput) return false;
  const uint64_t bytes = copy == kInput ? call.loan.bytes_to_stage() : call.loan.bytes_to_deliver();
  return bytes <= largest_quick_copy(call.call);
}

}  // namespace

Result<Operation*> CallEngine::start(const std::shared_ptr<Membership>& membership, Call call,
                                     Instant now) {
  // A rank's sends to itself and its receives from itself are counted apart.
  const Sequence queue = sequence_of(call.collective, call.receives);
  const uint64_t started = membership->operations_started.of(queue);
  const Duration timeout = call.timeout.value_or(membership->timeout);
  Operation& operation = requests_.make(timeout, membership);
  Operation* roll_call = nullptr;
  Undo withdraw([&] {
    discard(operation);
    if (roll_call != nullptr) discard(*roll_call);
  });
  operation.call = std::move(call);
  if (timeout < kShortestTimeoutToHold) operation.call.is_posted = false;
  if (const Status usable = check_early(operation); !usable) return usable.error();

  uint64_t number = started;
  if (needs_roll_call(operation.call.collective, membership->roster, number)) {
    roll_call = &requests_.make(timeout, membership);
    roll_call->answer =
        answer_to_roll_call(membership->roster, membership->rank, membership->incarnation);
    roll_call->call = make_roll_call(*membership, roll_call->answer);
    if (const Status usable = check_early(*roll_call); !usable) return usable.error();
    enqueue(*roll_call, number++);
  }
  enqueue(operation, number++);
  if (operation.room != Operation::Room::kLent) pass_on_timeouts(operation, now);
  membership->operations_started.set(queue, number);
  withdraw.cancel();
  // Its readers wait for it, and if it fails it spoils them anew.
  if (!operation.call.is_own) spoilt_.forget(operation.call.outputs);
  operation.expects_caller = operation.call.is_awaited;
  if (operation.expects_caller) ++operation.waiters;
  advance(now);
  return &operation;
}

// What is found wrong now harms no group.
Status CallEngine::check_early(Operation& call) {
  if (Status pinned = call.loan.pin(arena_, call.call); !pinned) return pinned;
  if (queues_.would_begin(call) && call.call.is_ready()) {
    Status lent = lend(call);
    if (lent ? is_quick(call, kInput) : queues_.under_way() == 0) return lent;
  }
  return call.loan.probe_input();
}

void CallEngine::enqueue(Operation& call, uint64_t number) {
  call.number = number;
  call.sequence = sequence_of(call.call.collective, number);
  call.weight = call.membership->weight;
  call.unreachable_timeout = call.membership->unreachable_timeout;
  queues_.add(call);
  call.is_held = call.call.is_posted;
  if (call.is_held) queues_.set_held(call, true);
}

void CallEngine::discard(Operation& call) {
  queues_.remove(call);
  requests_.release(call);
}

// Makes the copy too, if that is quick.
Status CallEngine::lend(Operation& call) {
  using Room = Operation::Room;
  if (call.room == Room::kLent) return {};
  const auto keep_only_pins = [&] {
    std::exchange(call.loan, {}).return_to(arena_);
    std::ignore = call.loan.pin(arena_, call.call);
    call.room = Room::kUnsought;
  };
  if (call.room == Room::kRefused) keep_only_pins();  // An exception has cut the last try short.
  call.room = Room::kRefused;
  Status status = call.loan.arrange(arena_, call.call, *call.membership, fabric_,
                                    queues_.must_defer_output(call));
  if (status && is_quick(call, kInput)) status = call.loan.stage_input();
  if (status) {
    call.room = Room::kLent;
  } else {
    keep_only_pins();
  }
  return status;
}

bool CallEngine::advance(Instant now) {
  Doorbell& doorbell = arena_.table().doorbell;
  const bool awaited_devices = awaits_devices();
  queues_.retry_devices();
  try {
    while (true) {
      if (Operation* const copied = next_quick_copy()) {
        finish_copy(*copied, copied->stage == kStaging ? Status() : copy(*copied));
      } else if (Operation* const next = queues_.next()) {
        begin(*next, now);
      } else {
        pass_on_news(/*is_due=*/false, now);
        // Before looking, so that whatever is concluded afterwards rings.
        if (needs_attention() && !has_attendant_) doorbell.listen(Doorbell::kAnyConclusion);
        if (collect()) continue;
        if (awaits_devices() && !awaited_devices) doorbell.ring(Doorbell::kCopyDue);
        return true;
      }
    }
  } catch (const std::bad_alloc&) {
    doorbell.ring(Doorbell::kCopyDue);
    return false;
  }
}

void CallEngine::begin(Operation& call, Instant now) {
  if (call.copy.state == kTaken) return queues_.put_off(call);
  if (const std::optional<Error>& failure = call.membership->failure;
      failure && call.stage != kArrived) {
    return is_behind_a_collective(call) ? queues_.put_off(call) : end(call, *failure);
  }
  copies_.reserve(std::bit_ceil(copies_.size() + 1));
  if (call.stage == kArrived) {
    queues_.begin(call);
    queues_.note_submitted(call);
    return deliver_and_end(call);
  }
  if (!call.call.is_ready()) return queues_.await_device(call);
  Status status = lend(call);
  call.needs_room_by = status ? kNever : now + call.timeout;
  if (status) status = requests_.take_slot(call, Requests::Kind::kCall, now);
  if (!status) {
    const bool may_pass = status.error().code == ErrorCode::kUnavailable && queues_.under_way() > 0;
    if (may_pass && !call.is_last_try) return queues_.put_off(call);
  }
  queues_.begin(call);
  await_copy(call, kInput);
  if (!status) return finish_copy(call, status);
  const uint64_t bytes = std::max(call.call.sizes.input_bytes, call.call.sizes.output_bytes);
  if (bytes > largest_quick_copy(call.call) || call.holds_up_sender()) watch(call);
}

void CallEngine::await_copy(Operation& call, Operation::Copy::Kind kind) {
  copies_.push_back(&call);
  if (kind == kInput) call.stage = kStaging;
  call.copy = {kind, is_quick(call, kind) ? kQuick : kLarge};
  if (call.copy.state == kLarge) nudge(call);
}

void CallEngine::deliver_and_end(Operation& call) {
  await_copy(call, kOutput);
  call.stage = kDelivering;
}

void CallEngine::drop_copy(Operation& call) {
  if (std::exchange(call.copy.state, kNone) == kNone) return;
  std::erase(copies_, &call);
  wake_those_behind(call);
}

void CallEngine::add_waiter(Operation& call) {
  if (std::exchange(call.expects_caller, false)) return;
  if (call.waiters++ == 0 && call.is_watched) --unattended_;
}

void CallEngine::remove_waiter(Operation& call, Instant now) {
  if (--call.waiters == 0 && call.is_watched) {
    ++unattended_;
    advance(now);
  }
  nudge(call);
}

void CallEngine::stop_expecting_caller(Operation& call, Instant now) {
  if (std::exchange(call.expects_caller, false)) remove_waiter(call, now);
}

bool CallEngine::begin_attending() {
  if (has_attendant_ || !needs_attention()) return false;
  arena_.table().doorbell.stop_listening(Doorbell::kAnyConclusion);
  return has_attendant_ = true;
}

void CallEngine::end_attending(Instant now) {
  has_attendant_ = false;
  arena_.table().doorbell.stop_listening(Doorbell::kAnyForAttendant);
  if (needs_attention()) advance(now);
}

// Tells whoever is to see to the call's next step.
void CallEngine::nudge(const Operation& call) const {
  if (call.waiters > 0) {
    arena_.table().doorbell.ring(Doorbell::kCallMoved);
  } else if (call.copy.state == kLarge) {
    arena_.table().doorbell.ring(Doorbell::kCopyDue);
  }
}

void CallEngine::release_input_if_copied(Operation& call) {
  if (call.loan.has_copied_input() && !std::exchange(call.is_input_released, true)) {
    queues_.release_input(call);
    wake_those_behind(call);
  }
}

// It ends only when the daemon has let go of it, and in its turn. A receive that has arrived must
// not wait for that, since its rank may be leaving.
void CallEngine::release_buffers_of_failed(Operation& call) {
  if (!call.loan.shares_input()) queues_.release_input(call);
  if (!call.loan.shares_output()) queues_.release_output(call);
  wake_those_behind(call);
}

// For a submitted call whose slot has news, or that has just been copied for.
void CallEngine::review(Operation& call) {
  if (call.copy.state == kTaken || call.overtaking != nullptr) return;
  drop_copy(call);
  release_input_if_copied(call);
  if (!call.outcome) {
    if (call.loan.must_restore_input()) return await_copy(call, kRestoration);
    release_buffers_of_failed(call);
  }
  if (call.is_abandoned) {
    requests_.keep_for_daemon(call);
    call.stage = kFailed;
    return end(call, call.outcome);
  }
  if (requests_.slot_of(call).is_concluded()) return conclude(call);
  if (!call.outcome) return;
  if (call.awaited_place != 0) follow_user_of_output(call);
  if (requests_.slot_of(call).is_output_copy_due()) return take_message(call);
  if (call.loan.has_slices_due()) await_copy(call, kSlices);
}

// If this throws, the copy is still listed, and is made again.
void CallEngine::finish_copy(Operation& call, const Status& status) {
  if (call.copy.state == kTaken) call.copy.state = kLarge;
  end_overtaking(call, status.ok());
  if (!status) {
    driver_.abort_for(call, call.stage == kStaging ? "start a call" : "take a result",
                      status.error());
  }
  if (call.outcome || (!status && call.copy.kind == kRestoration)) call.outcome = status;
  if (call.stage == kSubmitted) {
    const bool has_written = call.copy.kind == kOutput || call.copy.kind == kOvertaking;
    if (call.outcome && has_written) release_sender(call, kOutputCopyMade);
    review(call);
  } else if (!status || call.stage == kDelivering) {
    end(call, call.outcome);
  } else if (const std::optional<Error>& failure = call.membership->failure) {
    end(call, *failure);
  } else {
    submit(call);
  }
}

void CallEngine::submit(Operation& call) {
  const Membership& membership = *call.membership;
  Submit message = call.loan.submission_of(call.call);
  message.slot = call.slot;
  message.member = membership.number;
  message.number = call.number;
  message.timeout_ms = to_milliseconds(call.timeout);
  message.peers = membership.peers;
  message.incarnation = membership.incarnation;
  message.weight = call.weight;
  pass_on_timeouts(call, call.started);
  pass_on_end_of_wait_for_room(call);
  if (call.holds_up_sender()) {
    requests_.slot_of(call).found = kOutputCopyNeeded;
    follow_user_of_output(call);
  }
  call.loan.report_copies_to(
      {&call.copy_steps, call.holds_up_sender() ? &requests_.slot_of(call) : nullptr});
  driver_.launch(call,
                 {encode(message, encode(Finish::kOnceAllAgreeThroughRoot, call.call.type_name))});
  drop_copy(call);
  queues_.note_submitted(call);
  release_input_if_copied(call);
  call.loan.has_slices_due() ? await_copy(call, kSlices) : nudge(call);
}

// Returns whether any slot had been announced.
bool CallEngine::collect() {
  bool has_found = false;
  arena_.table().take_announced(requests_.end_of_slots(), [&](uint32_t slot) {
    has_found = true;
    Operation* const call = requests_.in_slot(slot);
    if (call == nullptr || !call->sequence || call->stage != kSubmitted) return;
    review(*call);
  });
  return has_found;
}

void CallEngine::conclude(Operation& call) {
  requests_.settle(call);
  call.loan.report_copies_to({&call.copy_steps});
  call.seconds_waited_for_peers = requests_.slot_of(call).seconds_waited_for_peers();
  Status outcome = requests_.outcome_of(call);
  // A send that was stopped too late has arrived, and has no output that it could lack.
  const bool has_sent = outcome && !is_collective(call) && !call.call.receives;
  if (!call.outcome && !has_sent) outcome = call.outcome;
  // Collectives end in order: once ranks have disagreed, a later success may pair the wrong calls.
  if (outcome && is_collective(call)) {
    if (is_behind_a_collective(call)) return watch_those_before(call);
    if (call.number > call.membership->first_failed_collective) outcome = *call.membership->failure;
  }
  if (outcome) {
    if (requests_.slot_of(call).is_output_copied() && !call.loan.is_output_split()) {
      return end(call, {});
    }
    if (!queues_.wait_to_deliver(call)) return deliver_and_end(call);
    call.stage = kArrived;
    return requests_.free_only_slot(call);  // The calls that it waits for may need one.
  }
  const std::shared_ptr<Membership> membership = call.membership;
  if (call.loan.must_restore_input()) {
    call.outcome = std::move(outcome);
    await_copy(call, kRestoration);
  } else {
    end(call, std::move(outcome));
  }
  drop_waiting(*membership);
}

void CallEngine::drop_waiting(const Membership& membership) {
  if (queues_.has_dropped(membership)) return;
  const std::vector<Operation*> waiting = queues_.waiting_in(membership);
  const auto is_overtaken = [](const Operation* each) { return each->copy.state == kTaken; };
  if (std::ranges::any_of(waiting, is_overtaken)) return;  // Until that is over.
  for (Operation* call : waiting) {
    is_behind_a_collective(*call) ? release_buffers_of_failed(*call)
                                  : end(*call, *membership.failure);
  }
  queues_.note_dropped(membership);
}

// Even failures keep their order: whoever has waited for the last may free the buffers of all.
bool CallEngine::is_behind_a_collective(const Operation& call) const {
  const auto queue = queues_.under_way_with(call);
  return is_collective(call) && !queue.empty() && queue.front() != &call;
}

// Every call ends here.
void CallEngine::end(Operation& call, Status outcome) {
  WEFT_CHECK(call.copy.state != kTaken && call.stage != kEnded);
  WEFT_CHECK(call.stage != kSubmitted || requests_.slot_of(call).is_concluded());
  Operation* next = nullptr;
  if (is_collective(call)) {
    uint64_t& first_failed = call.membership->first_failed_collective;
    if (!outcome) first_failed = std::min(first_failed, call.number);
    if (is_behind_a_collective(call)) {
      call.outcome = std::move(outcome);
      call.stage = kFailed;
      drop_copy(call);
      release_buffers_of_failed(call);
      return watch_those_before(call);
    }
    if (const auto queue = queues_.under_way_with(call); queue.size() > 1) next = queue[1];
  }
  publish(call, std::move(outcome));
  requests_.free_slot(call);
  // No application waits for it. One that has failed has failed its group.
  if (call.call.collective.kind == CollectiveKind::kRollCall) requests_.release(call);
  if (next == nullptr) return;
  if (next->stage == kFailed) return end(*next, std::move(next->outcome));
  if (next->stage == kSubmitted && requests_.slot_of(*next).is_concluded()) {
    arena_.table().announce(next->slot);
  }
}

void CallEngine::publish(Operation& call, Status outcome) {
  // A rank that leaves has no use for what it has merely posted, and may use the buffer elsewhere.
  const bool is_discarded = call.call.is_posted && call.membership->fails_alone &&
                            (call.slot == kNoSlot || !requests_.slot_of(call).has_run());
  for (Notification& each : call.notifications) each.outcome = outcome;
  call.outcome = std::move(outcome);
  call.stage = kEnded;
  if (!call.outcome && !call.call.is_own && !is_discarded) {
    call.spoilt = spoilt_.add(call.membership, call.call.outputs, call.outcome.error());
  }
  drop_copy(call);
  wake_those_behind(call);
  queues_.remove(call);
  if (std::exchange(call.is_watched, false) && call.waiters == 0) --unattended_;
  if (!call.notifications.empty()) driver_.tell(call.notifications);
  nudge(call);
}

void CallEngine::watch(Operation& call) {
  if (!std::exchange(call.is_watched, true) && call.waiters == 0) ++unattended_;
}

// Whoever waits for this one hears nothing of their slots.
void CallEngine::watch_those_before(const Operation& collective) {
  for (Operation* each : queues_.under_way_with(collective)) {
    if (each == &collective) break;
    watch(*each);
  }
}

void CallEngine::notify(Operation& call, Notification notification, Instant now) {
  notification.outcome = call.outcome;
  call.notifications.push_back(std::move(notification));
  if (call.stage == kEnded) return driver_.tell(call.notifications);
  watch(call);
  stop_expecting_caller(call, now);
  advance(now);
}

std::vector<Operation*> CallEngine::unfinished_in(const Membership& membership) const {
  if (membership.requests == 0) return {};
  const auto is_unfinished = [&](const Operation* each) {
    return each->membership.get() == &membership && each->sequence &&
           !requests_.slot_of(*each).is_concluded();
  };
  std::vector<Operation*> calls = queues_.waiting_in(membership);
  std::ranges::copy_if(requests_.with_slots(), std::back_inserter(calls), is_unfinished);
  return calls;
}

void CallEngine::stop_calls(const Membership& membership) {
  for (Operation* call : queues_.under_way_in(membership)) {
    if (call->stage == kSubmitted) review(*call);
    if (call->stage != kSubmitted || !membership.failure || !call->outcome) continue;
    // The sender hears what the slot decides, so a receive that the daemon has won is delivered.
    Slot& slot = requests_.slot_of(*call);
    // The library has claimed this one, and the daemon has yet to let go of its slot.
    if (slot.is_claimed() && (slot.is_output_copy_due() || slot.is_output_copied())) continue;
    if (!call->call.receives || slot.withdraw(membership.failure->message)) {
      call->outcome = *membership.failure;
    }
    review(*call);
  }
  if (membership.failure) drop_waiting(membership);
}

// Those that are left wait for calls whose shared memory the daemon has.
void CallEngine::deliver_to_ordinary_memory(const Membership& membership) {
  for (Operation* call : queues_.arrived_in(membership)) {
    Status delivered = call->loan.deliver_outside(arena_);
    if (!delivered) end(*call, std::move(delivered));
  }
}

// The outcomes are decided first. Whatever the daemon has won was then complete while the memory
// was still shared, and it can win nothing afterwards.
void CallEngine::take_back_all(const Error& error) {
  Arena::InUse in_use;
  for (Operation* call : requests_.unfinished()) {
    if (call->sequence && requests_.take_back(*call, error)) call->loan.add_buffers_to(in_use);
  }
  arena_.withdraw(in_use);
}

bool CallEngine::abandon_calls(const Membership& membership, const Error& error) {
  std::vector<Operation*> calls = requests_.unfinished();
  std::erase_if(calls,
                [&](const Operation* each) { return each->membership.get() != &membership; });
  Arena::InUse in_use;
  for (const Operation* call : calls) {
    if (!call->sequence) return false;
    arena_.table().announce(call->slot);
    if (!requests_.slot_of(*call).withdraw(error.message)) return false;
    call->loan.add_buffers_to(in_use);
  }
  if (!arena_.withdraw_buffers(in_use)) return false;
  for (Operation* const call : calls) {
    call->is_abandoned = true;
    if (call->outcome) call->outcome = error;
  }
  return true;
}

}  // namespace weft::clients
