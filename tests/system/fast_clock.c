// Preloaded into an application, this makes libweft's timeouts pass SPEED times as fast as its
// daemon's. The library waits a second before it gives up on a frozen daemon, which would leave a
// test of that moment one try a second.
#define _GNU_SOURCE
#include <poll.h>
#include <signal.h>
#include <stdint.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static const int64_t kSecond = 1000000000;

static int64_t nanoseconds_of(const struct timespec* time) {
  return time->tv_sec * kSecond + time->tv_nsec;
}

static struct timespec time_of(int64_t nanoseconds) {
  return (struct timespec){nanoseconds / kSecond, nanoseconds % kSecond};
}

int clock_gettime(clockid_t clock, struct timespec* time) {
  const long result = syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_MONOTONIC) *time = time_of(nanoseconds_of(time) * SPEED);
  return (int)result;
}

int ppoll(struct pollfd* awaited, nfds_t count, const struct timespec* timeout,
          const sigset_t* mask) {
  struct timespec shorter = time_of(timeout ? nanoseconds_of(timeout) / SPEED : 0);
  return (int)syscall(SYS_ppoll, awaited, count, timeout ? &shorter : NULL, mask, sizeof(uint64_t));
}
