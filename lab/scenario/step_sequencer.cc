#include "lab/scenario/step_sequencer.h"

#include <algorithm>
#include <utility>

namespace weft {

Duration StepSequencer::release(Duration earliest) {
  const Duration time = std::max(due_, earliest);
  const Duration start = time + workload_.largest_lateness(step());
  current_ = {.start = start, .end = start};
  const Job& job = workload_.job();
  if (job.kind == JobKind::kTransfers) current_.transfer_ends.resize(job.count);
  for (int group = 0; job.survive && group < job.groups; ++group) {
    for (const HostId host : workload_.group(group)) {
      if (!has_left(host)) awaited_[host] = group;
    }
  }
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

void StepSequencer::note_host_end(const HostEnd& end) {
  const auto reporter = awaited_.extract(end.host);
  if (!reporter) return;
  note_end(end.time, {});
  if (!end.status) return failures_[reporter.mapped()].push_back(end);
  const auto first = contributors_.emplace(reporter.mapped(), end.contributors).first;
  if (first->second != end.contributors) note_wrong_results(1);
  for (const HostId host : end.lost) {
    if (has_left(host)) continue;
    awaited_.erase(host);
    voted_out_.insert(host);
  }
}

void StepSequencer::settle_departures() {
  std::set<HostId> leaving = std::exchange(voted_out_, {});
  for (const auto& [group, failures] : std::exchange(failures_, {})) {
    for (const HostEnd& failure : failures) {
      if (contributors_.contains(group)) {
        leaving.insert(failure.host);
      } else {
        note_end(failure.time, failure.status);
      }
    }
  }
  current_.left.assign(leaving.begin(), leaving.end());
  left_.merge(leaving);
  contributors_.clear();
  awaited_.clear();
}

const StepRecord& StepSequencer::end_step() {
  settle_departures();
  due_ = current_.end + workload_.job().gap;
  return record_.steps.emplace_back(std::move(current_));
}

}  // namespace weft
