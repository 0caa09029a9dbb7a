#include "daemon/clients/closer_process.h"

#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <fstream>
#include <map>
#include <sstream>
#include <string>

#include "client_protocol/protocol.h"
#include "daemon/clients/closer.h"
#include "io/event_loop.h"
#include "io/local_socket.h"

namespace weft::clients {
namespace {

// It comes with the far end of a line, in which the descriptor waits.
struct Order {
  UserId user = kOperator;
  Kept::Kind kind = Kept::Kind::kTenantsFile;
};

int order_socket = -1;  // Set before there are threads, and open until the process ends.

std::array<Descriptor, 2> make_line() {
  int ends[2] = {-1, -1};
  socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK | SOCK_CLOEXEC, 0, ends);
  return {Descriptor(ends[0]), Descriptor(ends[1])};
}

// A process that is ending takes hold again, for a moment, of each descriptor that its event loop
// watched. If the closer process let go just then, the last close would be the daemon's after all.
class DaemonsEnd {
 public:
  explicit DaemonsEnd(pid_t daemon)
      : daemon_(daemon), process_(static_cast<int>(syscall(SYS_pidfd_open, daemon, 0))) {}

  void await() const {
    // Where pidfd_open is forbidden, the poll only sleeps.
    constexpr int kPauseMilliseconds = 5;
    pollfd end{.fd = process_.get(), .events = POLLIN};
    while (poll(&end, 1, process_.is_open() ? -1 : kPauseMilliseconds) <= 0) {
      // A child gets a new parent once every thread has begun to end. One may still be closing
      // files.
      if (!process_.is_open() && getppid() != daemon_ && status_field(kThreads) <= 1) return;
    }
  }

  bool has_begun() const {
    constexpr uint64_t kExiting = 4;  // The kernel's PF_EXITING.
    return (status_field(kFlags) & kExiting) != 0;
  }

 private:
  // How many fields of /proc/PID/stat lie between the name and each of these.
  static constexpr int kFlags = 6;
  static constexpr int kThreads = 17;

  // 0 if the process is gone.
  uint64_t status_field(int skipped) const {
    std::string text;
    std::getline(std::ifstream("/proc/" + std::to_string(daemon_) + "/stat"), text);
    std::istringstream fields(text.substr(text.rfind(')') + 1));
    for (int count = 0; count < skipped; ++count) fields >> text;
    uint64_t value = 0;
    fields >> value;
    return value;
  }

  pid_t daemon_;
  Descriptor process_;
};

class CloserProcess {
 public:
  CloserProcess(int orders, pid_t daemon)
      : orders_(orders),
        daemons_end_(daemon),
        watch_(loop_, orders, [this](uint32_t) { take_order(); }) {}

  [[noreturn]] void run() {
    loop_.run();
    for (const auto& [line, held] : held_) hang_up(held);
    daemons_end_.await();
    _exit(0);
  }

 private:
  struct Held {
    Order order;
    Descriptor descriptor;
    Descriptor line;
    std::unique_ptr<Watch> watch;
  };

  static void hang_up(const Held& held) {
    if (held.order.kind != Kept::Kind::kOwnSocket) return;
    shutdown(held.descriptor.get(), SHUT_RDWR);
    // If it is the listener, clients may wait in its queue. The closer process's end closes their
    // sockets.
    for (int client = 0; (client = accept(held.descriptor.get(), nullptr, nullptr)) >= 0;) {
      shutdown(client, SHUT_RDWR);
    }
  }

  void take_order() {
    std::array<char, sizeof(Order)> buffer;
    Received received = receive_message(orders_, buffer);
    if (received.transfer == Transfer::kClosed) return loop_.stop();
    const std::optional<Order> order = take<Order>(received.message);
    if (!order || !received.attachment.is_open()) return;
    const int line = received.attachment.get();
    held_[line] = {*order, receive_message(line, buffer).attachment, std::move(received.attachment),
                   std::make_unique<Watch>(loop_, line, [this, line](uint32_t) { let_go(line); })};
  }

  void let_go(int line) {
    Held held = std::move(held_.extract(line).mapped());
    held.watch.reset();
    hang_up(held);
    const ThreadPool& threads =
        threads_.try_emplace(held.order.user, 1, kMostClosingThreads).first->second;
    threads.add([this, descriptor = held.descriptor.release(), line = held.line.release()] {
      if (daemons_end_.has_begun()) daemons_end_.await();
      close_without_lingering(descriptor);
      ::close(line);
      return true;
    });
  }

  int orders_;
  DaemonsEnd daemons_end_;
  EventLoop loop_;
  Watch watch_;
  std::map<int, Held> held_;
  std::map<UserId, ThreadPool> threads_;
};

// It may outlive the daemon by any time, so it keeps nothing of the daemon's open, not even a log.
[[noreturn]] void become_closer_process(int orders, pid_t daemon) {
  prctl(PR_SET_NAME, "weft-closer");
  for (const int signal : {SIGTERM, SIGINT, SIGHUP, SIGPIPE}) std::signal(signal, SIG_IGN);
  if (orders > 0) close_range(0, orders - 1, 0);
  close_range(orders + 1, ~0U, 0);
  CloserProcess(orders, daemon).run();
}

}  // namespace

void start_closer_process() {
  raise_descriptor_limit();
  std::array<Descriptor, 2> ends = make_line();
  if (!ends[0].is_open()) return;
  const int room = 4 << 20;  // For a burst of orders, as far as the system allows.
  setsockopt(ends[0].get(), SOL_SOCKET, SO_SNDBUF, &room, sizeof room);
  const pid_t daemon = getpid();
  const pid_t child = fork();
  if (child == 0) {
    ends[0] = Descriptor();
    become_closer_process(ends[1].get(), daemon);
  }
  if (child > 0) order_socket = ends[0].release();
}

Kept::Kept(UserId user, const Descriptor& descriptor, Kind kind) {
  if (order_socket < 0) return;
  std::array<Descriptor, 2> ends = make_line();
  if (send_message(ends[0].get(), ".", descriptor.get()) == Transfer::kDone &&
      send_message(order_socket, encode(Order{user, kind}), ends[1].get()) == Transfer::kDone) {
    line_ = std::move(ends[0]);
  }
}

void Kept::release() {
  if (is_empty()) return;
  shutdown(line_.get(), SHUT_WR);
  pollfd end{.fd = line_.get(), .events = POLLIN};
  while (poll(&end, 1, -1) < 0 && errno == EINTR) continue;
  line_ = Descriptor();
}

Kept Kept::patiently(UserId user, const Descriptor& descriptor) {
  constexpr int kMostAttempts = 100;
  Kept kept;
  for (int attempt = 0; attempt < kMostAttempts && order_socket >= 0; ++attempt) {
    kept = Kept(user, descriptor, Kind::kTenantsFile);
    pollfd room{.fd = order_socket, .events = POLLOUT};
    if (!kept.is_empty() || poll(&room, 1, 100) < 0 || (room.revents & POLLHUP) != 0) break;
  }
  return kept;
}

}  // namespace weft::clients
