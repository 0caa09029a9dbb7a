// Preloaded into a fabric, this gives each process a disk that is sound, and slow.
//
// What is written to a partial file goes to the cache at once, and is written back at a steady
// rate, which a sync of that file waits for. Files in a folder called "slow" are read at a steady
// rate, which all readers share. In one called "crawling" each read takes its turn for a fifth of a
// second, and in one called "stuck" none returns.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <limits.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

static const double kWriteRate = 8e6;  // Bytes a second.
static const double kReadRate = 16e6;

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static double busy_until;

static double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return (double)time.tv_sec + (double)time.tv_nsec * 1e-9;
}

// Returns when the disk will have done this work, and all before it.
static double add_work(double seconds) {
  pthread_mutex_lock(&lock);
  const double start = now();
  const double end = busy_until = (busy_until > start ? busy_until : start) + seconds;
  pthread_mutex_unlock(&lock);
  return end;
}

static void wait_until(double time) {
  const double left = time - now();
  if (left > 0) usleep((useconds_t)(left * 1e6));
}

static int is_under(int file, const char* folder) {
  char link[64];
  char path[PATH_MAX] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  return readlink(link, path, sizeof path - 1) > 0 && strstr(path, folder) != NULL;
}

ssize_t pread(int file, void* bytes, size_t count, off_t at) {
  const ssize_t got = ((typeof(&pread))dlsym(RTLD_NEXT, "pread"))(file, bytes, count, at);
  if (is_under(file, "/crawling/")) wait_until(add_work(0.2));
  while (is_under(file, "/stuck/")) pause();
  if (got > 0 && is_under(file, "/slow/")) wait_until(add_work((double)got / kReadRate));
  return got;
}

ssize_t pwrite(int file, const void* bytes, size_t count, off_t at) {
  if (is_under(file, "/partial/")) add_work((double)count / kWriteRate);
  return ((typeof(&pwrite))dlsym(RTLD_NEXT, "pwrite"))(file, bytes, count, at);
}

int fdatasync(int file) {
  if (is_under(file, "/partial/")) wait_until(add_work(0));
  return ((typeof(&fdatasync))dlsym(RTLD_NEXT, "fdatasync"))(file);
}

// So that the reads of other files are ahead of a stuck one's.
int fstat(int file, struct stat* facts) {
  if (is_under(file, "/stuck/")) usleep(100000);
  return ((typeof(&fstat))dlsym(RTLD_NEXT, "fstat"))(file, facts);
}
