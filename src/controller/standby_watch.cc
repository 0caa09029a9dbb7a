#include "controller/standby_watch.h"

#include <condition_variable>

#include "io/clock.h"

namespace weft {
namespace {

using nlohmann::json;

constexpr std::chrono::seconds kPeriod{1};

bool has_standbys(const ControllerDriver& driver) {
  return driver.self() != kReadOnlyController && driver.cluster().settings().controllers > 1;
}

}  // namespace

StandbyWatch::StandbyWatch(ControllerDriver& driver) : driver_(driver) {
  if (!has_standbys(driver)) return;
  thread_ = std::jthread([this](const std::stop_token& stop) { watch(stop); });
}

void StandbyWatch::watch(const std::stop_token& stop) {
  std::mutex idle;
  std::unique_lock lock(idle);
  std::condition_variable_any stopping;
  while (!stopping.wait_for(lock, stop, kPeriod, [&] { return stop.stop_requested(); })) refresh();
}

void StandbyWatch::refresh() {
  if (!has_standbys(driver_)) return;
  const Instant began = clock_now();
  const json own = driver_.summary();
  Summaries summaries;
  if (own.value("serving", false)) summaries = ask_each_controller(driver_.cluster(), own);
  // The other may be its successor.
  if (!driver_.summary().value("serving", false)) summaries.clear();
  json problems = json::array();
  try {
    problems = find_unfit_standbys(driver_.cluster(), own, summaries);
  } catch (const json::exception&) {
    return;  // One bad answer must not end the controller.
  }
  const std::scoped_lock lock(mutex_);
  if (began < looked_at_) return;
  looked_at_ = began;
  problems_ = std::move(problems);
  leads_alone_ = check_only_one_leads(summaries);
}

json StandbyWatch::problems() {
  const std::scoped_lock lock(mutex_);
  return problems_;
}

Status StandbyWatch::check_leads_alone() {
  const auto last_seen = [this] {
    const std::scoped_lock lock(mutex_);
    return leads_alone_;
  };
  if (last_seen()) return {};
  refresh();
  return last_seen();
}

}  // namespace weft
