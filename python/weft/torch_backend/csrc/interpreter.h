// All that the backend asks of Python.
#pragma once

#include <ATen/core/Tensor.h>

#include <exception>
#include <functional>
#include <optional>
#include <string>
#include <vector>

namespace weft::pytorch::interpreter {

// So that an Error is raised as its class in the package `weft`.
void register_errors();

// For an Error that is returned and not thrown: the same class, if Python is the caller.
std::exception_ptr for_caller(const std::exception_ptr& failure);

// On the main thread, runs the handlers of the signals that have come, and throws what they raise.
void run_signal_handlers();

// The same for Ctrl-C alone, and only if the script has no handler of its own for that. For waits
// inside a call: a handler that destroyed the group there would wait in PyTorch for that very call.
void raise_keyboard_interrupt();

// PyTorch calls some functions that wait, such as Work::result, with the GIL held.
void without_gil(const std::function<void()>& wait);

// Does nothing once the interpreter is finalizing.
void with_gil(const std::function<void()>& work);

// Whether the future that this thread is taking may be given callbacks that start collectives.
bool callbacks_may_start_collectives();

// For a group that this thread is destroying: see exits.py.
struct Leaving {
  std::optional<std::string> error;
  double patience_seconds = 0;
  bool leaves_all_groups = false;
};
Leaving how_to_leave();

// The script's complex tensor, if PyTorch has passed this sparse one in its place, or else itself.
at::Tensor original_of(const at::Tensor& sparse);

// Once a backend has other ranks.
void note_new_ranks();

// Once the backend with this handle has been reconfigured.
void note_reordering(const std::string& handle, const std::vector<std::string>& handles,
                     const std::vector<int>& first_ranks);

// Whether this is one of Python's threads, and not the main one.
bool is_secondary_thread();

// From then on, a thread that asks for the GIL takes the process down.
bool is_finalizing();

}  // namespace weft::pytorch::interpreter
