#include "lab/testbed/rank/task.h"

#include "io/clock.h"

namespace weft::testbed {

Ended ended_now(const Status& status) {
  Ended ended;
  ended.set_time(ticks_of(clock_now()));
  if (!status) *ended.mutable_failure() = failure_of(status.error());
  return ended;
}

}  // namespace weft::testbed
