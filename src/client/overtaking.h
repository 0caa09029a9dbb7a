#pragma once

#include <memory>
#include <vector>

#include "client/buffers.h"
#include "client/copy_meter.h"
#include "core/base/result.h"

namespace weft::clients {

struct Operation;

// An earlier call that has yet to read or write bytes which a receive is about to write.
struct Overtaken {
  Operation* call = nullptr;
  bool reads_input = false;

  // They take effect only once the receive has written.
  std::shared_ptr<const Diversion> input;
  std::shared_ptr<const Diversion> output;
};

struct Overtaking {
  Buffers taken;
  std::vector<Overtaken> calls;

  // Makes their diversions, and saves what they have yet to read of those bytes. It needs no lock,
  // but the calls must stand still.
  Status prepare(const CopyMeter& meter);
};

}  // namespace weft::clients
