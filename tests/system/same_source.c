// A sender's journal knows its source by path, device, inode and time of change, and no archive can
// hold those. Preloaded, this makes them the same everywhere for a file named "source" that lies in
// the working directory.
#define _GNU_SOURCE
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static const char kPath[] = "/proc/self/cwd/source";

static int leads_to_source(const char* link) {
  char target[PATH_MAX] = "";
  if (readlinkat(AT_FDCWD, link, target, sizeof target - 1) < 0) return 0;
  return strcmp(basename(target), "source") == 0;
}

ssize_t readlink(const char* link, char* target, size_t room) {
  if (!leads_to_source(link)) return readlinkat(AT_FDCWD, link, target, room);
  const size_t size = strnlen(kPath, room);
  memcpy(target, kPath, size);
  return (ssize_t)size;
}

// With COARSE_STAMPS set, it lies on a file system that stamps whole seconds.
int statx(int folder, const char* path, int flags, unsigned mask, struct statx* facts) {
  const int result = (int)syscall(SYS_statx, folder, path, flags, mask, facts);
  if (*path == '\0' && getenv("COARSE_STAMPS") != NULL) facts->stx_ctime.tv_nsec = 0;
  return result;
}

int fstat(int file, struct stat* facts) {
  if (fstatat(file, "", facts, AT_EMPTY_PATH) != 0) return -1;
  char link[32];
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  if (leads_to_source(link)) {
    facts->st_dev = facts->st_ino = 1;
    facts->st_ctim = facts->st_mtim = (struct timespec){1, 0};
  }
  return 0;
}
