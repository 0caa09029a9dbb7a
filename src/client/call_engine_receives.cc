// A send must not succeed unless its receive does, so it waits until the receive has written its
// buffer. But an earlier call that has that buffer may need the sender to go on. So the receive
// overtakes such calls where it can: it writes at once, and they are diverted from its bytes.

#include <algorithm>
#include <atomic>

#include "client/call_engine.h"

namespace weft::clients {
namespace {

using enum Operation::Stage;
using enum Operation::Copy::Kind;
using enum Operation::Copy::State;

// The call that the receive must wait for, or null if it can overtake all of these.
Operation* find_obstacle(const Buffers& taken, std::span<Operation* const> users) {
  std::vector<Operation*> writers;
  for (Operation* const user : users) {
    if (user->copy.state != kNone || !user->loan.can_divert_from(taken)) return user;
    // What this one is to read does not exist yet, and could reach it only through an accessor.
    for (Operation* const writer : user->call.inputs.empty() ? std::span<Operation*>() : writers) {
      const Buffers& result = writer->call.outputs;
      const Buffers& input = user->call.inputs;
      if (!user->is_input_released && (result.has_accessor() || input.has_accessor()) &&
          result.share_bytes_with(input)) {
        return writer;
      }
    }
    if (user->call.outputs.share_bytes_with(taken)) writers.push_back(user);
  }
  return nullptr;
}

}  // namespace

void CallEngine::take_message(Operation& receive) {
  std::unique_ptr<Overtaking> overtaking;
  if (queues_.is_output_in_use(receive)) {
    overtaking = std::make_unique<Overtaking>();
    const Buffers& taken = overtaking->taken =
        receive.loan.fallible_output(arena_).without_skipped();
    if (taken.count_regions() == 0) return put_off_write(receive);
    const std::vector<Operation*> users = queues_.users_before(receive, taken);
    if (Operation* const obstacle = find_obstacle(taken, users)) {
      return wait_behind(*obstacle, receive);
    }
    for (Operation* const user : users) {
      if (!withdraw_input(*user, taken)) return wait_behind(*user, receive);
      overtaking->calls.push_back({user, !user->is_input_released && !user->loan.shares_input()});
    }
  }
  // Once the buffer is being written, the failure of its group can no longer undo the receive.
  Slot& slot = requests_.slot_of(receive);
  if (!slot.claim_success() && !slot.is_claimed()) return;
  if (overtaking == nullptr) return await_copy(receive, kOutput);
  copies_.reserve(copies_.size() + 1);
  receive.loan.split_output(arena_);
  await_copy(receive, kOvertaking);
  for (const Overtaken& each : overtaking->calls) each.call->copy.state = kTaken;
  receive.overtaking = std::move(overtaking);
}

// An accessor is about to write bytes that the daemon may be reading in place.
bool CallEngine::withdraw_input(const Operation& call, const Buffers& taken) {
  const std::optional<Extent> input = call.loan.input_in_place_among(taken);
  if (!input) return true;
  Arena::InUse in_use;
  for (const Operation* each : requests_.unfinished()) each->loan.add_buffers_to(in_use);
  return arena_.withdraw_input(*input, in_use);
}

// The daemon may be using these bytes in place. But the memory is the library's own and cannot be
// freed, so the write cannot fail later, and the sender need not wait for it.
void CallEngine::put_off_write(Operation& receive) {
  const Status writable = receive.loan.probe_output();
  writable ? release_sender(receive, kOutputCopyPutOff) : finish_copy(receive, writable);
}

void CallEngine::end_overtaking(Operation& receive, bool has_written) {
  const std::unique_ptr<Overtaking> overtaking = std::move(receive.overtaking);
  if (overtaking == nullptr) return;
  for (const auto& [call, reads_input, input, output] : overtaking->calls) {
    if (has_written) {
      call->call.inputs.divert(input);
      call->call.outputs.divert(output);
      call->loan.divert(input, output);
    }
    call->copy.state = kNone;
    wake_those_behind(*call);
    if (call->slot != kNoSlot) arena_.table().announce(call->slot);
  }
  queues_.retry_put_off();
  if (receive.membership->failure) drop_waiting(*receive.membership);
}

void CallEngine::release_sender(const Operation& receive, OutputCopy copy) {
  Slot& slot = requests_.slot_of(receive);
  Outgoing message{
      encode(OutputSettled{.member = receive.membership->number, .sequence = *receive.sequence})};
  slot.found = copy;
  driver_.send(std::move(message));
}

// The receive is reviewed when the earlier call has made a copy, or let go of a buffer.
void CallEngine::wait_behind(Operation& earlier, Operation& receive) {
  earlier.slots_behind.insert(receive.slot);
  watch(earlier);
  receive.awaited_place = earlier.place;
}

void CallEngine::wake_those_behind(Operation& call) {
  for (const uint32_t slot : std::exchange(call.slots_behind, {})) arena_.table().announce(slot);
}

// For a receive that has begun, though an earlier call may have its buffer. Its timeout counts from
// when that call lets go.
void CallEngine::follow_user_of_output(Operation& receive) {
  Operation* user = queues_.user_of_output_at(receive.awaited_place, receive);
  if (user == nullptr) {
    if (receive.awaited_place != 0) pass_on_progress_ahead(receive, kNever);
    receive.awaited_place = 0;
    user = queues_.any_user_of_output(receive);
  }
  if (user != nullptr) wait_behind(*user, receive);
}

// The daemon takes a time in the future for the present.
void CallEngine::pass_on_progress_ahead(const Operation& receive, Instant at) {
  driver_.send({encode(ReviewTimeouts{.member = receive.membership->number},
                       encode(*receive.sequence, encode(at)))});
}

// Progress keeps its date, or ranks that wait for each other in a circle would never time out.
void CallEngine::pass_on_progress_to_receives() {
  std::set<const Operation*> being_copied;
  bool is_thread_copying = false;
  for (Operation* const each : copies_) {
    if (std::atomic_ref(each->copy_steps).exchange(0) == 0) continue;
    being_copied.insert(each);
    is_thread_copying |= each->waiters == 0;
  }
  std::vector<Operation*> receives = requests_.unfinished();
  std::erase_if(receives, [](const Operation* each) {
    return !each->call.receives || (each->awaited_place == 0 && each->copy.state != kLarge);
  });
  std::ranges::sort(receives, {}, &Operation::place);
  for (Operation* const receive : receives) {
    if (is_thread_copying && receive->copy.state == kLarge && receive->waiters == 0) {
      requests_.slot_of(*receive).note_advance_of_copy();
    }
    Instant ahead = receive->progress_ahead;
    for (const Operation* const each : queues_.under_way_before(receive->awaited_place)) {
      if (being_copied.contains(each)) pass_on_progress_ahead(*receive, kNever);
      if (each->slot == kNoSlot) continue;
      ahead = std::max({ahead, each->progress_ahead, requests_.slot_of(*each).advanced_at()});
    }
    if (ahead == receive->progress_ahead) continue;
    pass_on_progress_ahead(*receive, ahead);
    receive->progress_ahead = ahead;
  }
}

}  // namespace weft::clients
