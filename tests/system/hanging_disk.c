// Preloaded into a fabric, this watches the file calls of host daemons, and can make them hang.
//
// It is steered through files in the folder that HANGING_DISK names:
//
//   watching        While it exists, each file call of a daemon's first thread, which is the one
//                   that serves packets, is noted in `packet-thread`.
//   hung            While it exists, calls on paths that begin with its text do not return. Each is
//                   noted in `waiting`.
//   syncing         While it exists, each sync is noted in `synced`.
//   controllers     While it exists, controllers count as daemons too.
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

// The helpers make raw system calls, so that they are not themselves watched.
static int open_control(const char* name, int flags) {
  char path[PATH_MAX];
  snprintf(path, sizeof path, "%s/%s", getenv("HANGING_DISK"), name);
  return (int)syscall(SYS_openat, AT_FDCWD, path, flags | O_CLOEXEC, 0600);
}

static int read_control(const char* name, char text[PATH_MAX]) {
  const int file = open_control(name, O_RDONLY);
  if (file < 0) return 0;
  const long length = syscall(SYS_read, file, text, PATH_MAX - 1);
  syscall(SYS_close, file);
  text[length > 0 ? length : 0] = '\0';
  return 1;
}

static void note(const char* name, const char* call, const char* path) {
  const int file = open_control(name, O_WRONLY | O_APPEND | O_CREAT);
  dprintf(file, "%s %s\n", call, path);
  syscall(SYS_close, file);
}

static int is_hung(const char* path) {
  char prefix[PATH_MAX];
  return read_control("hung", prefix) && strncmp(path, prefix, strlen(prefix)) == 0;
}

static int is_daemon(void) {
  char name[16] = "";
  char ignored[PATH_MAX];
  prctl(PR_GET_NAME, name);
  return strncmp(name, "weft-host", 9) == 0 ||
         (strcmp(name, "weft-controller") == 0 && read_control("controllers", ignored));
}

// The call is about `name`, which may be null, inside or as `descriptor`.
static void intercept(const char* call, int descriptor, const char* name) {
  if (!is_daemon()) return;
  const int saved_errno = errno;
  char path[2 * PATH_MAX] = "";
  if (name == NULL || name[0] != '/') {
    char link[64];
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    syscall(SYS_readlinkat, AT_FDCWD, descriptor == AT_FDCWD ? "/proc/self/cwd" : link, path,
            PATH_MAX - 2);
    if (name != NULL) strcat(path, "/");
  }
  if (name != NULL) strncat(path, name, PATH_MAX - 1);

  // Sockets and the like have no path, and shared memory is no disk.
  if (path[0] == '/' && strncmp(path, "/memfd:", 7) != 0) {
    char ignored[PATH_MAX];
    if (gettid() == getpid() && read_control("watching", ignored)) {
      note("packet-thread", call, path);
    }
    if (strstr(call, "sync") && read_control("syncing", ignored)) note("synced", call, path);
    if (is_hung(path)) note("waiting", call, path);
    while (is_hung(path)) usleep(10000);
  }
  errno = saved_errno;
}

#define WRAP(type, call, parameters, arguments, descriptor, name)  \
  type call parameters {                                           \
    intercept(#call, descriptor, name);                            \
    return ((type(*) parameters)dlsym(RTLD_NEXT, #call))arguments; \
  }

// clang-format off
WRAP(ssize_t, read, (int f, void* b, size_t n), (f, b, n), f, NULL)
WRAP(ssize_t, write, (int f, const void* b, size_t n), (f, b, n), f, NULL)
WRAP(ssize_t, pread, (int f, void* b, size_t n, off_t o), (f, b, n, o), f, NULL)
WRAP(ssize_t, pwrite, (int f, const void* b, size_t n, off_t o), (f, b, n, o), f, NULL)
WRAP(size_t, fwrite, (const void* b, size_t s, size_t n, FILE* f), (b, s, n, f), fileno(f), NULL)
WRAP(int, close, (int f), (f), f, NULL)
WRAP(int, fstat, (int f, struct stat* s), (f, s), f, NULL)
WRAP(int, fsync, (int f), (f), f, NULL)
WRAP(int, fdatasync, (int f), (f), f, NULL)
WRAP(int, ftruncate, (int f, off_t n), (f, n), f, NULL)
WRAP(int, posix_fadvise, (int f, off_t o, off_t n, int a), (f, o, n, a), f, NULL)
WRAP(DIR*, fdopendir, (int f), (f), f, NULL)
WRAP(DIR*, opendir, (const char* p), (p), AT_FDCWD, p)
WRAP(FILE*, fopen, (const char* p, const char* m), (p, m), AT_FDCWD, p)
WRAP(FILE*, fopen64, (const char* p, const char* m), (p, m), AT_FDCWD, p)
WRAP(int, stat, (const char* p, struct stat* s), (p, s), AT_FDCWD, p)
WRAP(int, lstat, (const char* p, struct stat* s), (p, s), AT_FDCWD, p)
WRAP(ssize_t, readlink, (const char* p, char* b, size_t n), (p, b, n), AT_FDCWD, p)
WRAP(int, mkdir, (const char* p, mode_t m), (p, m), AT_FDCWD, p)
WRAP(int, unlink, (const char* p), (p), AT_FDCWD, p)
WRAP(int, remove, (const char* p), (p), AT_FDCWD, p)
WRAP(int, link, (const char* p, const char* t), (p, t), AT_FDCWD, p)
WRAP(int, rename, (const char* p, const char* t), (p, t), AT_FDCWD, p)
WRAP(int, fstatat, (int f, const char* p, struct stat* s, int g), (f, p, s, g), f, p)
WRAP(int, mkdirat, (int f, const char* p, mode_t m), (f, p, m), f, p)
WRAP(int, unlinkat, (int f, const char* p, int g), (f, p, g), f, p)
WRAP(int, renameat, (int f, const char* p, int g, const char* t), (f, p, g, t), f, p)
// clang-format on

static int open_inside(int folder, const char* name, int flags, va_list rest) {
  intercept("open", folder, name);
  const int mode = (flags & O_CREAT) != 0 ? va_arg(rest, int) : 0;
  return (int)syscall(SYS_openat, folder, name, flags, mode);
}

int open(const char* name, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  const int file = open_inside(AT_FDCWD, name, flags, rest);
  va_end(rest);
  return file;
}

int openat(int folder, const char* name, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  const int file = open_inside(folder, name, flags, rest);
  va_end(rest);
  return file;
}
