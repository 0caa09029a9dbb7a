// Preloaded into a fabric or an application, this is steered by files in MACHINE_FAULTS:
//
//   suspended       While it exists, the machine has been suspended for an hour.
//   folders-fail    While it exists, syncs of the folder for received files fail.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

static int is_on(const char* fault) {
  char path[PATH_MAX];
  snprintf(path, sizeof path, "%s/%s", getenv("MACHINE_FAULTS"), fault);
  return access(path, F_OK) == 0;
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
