// Preloaded into a fabric, this gives each daemon a disk that works without a pause, but slowly.
// As with a page cache, a write returns at once, and a sync waits for what was written before it.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

static const double kWriteBytesPerSecond = 4e6;
static const double kReadBytesPerSecond = 50e6;

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static double written_at;
static double read_at;

static double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return (double)time.tv_sec + (double)time.tv_nsec * 1e-9;
}

// Queues work behind what the disk has already, and returns when all will be done.
static double queue(double* done_at, double seconds) {
  pthread_mutex_lock(&lock);
  const double start = now() - 0.002;  // Oversleeping costs the disk no time.
  const double end = *done_at = (*done_at > start ? *done_at : start) + seconds;
  pthread_mutex_unlock(&lock);
  return end;
}

static void sleep_until(double time) {
  while (now() < time) usleep(200);
}

// Only a file's bulk is slow: a journal does not wait for it.
static void wait_for_writes(int file) {
  char link[64];
  char path[512] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/partial/")) {
    sleep_until(queue(&written_at, 0));
  }
}

#define REAL(call) ((__typeof__(&call))dlsym(RTLD_NEXT, #call))

ssize_t pread(int file, void* bytes, size_t count, off_t offset) {
  sleep_until(queue(&read_at, (double)count / kReadBytesPerSecond));
  return REAL(pread)(file, bytes, count, offset);
}

ssize_t pwrite(int file, const void* bytes, size_t count, off_t offset) {
  queue(&written_at, (double)count / kWriteBytesPerSecond);
  return REAL(pwrite)(file, bytes, count, offset);
}

int fdatasync(int file) {
  wait_for_writes(file);
  return REAL(fdatasync)(file);
}

int fsync(int file) {
  wait_for_writes(file);
  return REAL(fsync)(file);
}
