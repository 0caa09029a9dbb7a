#pragma once

#include <functional>
#include <future>

// Calls to a file system that may hang, made where they cannot hold up the application.
//
// A thread would not do. One that waits for a FUSE server, or for some disks, cannot be killed, and
// its process then never finishes exiting. So they are made by a child process that shares our
// memory. It sends no SIGCHLD, and the application's wait() does not see it.
namespace weft::clients {

// A child that shares the application's descriptors keeps them all open for as long as it hangs.
// One with none must first close its copies of the lowest 64, and can hang on any of those.
enum class Descriptors { kNone, kShared };

// The future is ready once the child has ended, and may be dropped before. The child can be killed
// at any moment, so `job` must take no lock and allocate nothing. If no thread can be started, the
// job is not run, and the future is not valid.
std::future<void> run_in_side_process(Descriptors descriptors, std::function<void()> job);

// The same with the application's descriptors, for a job that must be done even if the application
// exits at once. Throws if no thread can be started.
void leave_to_side_process(std::function<void()> job);

}  // namespace weft::clients
