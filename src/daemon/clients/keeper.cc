#include "daemon/clients/keeper.h"

#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>

#include <array>
#include <csignal>
#include <map>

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

int orders_to_keeper = -1;  // Set before there are threads, and open until the process ends.

std::array<Descriptor, 2> make_line() {
  int ends[2] = {-1, -1};
  socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK | SOCK_CLOEXEC, 0, ends);
  return {Descriptor(ends[0]), Descriptor(ends[1])};
}

class Keeper {
 public:
  explicit Keeper(int orders)
      : orders_(orders), watch_(loop_, orders, [this](uint32_t) { take_order(); }) {}

  [[noreturn]] void run() {
    loop_.run();
    for (const auto& [line, held] : held_) hang_up(held);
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
    // If it is the listener, clients may wait in its queue. The keeper's end closes their sockets.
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
    threads.add([descriptor = held.descriptor.release(), line = held.line.release()] {
      close_without_lingering(descriptor);
      ::close(line);
      return true;
    });
  }

  int orders_;
  EventLoop loop_;
  Watch watch_;
  std::map<int, Held> held_;
  std::map<UserId, ThreadPool> threads_;
};

// It may outlive the daemon by any time, so it keeps nothing of the daemon's open, not even a log.
[[noreturn]] void become_keeper(int orders) {
  prctl(PR_SET_NAME, "weft-keeper");
  for (const int signal : {SIGTERM, SIGINT, SIGHUP, SIGPIPE}) std::signal(signal, SIG_IGN);
  if (orders > 0) close_range(0, orders - 1, 0);
  close_range(orders + 1, ~0U, 0);
  Keeper(orders).run();
}

}  // namespace

void start_keeper() {
  raise_descriptor_limit();
  std::array<Descriptor, 2> ends = make_line();
  if (!ends[0].is_open()) return;
  const int room = 4 << 20;  // For a burst of orders, as far as the system allows.
  setsockopt(ends[0].get(), SOL_SOCKET, SO_SNDBUF, &room, sizeof room);
  const pid_t child = fork();
  if (child == 0) {
    ends[0] = Descriptor();
    become_keeper(ends[1].get());
  }
  if (child > 0) orders_to_keeper = ends[0].release();
}

Kept::Kept(UserId user, const Descriptor& descriptor, Kind kind) {
  if (orders_to_keeper < 0) return;
  std::array<Descriptor, 2> ends = make_line();
  if (send_message(ends[0].get(), ".", descriptor.get()) == Transfer::kDone &&
      send_message(orders_to_keeper, encode(Order{user, kind}), ends[1].get()) == Transfer::kDone) {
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
  for (int attempt = 0; attempt < kMostAttempts && orders_to_keeper >= 0; ++attempt) {
    kept = Kept(user, descriptor, Kind::kTenantsFile);
    pollfd room{.fd = orders_to_keeper, .events = POLLOUT};
    if (!kept.is_empty() || poll(&room, 1, 100) < 0 || (room.revents & POLLHUP) != 0) break;
  }
  return kept;
}

}  // namespace weft::clients
