#include "lab/testbed/nodes/fault_injector.h"

#include "io/clock.h"

namespace weft {

bool FaultInjector::update() {
  const uint64_t version = table_.version;
  if (version == version_ || version % 2 == 1) return false;
  const uint64_t run = table_.run;
  const std::vector faults(table_.faults.begin(), table_.faults.begin() + table_.faults_used);
  std::atomic_thread_fence(std::memory_order_acquire);
  // If the table changed while it was copied, the launcher will signal this node again.
  if (table_.version != version) return false;

  version_ = version;
  const bool is_new_run = std::exchange(run_, run) != run;
  if (is_new_run) links_ = NodeLinks(settings_, self_, fresh_seed());
  faults_.clear();
  for (int id = 0; id < std::ssize(faults); ++id) {
    if (!faults[id].is_used) continue;
    const Fault fault = faults[id].to_fault();
    links_.inject(id, fault, Instant{});
    faults_.push_back(fault);
  }
  return is_new_run;
}

Duration FaultInjector::control_delay(Instant now) const {
  Duration longest{};
  for (const Fault& fault : faults_) {
    if (fault.kind != FaultKind::kStale) continue;
    if (fault.is_active(now.time_since_epoch())) longest = std::max(longest, fault.delay);
  }
  return longest;
}

}  // namespace weft
