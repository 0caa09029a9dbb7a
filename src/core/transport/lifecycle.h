#pragma once

#include "core/transport/request.h"

namespace weft {

class Operation;

// What the transport's parts may ask it to do with an operation. Each call may end that operation
// and others, so a caller looks them up afresh afterwards.
class Lifecycle {
 public:
  virtual ~Lifecycle() = default;

  // Must follow every call that may have finished the operation or brought its deadline forward.
  virtual void follow_up(Operation& operation, Instant now) = 0;

  // Fails its group, here and on its other hosts.
  virtual void abort_group_of(const Operation& operation, const Error& error, Instant now) = 0;

  // Removes it, with no harm to its group.
  virtual void end(const Operation& operation, Completion completion) = 0;
};

}  // namespace weft
