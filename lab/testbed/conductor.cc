#include "lab/testbed/conductor.h"

#include <fmt/core.h>

#include <algorithm>

#include "config/units.h"

namespace weft::testbed {

Conductor::Conductor(const Scenario& scenario, AgentClient& agents, Duration notice,
                     Progress progress)
    : scenario_(scenario), agents_(agents), notice_(notice), progress_(std::move(progress)) {
  for (int job = 0; job < std::ssize(scenario.jobs); ++job) {
    jobs_.push_back({.workload = Workload(scenario, job), .release = scenario.jobs[job].start});
  }
}

Result<std::vector<JobRecord>> Conductor::run() {
  agents_.listen([this](int machine, const AgentReply& report) { hear(machine, report); });
  for (int job = 0; job < std::ssize(jobs_); ++job) prepare(job);
  Status status;
  while (status &&
         (is_any(Phase::kPreparing) || is_any(Phase::kWaiting) || is_any(Phase::kPerforming))) {
    if (!clock_.is_running() && !is_any(Phase::kPreparing)) status = start_clock();
    if (status) status = agents_.wait(clock_.is_running() ? release_what_is_due() : kNever);
  }
  agents_.listen({});
  if (!status) return status.error();
  std::vector<JobRecord> records;
  for (const JobState& job : jobs_) records.push_back(job.record);
  return records;
}

Duration Conductor::reading_at(int machine, int64_t ticks) const {
  return clock_.reading_at(agents_.clock(machine).to_ours(instant_of(ticks)));
}

void Conductor::hear(int machine, const AgentReply& report) {
  const int index = report.has_ended() ? report.ended().job() : report.prepared().job();
  if (index < 0 || index >= std::ssize(jobs_)) return;
  JobState& job = jobs_[index];
  if (report.has_prepared() && job.phase == Phase::kPreparing) {
    job.record.wrong += report.prepared().wrong();
    if (--job.answers_owed > 0) return;
    const bool is_over = job.has_failed() || job.step() == job.workload.job().steps;
    job.phase = is_over ? Phase::kDone : Phase::kWaiting;
  } else if (report.has_ended() && job.phase == Phase::kPerforming) {
    const auto to_ours = [&](int64_t ticks) {
      return ticks_of(agents_.clock(machine).to_ours(instant_of(ticks)));
    };
    Ended ended = report.ended();
    if (ended.time() != 0) ended.set_time(to_ours(ended.time()));  // Zero where it has no ranks.
    for (auto& [transfer, time] : *ended.mutable_transfer_ends()) time = to_ours(time);
    merge_into(job.ended, ended);
    if (--job.answers_owed == 0) end_step(index);
  }
}

void Conductor::prepare(int index) {
  JobState& job = jobs_[index];
  job.phase = Phase::kPreparing;
  job.answers_owed = agents_.size();
  AgentRequest order;
  order.mutable_prepare()->set_job(index);
  order.mutable_prepare()->set_step(job.step());
  order.mutable_prepare()->set_last_step_failed(job.has_failed());
  agents_.send_all(order);
}

// Returns when to look again.
Instant Conductor::release_what_is_due() {
  Instant next = kNever;
  for (int index = 0; index < std::ssize(jobs_); ++index) {
    if (jobs_[index].phase != Phase::kWaiting) continue;
    const Instant due = clock_.time_of(jobs_[index].release) - 2 * notice_;
    if (due <= clock_now()) release(index);
    if (jobs_[index].phase == Phase::kWaiting) next = std::min(next, due);
  }
  return next;
}

void Conductor::release(int index) {
  JobState& job = jobs_[index];
  job.phase = Phase::kPerforming;
  job.answers_owed = agents_.size();
  job.ended.Clear();
  // Only a job whose check ran on while the clock did can be late.
  const Instant time = std::max(clock_.time_of(job.release), clock_now() + notice_);
  job.release = clock_.reading_at(time);
  AgentRequest order;
  order.mutable_release()->set_job(index);
  order.mutable_release()->set_step(job.step());
  for (int machine = 0; machine < agents_.size(); ++machine) {
    order.mutable_release()->set_time(ticks_of(agents_.clock(machine).to_theirs(time)));
    agents_.send(machine, order);
  }
}

void Conductor::end_step(int index) {
  JobState& job = jobs_[index];
  const Job& terms = job.workload.job();
  StepRecord step{.start = job.release + job.workload.largest_lateness(job.step())};
  step.end = std::max(step.start, clock_.reading_at(instant_of(job.ended.time())));
  if (job.ended.has_failure()) step.status = error_of(job.ended.failure());
  step.transfer_ends.resize(terms.count);
  for (const auto& [transfer, time] : job.ended.transfer_ends()) {
    if (transfer < 0 || transfer >= terms.count) continue;
    step.transfer_ends[transfer] = clock_.reading_at(instant_of(time));
  }
  progress_(fmt::format("{}: step {} of {} {} {}", terms.name, job.step() + 1, terms.steps,
                        step.status ? "took" : "failed after",
                        rounded_seconds(to_seconds(step.end - step.start))));
  job.release = step.end + terms.gap;
  last_end_ = std::max(last_end_, step.status ? step.end : clock_.reading_at(clock_now()));
  job.record.steps.push_back(std::move(step));
  job.phase = Phase::kPreparing;
  if (!is_any(Phase::kPerforming)) stop_clock();
  prepare(index);
}

// The clock stops at the very end of the last step, unless a fault begins or ends so soon after it
// that the news might come too late to put it off.
void Conductor::stop_clock() {
  const Duration safe = clock_.reading_at(clock_now() + notice_);
  Duration reading = last_end_;
  for (const Fault& fault : scenario_.faults) {
    for (Duration change : {fault.at, fault.until}) {
      if (change <= safe) reading = std::max(reading, change);
    }
  }
  clock_.stop_at(reading);
  AgentRequest order;
  order.mutable_clock()->set_stops_at(reading.count());
  agents_.send_all(order);
}

Status Conductor::start_clock() {
  if (Status measured = agents_.measure_clocks(); !measured) return measured;
  clock_.run_from(clock_now() + 2 * notice_);
  AgentRequest order;
  for (int machine = 0; machine < agents_.size(); ++machine) {
    const Instant origin = agents_.clock(machine).to_theirs(clock_.time_of(0s));
    order.mutable_clock()->set_runs_from(ticks_of(origin));
    agents_.send(machine, order);
  }
  return {};
}

bool Conductor::is_any(Phase phase) const {
  return std::ranges::any_of(jobs_, [phase](const JobState& job) { return job.phase == phase; });
}

}  // namespace weft::testbed
