#include "io/process.h"

#include <poll.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <fstream>

#include "io/descriptor.h"

namespace weft {

pid_t process_of_peer(int socket) {
  ucred peer{};
  socklen_t size = sizeof peer;
  return getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0 ? peer.pid : 0;
}

uint64_t own_pid_namespace() {
  struct stat status {};
  return stat("/proc/self/ns/pid", &status) == 0 ? status.st_ino : 0;
}

bool has_process_ended(pid_t process) {
  const Descriptor handle(static_cast<int>(syscall(SYS_pidfd_open, process, 0)));
  if (!handle.is_open()) return errno == ESRCH;
  pollfd ending{handle.get(), POLLIN, 0};
  return poll(&ending, 1, 0) == 1;
}

uint64_t read_boot_id() {
  uint64_t id = 0;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> std::hex >> id;
  return id;
}

}  // namespace weft
