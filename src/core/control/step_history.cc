#include "core/control/step_history.h"

#include <algorithm>
#include <cmath>
#include <span>

namespace weft {
namespace {

constexpr size_t kLatestSteps = 240;
constexpr size_t kSlowestSteps = 60;
constexpr Duration kLifeOfSlowStep = 10min;

bool is_slow(const StepView& step) {
  return is_notable_delay(step.excess_seconds(), step.longest_seconds);
}

double calls_ended(const pb::Telemetry& report) {
  return static_cast<double>(report.transport().operations_succeeded() +
                             report.transport().operations_failed());
}

}  // namespace

Instant time_of(float age_seconds, Instant now) {
  return now - from_seconds(sound_seconds(age_seconds));
}

std::vector<StepView> StepHistory::take_report(HostId host, const pb::Telemetry& fresh,
                                               const pb::Telemetry& earlier, Instant now) {
  std::vector<const pb::Telemetry::Finished*> news;
  double others = calls_ended(fresh) - calls_ended(earlier);
  int sampled = 0;
  for (const pb::Telemetry::Finished& report : fresh.finished()) {
    const auto& old = earlier.finished();
    if (std::ranges::count(old, CallKey::in(report), CallKey::in<pb::Telemetry::Finished>) > 0) {
      continue;
    }
    news.push_back(&report);
    others -= report.is_among_slowest() ? 1 : 0;
    sampled += report.is_among_slowest() || report.is_extra() ? 0 : 1;
  }
  // A first report counts every call since the host's start.
  const double weight = earlier.has_transport() && sampled > 0 ? others / sampled : 1;

  std::vector<StepView> failures;
  const size_t count_before = entries_.size();
  for (const pb::Telemetry::Finished* report : news) {
    const auto [place, is_new] = entries_.try_emplace(CallKey::in(*report));
    Entry& entry = place->second;
    if (is_new) entry = {{.key = place->first}, std::vector<bool>(hosts_)};
    if (entry.is_reported_by[host]) continue;
    add(host, *report, weight, entry, now);
    if (entry.step.error.empty() && !report->error().empty()) {
      entry.step.error = report->error();
      failures.push_back(entry.step);
    }
  }
  if (entries_.size() > count_before) forget_excess(now);
  return failures;
}

void StepHistory::add(HostId host, const pb::Telemetry::Finished& report, double weight,
                      Entry& entry, Instant now) {
  StepView& step = entry.step;
  const double seconds = sound_seconds(report.seconds());
  const Instant ended = time_of(report.age_seconds(), now);
  // Where hosts end together, their own durations tell more exactly than reports can be dated.
  constexpr double kDatingError = 0.02;
  const double ended_later = to_seconds(ended - step.ended);
  const double head_start = std::abs(ended_later) > kDatingError ? ended_later : 0;
  if (step.hosts++ == 0 || seconds - head_start < step.shortest_seconds) {
    step.shortest_seconds = seconds;
    step.last_to_enter = host;
    step.link_seconds = sound_seconds(report.link_seconds());
    step.ended = ended;
  }
  step.longest_seconds = std::max(step.longest_seconds, seconds);
  step.ideal_seconds = std::max(step.ideal_seconds, sound_seconds(report.ideal_seconds()));
  step.hosts_in_all =
      static_cast<int>(std::min<size_t>(report.hosts(), entry.is_reported_by.size()));
  if (step.description.empty()) step.description = report.description();
  if (step.job.empty()) step.job = report.job();

  entry.is_reported_by[host] = true;
  entry.is_among_slowest |= report.is_among_slowest();
  step.is_sampled |= !report.is_extra();
  if (!report.is_extra()) step.weight = std::max(step.weight, weight);
  if (entry.is_among_slowest) step.weight = 1;
}

void StepHistory::forget_excess(Instant now) {
  if (entries_.size() <= kLatestSteps) return;
  Steps older = all();
  older.resize(older.size() - kLatestSteps);
  const auto others = std::partition(older.begin(), older.end(), [&](const StepView* step) {
    return is_slow(*step) && step->ended > now - kLifeOfSlowStep;
  });
  const size_t slow = others - older.begin();
  std::ranges::stable_sort(std::span(older).first(slow), std::greater(), &StepView::excess_seconds);
  for (const StepView* step : std::span(older).subspan(std::min(slow, kSlowestSteps))) {
    entries_.erase(CallKey(step->key));
  }
}

const StepView* StepHistory::find(const CallKey& key) const {
  const auto entry = entries_.find(key);
  return entry == entries_.end() ? nullptr : &entry->second.step;
}

StepHistory::Steps StepHistory::all() const {
  Steps steps;
  for (const auto& [key, entry] : entries_) steps.push_back(&entry.step);
  std::ranges::stable_sort(steps, {}, &StepView::ended);
  return steps;
}

StepHistory::Steps StepHistory::of_last_minute(Instant now) const {
  Steps steps = all();
  if (steps.size() > kLatestSteps) steps.erase(steps.begin(), steps.end() - kLatestSteps);
  std::erase_if(steps, [&](const StepView* step) { return step->ended < now - 1min; });
  return steps;
}

}  // namespace weft
