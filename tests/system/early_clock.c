// Preloaded into a fabric, this sets the calendar back by an hour for each process that starts
// while the file that $EARLY_CLOCK names exists.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

static time_t seconds_early;

__attribute__((constructor)) static void decide(void) {
  const char* const file = getenv("EARLY_CLOCK");
  if (file != NULL && access(file, F_OK) == 0) seconds_early = 3600;
}

int clock_gettime(clockid_t clock, struct timespec* time) {
  static typeof(&clock_gettime) real;
  if (real == NULL) real = (typeof(&clock_gettime))dlsym(RTLD_NEXT, "clock_gettime");
  const int status = real(clock, time);
  if (clock == CLOCK_REALTIME) time->tv_sec -= seconds_early;
  return status;
}
