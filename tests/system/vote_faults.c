/* Preloaded into a fabric's nodes. Strikes one daemon as it is about to send a chosen packet of a
 * vote, by the order in the file $VOTE_FAULT, which the test maps too. */
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>

enum { kHeaderBytes = 96, kPortsAt = 40, kKindAt = 60, kKindMask = 31, kMembership = 16 };
static const unsigned char kPorts[] = {22342 >> 8, 22342 & 255, 22342 >> 8, 22342 & 255};

static volatile struct {
  int pid;
  int packets_to_pass;
  int strikes_after;                 /* Whether the chosen packet still leaves. */
  enum { kKill, kPause, kCut } kind; /* The last two hold until `pid` is cleared. */
  int has_struck;
} * order;
static int link_socket = -1;

/* What <sys/socket.h> has only for GNU's dialect. */
struct batch_entry {
  struct msghdr header;
  unsigned length;
};

__attribute__((constructor)) static void map_order(void) {
  const char* path = getenv("VOTE_FAULT");
  const int file = path != NULL ? open(path, O_RDWR) : -1;
  order = mmap(NULL, sizeof *order, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  close(file);
}

static void* from_libc(const char* name) {
  return dlsym(dlopen("libc.so.6", RTLD_LAZY), name);
}

/* One datagram holds many packets. Those that must not leave are spoilt, and so fail their tags. */
static void count_packets(const struct iovec* part) {
  unsigned char* bytes = part->iov_base;
  for (size_t at = 0; at + kHeaderBytes <= part->iov_len; ++at) {
    if (bytes[at] >> 4 != 6 || memcmp(bytes + at + kPortsAt, kPorts, sizeof kPorts) != 0 ||
        (bytes[at + kKindAt] & kKindMask) != kMembership) {
      continue;
    }
    const int left = order->packets_to_pass--;
    order->has_struck = left <= 0;
    if (left + order->strikes_after <= 0) bytes[at + kHeaderBytes - 1] ^= 1;
  }
}

int sendmmsg(int socket, struct batch_entry* batch, unsigned count, int flags) {
  static int (*real)(int, struct batch_entry*, unsigned, int);
  if (real == NULL) real = from_libc("sendmmsg");
  if (order->pid == 0 || order->pid != getpid()) return real(socket, batch, count, flags);
  if (order->has_struck) return (int)count;
  link_socket = socket;
  for (const struct batch_entry* each = batch; each < batch + count; ++each) {
    for (size_t part = 0; part < each->header.msg_iovlen; ++part) {
      count_packets(&each->header.msg_iov[part]);
    }
  }
  const int dies = order->has_struck && order->kind == kKill;
  const int sent = real(socket, batch, count, flags);
  if (dies) raise(SIGKILL);
  while (order->pid == getpid() && order->has_struck && order->kind == kPause) usleep(1000);
  return sent;
}

ssize_t recvmsg(int socket, struct msghdr* message, int flags) {
  static ssize_t (*real)(int, struct msghdr*, int);
  if (real == NULL) real = from_libc("recvmsg");
  const ssize_t size = real(socket, message, flags);
  if (socket != link_socket || order->pid != getpid() || !order->has_struck) return size;
  errno = EAGAIN;
  return -1;
}
