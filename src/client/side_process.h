#pragma once

#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>

#include "core/base/time.h"

// Calls to a file system that may hang, made where they cannot hold up the application.
//
// A thread would not do. One that waits for a FUSE server, or for some disks, cannot be killed, and
// its process then never finishes exiting. So they are made by a child process that shares our
// memory. It sends no SIGCHLD, and the application's wait() does not see it.
namespace weft::clients {

// A child that shares the application's descriptors keeps them all open for as long as it hangs.
// One with none must first close its copies of the lowest 64, and can hang on any of those.
enum class Descriptors { kNone, kShared };

// Gives this thread an empty table of descriptors of its own, unless a sandbox forbids it. It takes
// no lock and allocates nothing.
bool leave_applications_descriptors();

bool has_thread_sanitizer();  // In the application, however this library was built.

// Not a future, whose ordering an application's ThreadSanitizer cannot see inside this library.
class ProcessEnd {
 public:
  ~ProcessEnd() { const std::lock_guard lock(mutex_); }  // Nor does it see who was the last owner.

  void announce();
  bool wait(Duration at_most);  // Returns whether it has come.

 private:
  std::mutex mutex_;
  std::condition_variable announced_;
  bool has_come_ = false;
};

// The end need not be waited for. The child can be killed at any moment, so `job` must take no lock
// and allocate nothing. If no thread can be started, the job is not run, and the result is null.
std::shared_ptr<ProcessEnd> run_in_side_process(Descriptors descriptors, std::function<void()> job);

// The same with the application's descriptors, for a job that must be done even if the application
// exits at once. Throws if no thread can be started.
void leave_to_side_process(std::function<void()> job);

}  // namespace weft::clients
