// Keeps daemon threads out of the interpreter's way while the process exits.
//
// Python ends a thread that asks for the GIL during finalization by unwinding its stack, and that
// aborts the process if the thread is on its way out of PyTorch.
#pragma once

namespace weft::pytorch {

// This thread uses the backend, so await_other_threads() must allow for it.
void note_calling_thread();

// Holds a daemon thread back once the exit has begun. It is let go after a while unless Python is
// finalizing by then, since a later exit handler may join it.
void pause_if_exiting();

void begin_exit();
bool is_exiting();

// Gives the threads that use the backend a moment to pause or to end.
void await_other_threads();

}  // namespace weft::pytorch
