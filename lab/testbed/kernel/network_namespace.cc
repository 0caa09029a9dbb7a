#include "lab/testbed/kernel/network_namespace.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sched.h>

#include "io/thread.h"

namespace weft {
namespace {

// A thread that is thrown away never has to find its way back to the machine's own namespace.
Status on_new_thread(const std::function<Status()>& work) {
  Status status;
  start_without_signals([&] { status = work(); }).join();
  return status;
}

}  // namespace

Result<NetworkNamespace> NetworkNamespace::create() {
  Result<NetworkNamespace> made;
  const Status status = on_new_thread([&]() -> Status {
    if (unshare(CLONE_NEWNET) != 0) return system_error("cannot make a network namespace");
    made = open("/proc/thread-self/ns/net");
    return {};
  });
  if (!status) return status.error();
  return made;
}

Result<NetworkNamespace> NetworkNamespace::open(const std::filesystem::path& path) {
  NetworkNamespace opened;
  opened.descriptor_ = Descriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!opened.descriptor_.is_open()) return system_error("cannot open " + path.string());
  return opened;
}

std::filesystem::path NetworkNamespace::path() const {
  return fmt::format("/proc/{}/fd/{}", getpid(), descriptor_.get());
}

Status NetworkNamespace::enter(const std::function<Status()>& work) const {
  return on_new_thread([&]() -> Status {
    if (setns(descriptor_.get(), CLONE_NEWNET) == 0) return work();
    return system_error("cannot enter a network namespace");
  });
}

}  // namespace weft
