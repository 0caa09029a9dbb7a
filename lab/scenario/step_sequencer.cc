#include "lab/scenario/step_sequencer.h"

#include <algorithm>

namespace weft {

Duration StepSequencer::release(Duration earliest) {
  const Duration time = std::max(due_, earliest);
  const Duration start = time + workload_.largest_lateness(step());
  current_ = {.start = start, .end = start};
  const Job& job = workload_.job();
  if (job.kind == JobKind::kTransfers) current_.transfer_ends.resize(job.count);
  return time;
}

void StepSequencer::note_end(Duration time, const Status& status) {
  current_.end = std::max(current_.end, time);
  if (current_.status) current_.status = status;
}

void StepSequencer::note_transfer_end(int transfer, Duration time) {
  if (transfer < 0 || transfer >= std::ssize(current_.transfer_ends)) return;
  current_.transfer_ends[transfer] = std::max(current_.transfer_ends[transfer], time);
}

const StepRecord& StepSequencer::end_step() {
  due_ = current_.end + workload_.job().gap;
  return record_.steps.emplace_back(std::move(current_));
}

}  // namespace weft
