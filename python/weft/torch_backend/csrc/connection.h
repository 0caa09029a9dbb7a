#pragma once

#include <memory>
#include <string>

#include "threads.h"
#include "weft.h"

namespace weft::pytorch {

struct Timeouts {
  Seconds without_progress{};
  Seconds for_unreachable_host{};  // Or zero, to wait for one as for anything else.
};

// It lasts as long as any group, request or tensor needs it.
using Connection = std::shared_ptr<weft_client>;

// A connection gives a frozen daemon up for all its groups at once. So a group shares one only if
// the process has many and one of them is for the same timeout, or if no other can be had. Waits
// for a daemon that is down or paused.
Connection connect(const std::string& socket, Timeouts timeouts);
Connection connect_unshared(const std::string& socket, Timeouts timeouts);

// That it was opened for.
Seconds timeout_of(const Connection& connection);

// So that this process's ranks count as having left, although some connections are still in use.
void prepare_connections_for_exit();

}  // namespace weft::pytorch
