#pragma once

#include "core/base/disk.h"
#include "io/clock.h"

namespace weft {

// For a daemon that is starting, and has no event loop on this thread.
template <typename Value>
Result<Value> finish(DiskTaskOf<Value> task) {
  while (true) {
    if (std::optional<Result<Value>> outcome = task->poll(clock_now())) return std::move(*outcome);
    sleep_until(clock_now() + 50us);
  }
}

}  // namespace weft
