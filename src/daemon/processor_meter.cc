#include "daemon/processor_meter.h"

#include <fcntl.h>
#include <pthread.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <utility>

#include "io/clock.h"
#include "io/cores.h"

namespace weft {
namespace {

constexpr Duration kThreadPeriod = 20ms;
constexpr Duration kMachinePeriod = 500ms;

// Waking the worker costs some 30 us, so the longer a lane is busy, the less often it does.
constexpr Duration kUsualWorkerPeriod = 200ms;
constexpr Duration kLongestWorkerPeriod = 1s;

// A call that is shorter is not worth a reading at its end, nor waking the worker.
constexpr Duration kLeastThreadPeriod = 2ms;

// The run queue knows nothing of a stopped process or a stolen core, but a timer that fires this
// late shows both.
constexpr Duration kLateTimer = 4ms;

}  // namespace

Duration ProcessorMeter::Total::at(Instant now) const {
  if (span_ <= 0s) return total_;
  return total_ + scaled(increase_, std::clamp(ratio(now - read_at_, span_), 0.0, 1.0));
}

Duration ProcessorMeter::Total::advance(Duration reading, Instant now, Instant since) {
  // A process that is out of descriptors reads zeros.
  const bool counts = read_at_ >= since && reading_ > 0s && reading >= reading_;
  increase_ = counts ? reading - reading_ : Duration();
  span_ = counts ? now - read_at_ : Duration();
  total_ += increase_;
  reading_ = reading;
  read_at_ = now;
  return increase_;
}

ProcessorMeter::ProcessorMeter()
    : schedule_statistics_(open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC)) {}

void ProcessorMeter::read_files(bool of_machine) {
  // It would bear the name of its lane.
  thread_local const bool is_named = pthread_setname_np(pthread_self(), "weft-meter") == 0;
  static_cast<void>(is_named);

  // Nanoseconds on a core as of the last tick, and then those on the run queue.
  std::array<char, 80> text{};
  char* second = text.data();
  const Instant now = clock_now();
  if (pread(schedule_statistics_.get(), text.data(), text.size() - 1, 0) > 0) {
    std::strtoll(text.data(), &second, 10);
  }
  reading_ = {now, std::strtoll(second, nullptr, 10) * 1ns, of_machine};
  if (of_machine) {
    const MachineTimes times = read_machine_times();
    const auto cores = static_cast<double>(std::max(sysconf(_SC_NPROCESSORS_ONLN), 1L));
    reading_.stolen = from_seconds(times.stolen_seconds / cores);
    reading_.on_disk = from_seconds(times.disk_seconds / cores);
  }
  errand_.store(Errand::kDone, std::memory_order_release);
}

void ProcessorMeter::take_reading() {
  errand_.store(Errand::kNone, std::memory_order_relaxed);
  const Duration queued = queued_.advance(reading_.queued, reading_.at, busy_since_);
  const Duration explained = std::min(unsettled_, queued);
  part_queued_ = unsettled_ > 0s ? std::optional(ratio(explained, unsettled_)) : std::nullopt;
  paused_ -= explained;
  unsettled_ = reading_.at >= late_at_ ? Duration() : unsettled_ - explained;
  if (!reading_.has_machine) return;
  stolen_.advance(reading_.stolen, reading_.at, busy_since_ - kMachinePeriod);
  on_disk_.advance(reading_.on_disk, reading_.at, busy_since_ - kMachinePeriod);
}

void ProcessorMeter::measure(LaneMeter& lane, Instant now, Duration overdue) {
  const bool begins = !std::exchange(was_busy_, lane.operations > 0);
  if (begins && now - kThreadPeriod > idle_since_) {
    busy_since_ = now;
    part_queued_.reset();
  }
  if (!was_busy_) idle_since_ = now;

  const bool was_late = overdue > kLateTimer && !begins;
  const Duration period = was_busy_ ? kThreadPeriod : kLeastThreadPeriod;
  if (was_late || computing_.read_at() < std::max(busy_since_, now - period)) {
    const Duration computing = computing_.advance(thread_time(), now, busy_since_);
    if (was_late && overdue > computing) {
      paused_ += overdue - computing;
      unsettled_ += overdue - computing;
      late_at_ = now;
    }
  }

  if (errand_.load(std::memory_order_acquire) == Errand::kDone) take_reading();
  // A thread that is late again and again has the least time to spare, and the same cause as
  // before.
  const bool needs_cause = unsettled_ > 0s && !part_queued_;
  const Duration busy = now - busy_since_;
  const Duration most = std::clamp(busy / 8, kUsualWorkerPeriod, kLongestWorkerPeriod);
  const Duration between =
      std::clamp(busy / 2, kThreadPeriod, needs_cause ? 2 * kThreadPeriod : most);
  const bool is_due = queued_.read_at() < std::max(busy_since_, now - between);
  if (is_due && was_busy_ && now > busy_since_ + kLeastThreadPeriod &&
      errand_.load(std::memory_order_relaxed) == Errand::kNone) {
    errand_.store(Errand::kAway, std::memory_order_relaxed);
    worker_.run_once(
        [this, of_machine = stolen_.read_at() < now - kMachinePeriod] { read_files(of_machine); });
  }

  // A wait that has been seen must not be guessed at as well.
  const Duration likely_queued = scaled(unsettled_, part_queued_.value_or(0));
  lane.processor = {computing_.at(now),
                    queued_.at(unsettled_ > 0s ? queued_.read_at() : now) + likely_queued,
                    paused_ - likely_queued, stolen_.at(now), on_disk_.at(now)};
}

}  // namespace weft
