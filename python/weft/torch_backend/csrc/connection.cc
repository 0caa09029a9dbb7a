#include "connection.h"

#include <iostream>
#include <map>
#include <mutex>
#include <thread>
#include <utility>

#include "interruptible.h"

namespace weft::pytorch {
namespace {

constexpr Seconds kShortPatience{10};

// Each has two threads, and reserves addresses for its shared memory.
constexpr size_t kManyConnections = 8;

struct Disconnector {
  Seconds timeout;
  void operator()(weft_client* client) const { weft_disconnect(client); }
};

class Connections {
 public:
  // The one that was opened for the most similar timeout, and whether it is as good as a new one.
  std::pair<Connection, bool> find(const std::string& socket, Seconds timeout) {
    const std::lock_guard lock(mutex_);
    const auto daemon = by_socket_.find(socket);
    if (daemon == by_socket_.end()) return {nullptr, false};
    ByTimeout& open = daemon->second;
    std::erase_if(open, [](const auto& each) { return weft_is_broken(each.second.lock().get()); });
    if (open.empty()) return {nullptr, false};
    const Seconds similar = open.lower_bound(std::min(timeout, open.rbegin()->first))->first;
    // The latest, since earlier ones may be in as many groups as they can.
    return {std::prev(open.upper_bound(similar))->second.lock(),
            open.size() >= kManyConnections && similar == timeout};
  }

  Connection add(const std::string& socket, Seconds timeout, weft_client* client) {
    Connection connection(client, Disconnector{timeout});
    const std::lock_guard lock(mutex_);
    by_socket_[socket].emplace(timeout, connection);
    return connection;
  }

  // For a daemon that does not answer. A job that can go on without this host should not wait.
  Seconds patience_with(const std::string& socket, Timeouts timeouts) {
    const std::lock_guard lock(mutex_);
    if (by_socket_.contains(socket)) return timeouts.without_progress;
    if (access(socket.c_str(), W_OK) != 0) return {};
    const bool can_go_on = timeouts.for_unreachable_host > Seconds();
    return std::min(timeouts.without_progress, can_go_on ? kShortPatience : Seconds::max());
  }

  void prepare_exit() {
    const std::lock_guard lock(mutex_);
    for (const auto& [socket, open] : by_socket_) {
      for (const auto& [timeout, each] : open) {
        if (const Connection connection = each.lock()) weft_prepare_exit(connection.get());
      }
    }
  }

 private:
  using ByTimeout = std::multimap<Seconds, Connection::weak_type>;

  std::mutex mutex_;
  std::map<std::string, ByTimeout> by_socket_;  // Every daemon that has been reached.
};

// Null if it is refused.
Connection open_within(Seconds patience, decltype(&weft_connect) open, const std::string& socket,
                       Seconds timeout) {
  const Instant began = now();
  for (bool has_told = false;;) {
    try {
      return interruptibly([=] {
        weft_client* client = nullptr;
        check(open(socket.c_str(), &client));
        return of_this_process<Connections>().add(socket, timeout, client);
      });
    } catch (const Error& failure) {
      if (failure.status() == WEFT_REFUSED) return nullptr;
      if (failure.status() != WEFT_UNAVAILABLE || now() >= began + patience) throw;
      if (now() > began + kShortPatience / 2 && !std::exchange(has_told, true)) {
        std::cerr << "weft: waiting for this host's daemon: " + failure.message() + "\n";
      }
    }
    std::this_thread::sleep_for(kSlice);
    interpreter::run_signal_handlers();
  }
}

}  // namespace

Connection connect(const std::string& socket, Timeouts timeouts) {
  Connections& connections = of_this_process<Connections>();
  const Seconds timeout = timeouts.without_progress;
  if (auto [shared, will_do] = connections.find(socket, timeout); shared && will_do) return shared;
  const Seconds patience = connections.patience_with(socket, timeouts);
  if (Connection own = open_within(patience, weft_connect_spare, socket, timeout)) return own;
  const Connection shared = connections.find(socket, timeout).first;
  return shared ? shared : connect_unshared(socket, timeouts);
}

// The daemon has just answered, and may be about to have room.
Connection connect_unshared(const std::string& socket, Timeouts timeouts) {
  const Seconds timeout = timeouts.without_progress;
  return open_within(std::min(timeout, kShortPatience), weft_connect, socket, timeout);
}

Seconds timeout_of(const Connection& connection) {
  return std::get_deleter<Disconnector>(connection)->timeout;
}

void prepare_connections_for_exit() {
  of_this_process<Connections>().prepare_exit();
}

}  // namespace weft::pytorch
