// Preloaded into a fabric or an application, this is steered by files in MACHINE_FAULTS:
//
//   suspended       While it exists, the machine has been suspended for an hour.
//   folders-fail    While it exists, syncs of the folder for received files fail.
//   intents-lag     While it exists, making the folder of all intents takes two seconds.
//   written-before, replaced-before, moved-aside-before, written-after
//                   Each happens once, to a file as it is renamed to "latest", and is then removed.
//   stops-at-rename Likewise, the daemon stops just after that rename.
//   written-in-its-tick
//                   Likewise, it is written to after that rename, within the same tick.
//   replaced-soon   Likewise, another file with its times takes the name a tick later.
//   no-watches      While it exists, inotify has no watch to spare.
//   failures-lag    While it exists, opening the list of failed sends takes a fifth of a second.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <signal.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static char* path_of(const char* fault, char path[PATH_MAX]) {
  snprintf(path, PATH_MAX, "%s/%s", getenv("MACHINE_FAULTS"), fault);
  return path;
}

static int is_on(const char* fault) {
  char path[PATH_MAX];
  return access(path_of(fault, path), F_OK) == 0;
}

static void spoil_once(const char* fault, int folder, const char* name, int replaces) {
  char path[PATH_MAX];
  if (unlink(path_of(fault, path)) != 0) return;
  if (replaces) unlinkat(folder, name, 0);
  const int file = openat(folder, name, O_WRONLY | O_CREAT, 0644);
  write(file, "spoilt", 6);
  close(file);
}

// The rename has stamped the file that it replaced, if there was one, and the source's folder.
static void write_in_tick_of_rename(int from_folder, int to_folder, const char* to) {
  struct stat stamped;
  if (fstatat(from_folder, "../replaced", &stamped, 0) != 0) fstatat(from_folder, ".", &stamped, 0);
  spoil_once("written-in-its-tick", to_folder, to, 0);
  utimensat(to_folder, to, (struct timespec[]){stamped.st_ctim, stamped.st_ctim}, 0);
}

static void replace_keeping_times(int folder, const char* name) {
  struct stat received;
  fstatat(folder, name, &received, 0);
  usleep(11000);  // The slowest tick is 10 ms.
  spoil_once("replaced-soon", folder, name, 1);
  utimensat(folder, name, (struct timespec[]){received.st_atim, received.st_mtim}, 0);
}

int renameat(int from_folder, const char* from, int to_folder, const char* to) {
  if (strcmp(to, "latest") != 0) return renameat2(from_folder, from, to_folder, to, 0);
  spoil_once("written-before", from_folder, from, 0);
  spoil_once("replaced-before", from_folder, from, 1);
  if (is_on("moved-aside-before")) renameat2(from_folder, from, from_folder, "../aside", 0);
  spoil_once("moved-aside-before", from_folder, from, 0);
  // Stamps order nothing within one tick.
  if (is_on("no-watches") || is_on("stops-at-rename")) usleep(30000);
  const int result = renameat2(from_folder, from, to_folder, to, 0);
  if (is_on("written-in-its-tick")) write_in_tick_of_rename(from_folder, to_folder, to);
  if (is_on("replaced-soon")) replace_keeping_times(to_folder, to);
  char path[PATH_MAX];
  if (unlink(path_of("stops-at-rename", path)) == 0) raise(SIGSTOP);
  if (result == 0) spoil_once("written-after", to_folder, to, 0);
  return result;
}

int inotify_add_watch(int events, const char* path, uint32_t mask) {
  errno = ENOSPC;
  return is_on("no-watches") ? -1 : (int)syscall(SYS_inotify_add_watch, events, path, mask);
}

int openat(int folder, const char* name, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  const mode_t mode = va_arg(rest, mode_t);
  va_end(rest);
  if (strncmp(name, "failed.", 7) == 0 && is_on("failures-lag")) usleep(200000);
  return (int)syscall(SYS_openat, folder, name, flags, mode);
}

int mkdir(const char* path, mode_t mode) {
  if (strcmp(basename(path), "intents") == 0 && is_on("intents-lag")) sleep(2);
  return mkdirat(AT_FDCWD, path, mode);
}

int clock_gettime(clockid_t clock, struct timespec* time) {
  static _Atomic(typeof(&clock_gettime)) real;
  if (real == NULL) real = (typeof(&clock_gettime))dlsym(RTLD_NEXT, "clock_gettime");
  const int result = real(clock, time);
  if (clock == CLOCK_BOOTTIME && is_on("suspended")) time->tv_sec += 3600;
  return result;
}

int fdatasync(int file) {
  char link[64];
  char path[PATH_MAX] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  if (readlink(link, path, sizeof path - 1) > 0 && strcmp(basename(path), "received") == 0 &&
      is_on("folders-fail")) {
    errno = EIO;
    return -1;
  }
  return ((typeof(&fdatasync))dlsym(RTLD_NEXT, "fdatasync"))(file);
}
