#pragma once

#include <memory>
#include <string>

#include "threads.h"
#include "weft.h"

namespace weft::pytorch {

// It lasts as long as any group, request or tensor needs it.
using Connection = std::shared_ptr<weft_client>;

// A connection gives a frozen daemon up for all its groups at once, so a group shares one only if
// the process has many, or the daemon takes no more. Waits for a daemon that restarts.
Connection connect(const std::string& socket, Seconds timeout);

// So that this process's ranks count as having left, although some connections are still in use.
void prepare_connections_for_exit();

}  // namespace weft::pytorch
