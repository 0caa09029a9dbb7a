#include "lab/testbed/step_coordinator.h"

#include <fmt/core.h>

#include <algorithm>

#include "config/units.h"

namespace weft::testbed {
namespace {

Status outcome_of(const Ended& ended) {
  return ended.has_failure() ? Status(error_of(ended.failure())) : Status();
}

}  // namespace

StepCoordinator::StepCoordinator(const Scenario& scenario, AgentClient& agents, Duration lead_time,
                                 Progress progress)
    : scenario_(scenario), agents_(agents), lead_time_(lead_time), progress_(std::move(progress)) {
  for (int job = 0; job < std::ssize(scenario.jobs); ++job) {
    jobs_.push_back({.steps = StepSequencer(scenario, job)});
  }
  for (int machine = 0; machine < agents.size(); ++machine) {
    machines_with_hosts_ += agents.has_hosts(machine) ? 1 : 0;
  }
}

Result<std::vector<JobRecord>> StepCoordinator::run() {
  agents_.listen([this](int machine, const AgentReply& report) { on_report(machine, report); });
  for (int job = 0; job < std::ssize(jobs_); ++job) prepare(job);
  Status status;
  while (status &&
         (is_any(Phase::kPreparing) || is_any(Phase::kWaiting) || is_any(Phase::kRunning))) {
    if (!clock_.is_running() && !is_any(Phase::kPreparing)) status = start_clock();
    if (status) status = agents_.wait(clock_.is_running() ? release_what_is_due() : kNever);
  }
  agents_.listen({});
  if (!status) return status.error();
  std::vector<JobRecord> records;
  for (const JobState& job : jobs_) records.push_back(job.steps.record());
  return records;
}

Duration StepCoordinator::reading_at(int machine, int64_t ticks) const {
  return clock_.reading_at(agents_.clock(machine).to_ours(instant_of(ticks)));
}

void StepCoordinator::on_report(int machine, const AgentReply& report) {
  const int index = report.has_ended() ? report.ended().job() : report.prepared().job();
  if (index < 0 || index >= std::ssize(jobs_) || !agents_.has_hosts(machine)) return;
  JobState& job = jobs_[index];
  if (report.has_prepared() && job.phase == Phase::kPreparing) {
    merge_into(job.prepared, report.prepared());
    if (--job.reports_pending > 0) return;
    job.steps.note_wrong_results(wrong_results(job.prepared));
    job.prepared.Clear();
    job.phase = job.steps.is_over() ? Phase::kDone : Phase::kWaiting;
    // A job can be late only if it was checking results while another job kept the clock running.
    // If we oversleep its release, that counts in the step's time, as when a rank does.
    job.earliest_start = clock_.reading_at(clock_now() + lead_time_);
  } else if (report.has_ended() && job.phase == Phase::kRunning) {
    const auto to_ours = [&](int64_t ticks) {
      return ticks_of(agents_.clock(machine).to_ours(instant_of(ticks)));
    };
    Ended ended = report.ended();
    if (ended.time() != 0) ended.set_time(to_ours(ended.time()));  // Zero where it has no ranks.
    for (auto& [transfer, time] : *ended.mutable_transfer_ends()) time = to_ours(time);
    for (auto& [host, each] : *ended.mutable_hosts()) each.set_time(to_ours(each.time()));
    merge_into(job.ended, ended);
    if (--job.reports_pending == 0) end_step(index);
  }
}

void StepCoordinator::prepare(int index) {
  JobState& job = jobs_[index];
  job.phase = Phase::kPreparing;
  job.reports_pending = machines_with_hosts_;
  AgentRequest request;
  request.mutable_prepare()->set_job(index);
  request.mutable_prepare()->set_step(job.steps.step());
  request.mutable_prepare()->set_last_step_failed(job.steps.has_failed());
  agents_.send_all(request);
}

// Returns when to look again.
Instant StepCoordinator::release_what_is_due() {
  Instant next = kNever;
  for (int index = 0; index < std::ssize(jobs_); ++index) {
    if (jobs_[index].phase != Phase::kWaiting) continue;
    const Instant due = clock_.time_of(jobs_[index].steps.due()) - 2 * lead_time_;
    if (due <= clock_now()) release(index);
    if (jobs_[index].phase == Phase::kWaiting) next = std::min(next, due);
  }
  return next;
}

void StepCoordinator::release(int index) {
  JobState& job = jobs_[index];
  job.phase = Phase::kRunning;
  job.reports_pending = machines_with_hosts_;
  job.ended.Clear();
  const Instant time = clock_.time_of(job.steps.release(job.earliest_start));
  AgentRequest request;
  request.mutable_release()->set_job(index);
  request.mutable_release()->set_step(job.steps.step());
  for (int machine = 0; machine < agents_.size(); ++machine) {
    request.mutable_release()->set_time(ticks_of(agents_.clock(machine).to_theirs(time)));
    agents_.send(machine, request);
  }
}

// Survivors go first, so that the step does not last until those whom they have lost have noticed.
void StepCoordinator::note_ends_of_hosts(JobState& job) {
  for (const bool has_failed : {false, true}) {
    for (const auto& [host, ended] : job.ended.hosts()) {
      if (ended.has_failure() != has_failed) continue;
      job.steps.note_host_end({.host = static_cast<HostId>(host),
                               .time = clock_.reading_at(instant_of(ended.time())),
                               .status = outcome_of(ended),
                               .lost = {ended.lost_hosts().begin(), ended.lost_hosts().end()},
                               .contributors = ended.contributors()});
    }
  }
}

void StepCoordinator::end_step(int index) {
  JobState& job = jobs_[index];
  job.steps.note_end(clock_.reading_at(instant_of(job.ended.time())), outcome_of(job.ended));
  note_ends_of_hosts(job);
  for (const auto& [transfer, time] : job.ended.transfer_ends()) {
    job.steps.note_transfer_end(transfer, clock_.reading_at(instant_of(time)));
  }
  const StepRecord& step = job.steps.end_step();
  const Job& terms = job.steps.workload().job();
  progress_(fmt::format("{}: step {} of {} {} {}", terms.name, job.steps.step(), terms.steps,
                        step.status ? "took" : "failed after",
                        rounded_seconds(to_seconds(step.end - step.start))));
  last_end_ = std::max(last_end_, step.status ? step.end : clock_.reading_at(clock_now()));
  job.phase = Phase::kPreparing;
  if (!is_any(Phase::kRunning)) stop_clock();
  prepare(index);
}

// Stops the clock at the end of the last step. But a fault that begins or ends within the lead time
// may take effect before the request to stop reaches its node, so the clock stops after any such
// one.
void StepCoordinator::stop_clock() {
  const Duration safe = clock_.reading_at(clock_now() + lead_time_);
  Duration reading = last_end_;
  for (const Fault& fault : scenario_.faults) {
    for (Duration change : {fault.at, fault.until}) {
      if (change <= safe) reading = std::max(reading, change);
    }
  }
  clock_.stop_at(reading);
  AgentRequest request;
  request.mutable_clock()->set_stops_at(reading.count());
  agents_.send_all(request);
}

Status StepCoordinator::start_clock() {
  if (Status measured = agents_.measure_clocks(); !measured) return measured;
  clock_.run_from(clock_now() + 2 * lead_time_);
  AgentRequest request;
  for (int machine = 0; machine < agents_.size(); ++machine) {
    const Instant origin = agents_.clock(machine).to_theirs(clock_.time_of(0s));
    request.mutable_clock()->set_runs_from(ticks_of(origin));
    agents_.send(machine, request);
  }
  return {};
}

bool StepCoordinator::is_any(Phase phase) const {
  return std::ranges::any_of(jobs_, [phase](const JobState& job) { return job.phase == phase; });
}

}  // namespace weft::testbed
