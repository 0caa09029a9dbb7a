#pragma once

#include <sys/types.h>

#include <cstdint>

namespace weft {

// The process that connected this Unix socket's other end, or 0 if it cannot be seen from here.
pid_t process_of_peer(int socket);

// What gives process ids their meaning here. No two namespaces that exist at once have the same.
uint64_t own_pid_namespace();

// True only when that is certain. A process that its parent has yet to reap has ended.
bool has_process_ended(pid_t process);

// The kernel draws a new one each time that the machine starts.
uint64_t read_boot_id();

}  // namespace weft
