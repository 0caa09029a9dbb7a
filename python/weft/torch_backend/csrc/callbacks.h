// Runs futures' callbacks so that the collectives which they start have one order on all ranks.
//
// Ranks match collectives by their order alone. A callback that is added to a finished future runs
// at once, in its place in the script. One that is added earlier runs later and on another thread,
// and which of these happens differs between ranks. So a thread that has taken a collective's
// future starts no other collective, and takes no other such future, until the callbacks have run.
// It may compute meanwhile.
//
// Starting its next collective in the background instead would not do: the script might add a
// callback after that call, and PyTorch does not tell a backend when one is added.
#pragma once

#include "task.h"

namespace weft::pytorch {

// Calls `complete`, which runs a future's callbacks, once the task has ended.
void complete_future(const std::shared_ptr<Task>& task, std::function<void()> complete);

// Waits for the callbacks that come before a collective, and for the calls that write `read`.
void await_turn(Group& group, const Buffers& read);

// Group::start, once the callbacks that come before it have run.
std::shared_ptr<Task> start_in_turn(Group& group, Call call);

bool is_in_callback();

}  // namespace weft::pytorch
