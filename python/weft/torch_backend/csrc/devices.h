// Tensors on a GPU.
//
// The library copies them slice by slice beside the transfer, through an accessor that it polls.
// Slices go through pinned memory on Weft's own stream, and no thread waits for a late input. Once
// a call has ended, its output is there for every stream, and no stream uses its tensors any more.
#pragma once

#include "tensors.h"

namespace weft::pytorch {

// Those that the tensors are on, but for the CPU.
std::vector<c10::Device> devices_of(const Tensors& tensors);

// Throws if this thread is capturing a graph on their device, since no replay would make the call.
void require_no_capture(const Tensors& tensors);

// Null if all are on the CPU, and none has a lazy sign. Its copies follow all that this thread's
// stream has been given so far. It does not keep the tensors alive.
std::shared_ptr<const weft_polled_accessor> accessor_for(const Tensors& tensors);

}  // namespace weft::pytorch
