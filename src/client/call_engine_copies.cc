// Which of the copies that are due each thread takes.

#include <algorithm>

#include "client/call_engine.h"

namespace weft::clients {

using enum Operation::Copy::Kind;
using enum Operation::Copy::State;

Operation* CallEngine::next_quick_copy() const {
  const auto found = std::ranges::find_if(
      copies_, [](const Operation* each) { return each->copy.state == kQuick; });
  return found != copies_.end() ? *found : nullptr;
}

Operation* CallEngine::take_copy(Operation* only) {
  for (Operation* each : copies_) {
    const bool is_ours = only != nullptr ? each == only : each->waiters == 0;
    if (!is_ours || each->copy.state != kLarge) continue;
    each->copy.state = kTaken;
    return each;
  }
  return nullptr;
}

// A call cannot end before the earlier ones of its queue, so its copies are left to follow theirs.
Operation* CallEngine::find_copy_for_stand_in() const {
  const auto may_be_blocked = [](const Operation* each) {
    return each->copy.state == kTaken && each->call.has_accessor();
  };
  const bool is_any_blocked = std::ranges::any_of(copies_, may_be_blocked);
  const auto found = std::ranges::find_if(copies_, [&](const Operation* each) {
    if (each->copy.state != kLarge || each->waiters > 0) return false;
    if (each->holds_up_sender() || !each->slots_behind.empty()) return true;
    const std::span<Operation* const> queue = queues_.under_way_with(*each);
    return is_any_blocked &&
           std::none_of(queue.begin(), std::ranges::find(queue, each), may_be_blocked);
  });
  return found != copies_.end() ? *found : nullptr;
}

Status CallEngine::copy(const Operation& call) {
  if (call.copy.kind == kInput) return call.loan.stage_input();
  if (call.copy.kind == kSlices) return call.loan.copy_slices();
  if (call.copy.kind == kRestoration) return call.loan.restore_input();
  if (call.copy.kind == kOutput) return call.loan.deliver_output();
  const Status ready = call.overtaking ? call.overtaking->prepare(call.loan.meter()) : Status();
  return ready ? call.loan.deliver_fallible_output() : ready;
}

Operation* CallEngine::find_copy(const Membership* only) const {
  const auto found = std::ranges::find_if(copies_, [only](const Operation* call) {
    return only == nullptr || call->membership.get() == only;
  });
  return found != copies_.end() ? *found : nullptr;
}

}  // namespace weft::clients
