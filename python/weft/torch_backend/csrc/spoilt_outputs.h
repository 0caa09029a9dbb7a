// A failed call's output is spoilt until the script has learnt of the failure, and no call may read
// it meanwhile. The library has the same rule, but cannot keep it here: process groups have
// connections of their own, and the backend takes errors from it long before the script asks.
#pragma once

#include "task.h"

namespace weft::pytorch::spoilt_outputs {

// The library has the task, which will overwrite `outputs`, or spoil them anew.
void note_launch(const std::shared_ptr<Task>& task, const Buffers& outputs);
void note_end(const Task& task);

// Until `failure`'s first receipt is signed, or their tensors are freed.
void add(const Buffers& outputs, const Error& failure);

// Finds the failures that nobody has taken from the library yet. No group's lock may be held.
void look_for_failures_outside(const Group& reader);
void look_for_failures_in(const Group& group);

// The error for a call of `reader` that reads `inputs`, if any. Its own failure does not count,
// since the call gets that anyway.
std::optional<Error> refusal_to_read(const Buffers& inputs, const Group& reader);

}  // namespace weft::pytorch::spoilt_outputs
