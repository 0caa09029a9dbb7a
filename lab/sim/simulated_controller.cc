#include "lab/sim/simulated_controller.h"

namespace weft::sim {

Instant SimulatedController::advance(Arrivals /*arrivals*/, Instant end) {
  while (true) {
    const Instant deadline = is_running() ? deadline_of(*controller_) : kNever;
    if (std::min(deadline, next_action()) >= end) return deadline;
    if (next_action() <= deadline) {
      run_next_action();
    } else {
      now_ = std::max(now_, deadline);
      expire(*controller_);
    }
    if (is_running()) send_control_from(*controller_);
  }
}

void SimulatedController::create_machine(uint64_t seed) {
  controller_.emplace(context_.known_settings(), context_.known_topology(), self_, seed, store_,
                      /*telemetry_period=*/0s, now_);
}

void SimulatedController::replace_disk(DiskFate fate) {
  if (fate == DiskFate::kEmpty) store_ = {};
  if (fate == DiskFate::kOld) store_ = old_store_;
}

void SimulatedController::receive_control(const ControlMessage& message) {
  controller_->receive_control(message, now_);
}

}  // namespace weft::sim
