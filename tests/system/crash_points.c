// Preloaded into a fabric and an application, this counts their points: changes to a disk, and
// messages on a local socket. At a chosen one it stops some processes. In the folder CRASH_POINTS:
//
//   plan      A struct Plan, which the test fills in.
//   placed    Gets the first line of each file that is about to be renamed to "name...".
#define _GNU_SOURCE
#include <fcntl.h>
#include <limits.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

static struct Plan {
  _Atomic int points_left;
  int daemons[2];  // Whose points count, besides the application's.
  int victims[2];  // As for kill(), or 0.
} * plan;
static int is_application;

static int open_in_folder(const char* name, int flags) {
  char path[PATH_MAX];
  snprintf(path, sizeof path, "%s/%s", getenv("CRASH_POINTS"), name);
  return open(path, flags | O_CLOEXEC);
}

__attribute__((constructor)) static void map_plan(void) {
  const int file = open_in_folder("plan", O_RDWR);
  plan = mmap(NULL, sizeof *plan, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  close(file);
  is_application = getenv("IS_APPLICATION") != NULL;
}

static long point_after(long result) {
  const int counts = is_application || getpid() == plan->daemons[0] || getpid() == plan->daemons[1];
  if (result < 0 || !counts || --plan->points_left != 0) return result;
  // This process is stopped last.
  for (int step = 0; step < 2; ++step) {
    const int victim = plan->victims[is_application ? step : 1 - step];
    if (victim != 0) kill(victim, SIGSTOP);
  }
  return result;
}

ssize_t pwrite(int file, const void* bytes, size_t size, off_t offset) {
  return point_after(syscall(SYS_pwrite64, file, bytes, size, offset));
}

int fsync(int file) {
  return (int)point_after(syscall(SYS_fsync, file));
}

int fdatasync(int file) {
  return (int)point_after(syscall(SYS_fdatasync, file));
}

int unlinkat(int folder, const char* name, int flags) {
  return (int)point_after(syscall(SYS_unlinkat, folder, name, flags));
}

// Only local sockets are used with these flags.
ssize_t sendmsg(int socket, const struct msghdr* message, int flags) {
  const long result = syscall(SYS_sendmsg, socket, message, flags);
  return flags == MSG_NOSIGNAL ? point_after(result) : result;
}

ssize_t recvmsg(int socket, struct msghdr* message, int flags) {
  const long result = syscall(SYS_recvmsg, socket, message, flags);
  return flags == MSG_CMSG_CLOEXEC ? point_after(result) : result;
}

int renameat(int from_folder, const char* from, int to_folder, const char* to) {
  if (strncmp(to, "name", 4) == 0) {
    char line[64] = "";
    const int file = openat(from_folder, from, O_RDONLY);
    const int log = open_in_folder("placed", O_WRONLY | O_APPEND);
    if (read(file, line, sizeof line - 1) > 0) write(log, line, strcspn(line, "\n") + 1);
    close(log);
    close(file);
  }
  return (int)point_after(syscall(SYS_renameat2, from_folder, from, to_folder, to, 0));
}
