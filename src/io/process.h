#pragma once

#include <sys/types.h>

namespace weft {

// The process that connected this Unix socket's other end, or 0 if it cannot be seen from here.
pid_t process_of_peer(int socket);

// True only when that is certain. A process that its parent has yet to reap has ended.
bool has_process_ended(pid_t process);

}  // namespace weft
