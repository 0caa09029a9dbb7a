#pragma once

#include "core/base/result.h"
#include "core/base/time.h"
#include "lab/testbed/messages.pb.h"

namespace weft::testbed {

inline int64_t ticks_of(Instant time) {
  return time.time_since_epoch().count();
}

inline Instant instant_of(int64_t ticks) {
  return Instant(Duration(ticks));
}

inline Failure failure_of(const Error& error) {
  Failure failure;
  failure.set_code(static_cast<int>(error.code));
  failure.set_message(error.message);
  return failure;
}

inline Error error_of(const Failure& failure) {
  return {static_cast<ErrorCode>(failure.code()), failure.message()};
}

inline AgentReply reply_of(const Error& error) {
  AgentReply reply;
  *reply.mutable_failure() = failure_of(error);
  return reply;
}

// For a job with `survive`.
Ended ended_on(int host, const Ended& ended);

// Combines the outcomes of one step on different ranks. If all succeeded, the step ended with the
// latest of them. Otherwise it ended with the earliest failure.
void merge_into(Ended& all, const Ended& part);

// Combines the checks of one step by different ranks. Digests that differ count as a wrong result.
void merge_into(Prepared& all, const Prepared& part);

// For when every rank's check has been merged.
uint64_t wrong_results(const Prepared& all);

}  // namespace weft::testbed
