#pragma once

#include <functional>
#include <memory>

#include "io/event_loop.h"
#include "lab/testbed/nodes/launcher.h"

namespace weft {

// Told now and then how many of the machine's nodes are not yet up, and a last time when none is.
// If it returns false the machine's nodes are stopped.
using StartProgress = std::function<bool(size_t waiting, size_t nodes)>;

// Makes something that uses the loop and the launcher for as long as the nodes run.
using Attachment = std::function<Result<std::shared_ptr<void>>(EventLoop&, Launcher&)>;

// Runs one machine's nodes until SIGINT, SIGTERM or SIGHUP, and restarts nodes that crash.
Status supervise(const Cluster& cluster, int machine, const StartProgress& progress,
                 const Attachment& attach);

}  // namespace weft
