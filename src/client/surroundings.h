#pragma once

#include <functional>
#include <thread>

#include "core/base/result.h"
#include "io/clock.h"
#include "io/descriptor.h"

namespace weft::clients {

// All that a client's groups and calls depend on besides its daemon. A simulation gives its own.
struct Surroundings {
  std::function<Result<Descriptor>()> connect;
  std::function<Instant()> now = clock_now;
  std::function<uint64_t()> draw = fresh_seed;
  std::function<void()> yield;  // If given, a caller that waits does this in place of sleeping.
  // For a rank that leaves while another thread copies for it.
  std::function<void()> await_copy = [] { std::this_thread::sleep_for(200us); };
};

}  // namespace weft::clients
