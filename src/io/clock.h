#pragma once

#include <cstdint>
#include <ctime>
#include <span>

#include "core/base/calendar.h"
#include "core/base/time.h"

namespace weft {

// The time since this machine started, which all its processes agree on.
Instant clock_now();

// What that leaves out: the time for which the machine has been suspended.
Duration time_suspended();

// Turns that time into the date, by the machine's wall clock as it is set now.
Calendar read_calendar();

// The processor time that this thread has used.
Duration thread_time();

void sleep_until(Instant time);

timespec to_timespec(Duration duration);

// From the kernel, so that no two incarnations of a node draw the same, whatever their disks hold.
void fill_with_entropy(std::span<std::byte> bytes);
uint64_t fresh_seed();

}  // namespace weft
