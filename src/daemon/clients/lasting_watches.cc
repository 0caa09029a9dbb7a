#include "daemon/clients/lasting_watches.h"

#include <fmt/core.h>
#include <poll.h>
#include <sys/inotify.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <fstream>
#include <vector>

#include "io/local_socket.h"

namespace weft::clients {
namespace {

constexpr int kMillisecondsBetweenLooks = 200;
constexpr int kMillisecondsForAnswer = 5000;

Descriptor lasting_instance;

Descriptor make_instance() {
  return Descriptor(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
}

bool becomes_readable(const Descriptor& socket, int milliseconds) {
  pollfd awaited{.fd = socket.get(), .events = POLLIN};
  return poll(&awaited, 1, milliseconds) > 0;
}

// It reads no event: those that come between two daemons wait for the second.
[[noreturn]] void hold_watches(const Descriptor& listener) {
  prctl(PR_SET_NAME, "weft-watches");
  setsid();
  if (listener.get() > 0) close_range(0, listener.get() - 1, 0);
  close_range(listener.get() + 1, ~0U, 0);
  const Descriptor instance = make_instance();
  std::vector<Descriptor> daemons;
  do {
    becomes_readable(listener, kMillisecondsBetweenLooks);
    Descriptor daemon(accept(listener.get(), nullptr, nullptr));
    if (daemon.is_open() && is_peer_trusted(daemon.get()) &&
        send_message(daemon.get(), ".", instance.get()) == Transfer::kDone) {
      daemons.push_back(std::move(daemon));
    }
    std::erase_if(daemons, [](const Descriptor& each) { return becomes_readable(each, 0); });
  } while (!daemons.empty() || !list_watches(instance).empty());
  _exit(0);
}

Result<Descriptor> start_process(const std::filesystem::path& socket) {
  const mode_t mask = umask(0077);
  const Result<Descriptor> listener = listen_at(socket);
  umask(mask);
  Result<Descriptor> connection = listener ? connect_to(socket) : listener.error();
  if (connection && fork() == 0) hold_watches(*listener);
  return connection;
}

bool receive_instance(Result<Descriptor> connection) {
  if (!connection || !becomes_readable(*connection, kMillisecondsForAnswer)) return false;
  std::array<char, 1> buffer;
  lasting_instance = receive_message(connection->get(), buffer).attachment;
  if (lasting_instance.is_open()) connection->release();  // Open for as long as this daemon runs.
  return lasting_instance.is_open();
}

}  // namespace

void join_lasting_watches(const std::filesystem::path& socket) {
  if (!receive_instance(connect_to(socket))) receive_instance(start_process(socket));
}

Descriptor take_lasting_watches() {
  return lasting_instance.is_open() ? std::move(lasting_instance) : make_instance();
}

std::set<int> list_watches(const Descriptor& inotify) {
  constexpr std::string_view kPrefix = "inotify wd:";
  std::set<int> watches;
  std::ifstream lines(fmt::format("/proc/self/fdinfo/{}", inotify.get()));
  for (std::string line; std::getline(lines, line);) {
    if (!line.starts_with(kPrefix)) continue;
    watches.insert(std::stoi(line.substr(kPrefix.size()), nullptr, 16));
  }
  return watches;
}

}  // namespace weft::clients
