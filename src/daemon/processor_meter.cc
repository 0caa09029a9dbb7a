#include "daemon/processor_meter.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <utility>

#include "io/clock.h"
#include "io/cores.h"

namespace weft {
namespace {

constexpr Duration kThreadPeriod = 20ms;
constexpr Duration kLeastThreadPeriod = 2ms;  // For a reading at the end of a call.
constexpr Duration kMachinePeriod = 250ms;

// The run queue knows nothing of a stopped process or a stolen core, but a timer that fires this
// late shows both.
constexpr Duration kLateTimer = 4ms;

std::array<Duration, 2> read_machine() {
  const MachineTimes times = read_machine_times();
  static const int64_t cores = std::max(sysconf(_SC_NPROCESSORS_ONLN), 1L);
  return {from_seconds(times.stolen_seconds / cores), from_seconds(times.disk_seconds / cores)};
}

}  // namespace

ProcessorMeter::Totals::Pair ProcessorMeter::Totals::at(Instant now) const {
  if (span_ <= 0s) return totals_;
  const double part = std::min(ratio(now - read_at_, span_), 1.0);
  return {totals_[0] + scaled(increase_[0], part), totals_[1] + scaled(increase_[1], part)};
}

ProcessorMeter::Totals::Pair ProcessorMeter::Totals::increase_to(const Pair& reading) const {
  return {reading[0] - reading_[0], reading[1] - reading_[1]};
}

void ProcessorMeter::Totals::restart(const Pair& reading, Instant now) {
  reading_ = reading;
  read_at_ = now;
  span_ = 0s;
}

void ProcessorMeter::Totals::advance(const Pair& reading, Instant now) {
  increase_ = increase_to(reading);
  totals_ = {totals_[0] + increase_[0], totals_[1] + increase_[1]};
  reading_ = reading;
  span_ = now - std::exchange(read_at_, now);
}

ProcessorMeter::Totals::Pair ProcessorMeter::read_thread() {
  if (!schedule_statistics_.is_open()) {
    schedule_statistics_ = Descriptor(open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC));
  }
  // Nanoseconds on a core as of the last tick, and then those on the run queue.
  std::array<char, 80> text{};
  char* second = text.data();
  if (pread(schedule_statistics_.get(), text.data(), text.size() - 1, 0) > 0) {
    std::strtoll(text.data(), &second, 10);
  }
  return {thread_time(), std::strtoll(second, nullptr, 10) * 1ns};
}

void ProcessorMeter::measure(LaneMeter& lane, Instant now, Duration overdue) {
  const bool begins = !std::exchange(was_busy_, lane.operations > 0);
  const Duration age = now - thread_.read_at();
  const bool was_late = overdue > kLateTimer && !begins;
  if (begins && age > kThreadPeriod) {
    thread_.restart(read_thread(), now);
  } else if (was_late || age > (was_busy_ ? kThreadPeriod : kLeastThreadPeriod)) {
    const Totals::Pair reading = read_thread();
    const auto [computing, queued] = thread_.increase_to(reading);
    if (was_late) paused_ += std::max(overdue - computing - queued, Duration());
    thread_.advance(reading, now);

    const Duration machine_age = now - machine_.read_at();
    if (machine_age > 2 * kMachinePeriod + age) {
      machine_.restart(read_machine(), now);
    } else if (machine_age > kMachinePeriod) {
      machine_.advance(read_machine(), now);
    }
  }
  const auto [computing, without_core] = thread_.at(now);
  const auto [stolen, on_disk] = machine_.at(now);
  lane.processor = {computing, without_core, paused_, stolen, on_disk};
}

}  // namespace weft
