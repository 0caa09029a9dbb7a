#include "client/requests.h"

#include <fmt/core.h>

#include <algorithm>
#include <bit>

#include "client/undo.h"

namespace weft::clients {
namespace {

// Each thread of the application can be in a join or a question, however many calls it has made.
constexpr uint32_t kSlotsKeptForQuestions = 1024;

// A restarted daemon keeps no more than this for a group.
constexpr size_t kMostRunsRecalled = 1 << 16;

}  // namespace

Operation& Requests::make(Duration timeout, std::shared_ptr<Membership> membership) {
  if (released_.empty()) {
    released_.reserve(std::bit_ceil(operations_.size() + 1));  // So that release() cannot fail.
    released_.push_back(&operations_.emplace_back(Operation{client_}));
  }
  Operation& operation = *released_.back();
  released_.pop_back();
  operation.is_active = true;
  operation.timeout = timeout;
  operation.membership = std::move(membership);
  if (operation.membership != nullptr) ++operation.membership->requests;
  return operation;
}

void Requests::release(Operation& operation) {
  free_slot(operation);
  const std::shared_ptr<Membership> membership = std::move(operation.membership);
  operation = {client_};
  released_.push_back(&operation);
  if (membership == nullptr) return;
  --membership->requests;
  release_if_unused(*membership);
}

// The daemon may write to a rank's record of its peers until the last of its operations has ended.
void Requests::release_if_unused(Membership& membership) {
  if (membership.has_left && membership.requests == 0) {
    unused_records_.splice(unused_records_.end(), membership.borrowed);
  }
}

void Requests::give_back_records() {
  for (; !unused_records_.empty(); unused_records_.pop_front()) {
    arena_.give_back(unused_records_.front());
  }
}

Status Requests::take_slot(Operation& operation, Kind kind, Instant now) {
  Pool& pool = kind == Kind::kFile ? file_slots_ : other_slots_;
  const size_t end_of_used = pool.first_unused - pool.freed.size();
  if (kind == Kind::kFile && end_of_used == kFileSlots) {
    return Error{ErrorCode::kInvalid,
                 fmt::format("a client may have {} requests about files at once: wait for some",
                             kFileSlots)};
  }
  if (end_of_used + (kind == Kind::kCall ? kSlotsKeptForQuestions : 0) >= kSlots) {
    return Error{ErrorCode::kUnavailable, "too many of this client's threads wait for its daemon"};
  }
  if (pool.freed.empty()) {
    if (Status made = arena_.commit_slot(pool.first_unused); !made) return made;
    by_slot_.resize(std::max<size_t>(by_slot_.size(), pool.first_unused + 1));
    pool.freed.reserve(std::bit_ceil(pool.first_unused + 1));
    pool.freed.push_back(pool.first_unused++);
  }
  operation.slot = pool.freed.back();
  pool.freed.pop_back();
  by_slot_[operation.slot] = &operation;
  slot_of(operation).clear();
  // Strictly rising even on a coarse clock, since requests are repeated in this order.
  operation.started = last_started_ = std::max(now, last_started_ + Duration(1));
  return {};
}

void Requests::free_slot(Operation& operation) {
  std::exchange(operation.loan, {}).return_to(arena_);
  free_only_slot(operation);
}

void Requests::free_only_slot(Operation& operation) {
  const uint32_t slot = std::exchange(operation.slot, kNoSlot);
  if (slot == kNoSlot) return;
  by_slot_[slot] = nullptr;
  (slot < kFileSlots ? file_slots_ : other_slots_).freed.push_back(slot);
}

std::vector<Operation*> Requests::with_slots() const {
  std::vector<Operation*> operations;
  std::ranges::remove_copy(by_slot_, std::back_inserter(operations), nullptr);
  std::ranges::sort(operations, {}, &Operation::started);
  return operations;
}

std::vector<Operation*> Requests::unfinished() const {
  std::vector<Operation*> operations = with_slots();
  std::erase_if(operations, [this](const Operation* each) {
    return each->stage != Operation::Stage::kSubmitted || each->is_abandoned ||
           slot_of(*each).is_concluded();
  });
  return operations;
}

bool Requests::take_back(Operation& operation, const Error& error) {
  const bool has_won = slot_of(operation).take_back();
  if (has_won) operation.taken_back = error;
  arena_.table().announce(operation.slot);
  return has_won;
}

void Requests::keep_for_daemon(Operation& call) {
  abandoned_.reserve(std::bit_ceil(abandoned_.size() + 1));
  Operation& keeper = make(call.timeout, call.membership);
  abandoned_.push_back(&keeper);
  call.loan.unpin(arena_);
  keeper.loan = std::exchange(call.loan, {});
  keeper.slot = std::exchange(call.slot, kNoSlot);
  by_slot_[keeper.slot] = nullptr;
}

bool Requests::abandon_question(Operation& question, const Error& error, Instant now) {
  abandoned_.reserve(std::bit_ceil(abandoned_.size() + 1));
  Operation& keeper = make(question.timeout, nullptr);
  Undo drop([&] { release(keeper); });
  if (!take_slot(keeper, Kind::kQuestion, now)) return false;
  drop.cancel();
  abandoned_.push_back(&keeper);
  std::swap(keeper.slot, question.slot);
  by_slot_[keeper.slot] = nullptr;
  by_slot_[question.slot] = &question;
  arena_.table().announce(keeper.slot);  // Its thread listens for that one.
  return take_back(question, error);
}

void Requests::release_abandoned(bool has_daemon) {
  if (!has_daemon) {
    for (const Operation* each : by_slot_) {
      if (each != nullptr && each->is_abandoned) slot_of(*each).take_back();
    }
  }
  std::erase_if(abandoned_, [&](Operation* keeper) {
    if (has_daemon && !slot_of(*keeper).is_concluded()) return false;
    release(*keeper);
    return true;
  });
}

Status Requests::outcome_of(const Operation& operation) const {
  return operation.taken_back ? *operation.taken_back : slot_of(operation).outcome();
}

void Requests::settle(const Operation& operation) const {
  Membership* const membership = operation.membership.get();
  if (membership == nullptr) return;
  const Status status = outcome_of(operation);
  if (!status) {
    if (!membership->failure) membership->failure = status.error();
  } else if (operation.sequence) {
    record_success(operation);
  } else {
    membership->is_admitted = true;
  }
}

void Requests::record_success(const Operation& operation) const {
  // A restarted daemon would tell the sender, although the copy may yet fail, or has.
  if (slot_of(operation).is_output_copy_due()) return;
  SequenceSet& sequences = operation.membership->succeeded[slot_of(operation).incarnation];
  sequences.add_and_forget_old(*operation.sequence, *operation.sequence, kMostRunsRecalled);
}

}  // namespace weft::clients
