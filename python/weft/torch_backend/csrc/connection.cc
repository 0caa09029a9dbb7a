#include "connection.h"

#include <map>
#include <mutex>
#include <thread>

#include "error.h"
#include "interpreter.h"

namespace weft::pytorch {
namespace {

// For a process's first connection, if the socket shows that a daemon has been there.
constexpr Seconds kFirstPatience{10};

// A daemon serves 256 clients, for all the ranks of its host.
constexpr size_t kMostConnections = 8;

class Connections {
 public:
  // The one that was opened for the most similar timeout, and whether another may be opened.
  std::pair<Connection, bool> find(const std::string& socket, Seconds timeout) {
    const std::lock_guard lock(mutex_);
    const auto daemon = by_socket_.find(socket);
    if (daemon == by_socket_.end()) return {nullptr, true};
    ByTimeout& open = daemon->second;
    std::erase_if(open, [](const auto& each) { return each.second.expired(); });
    if (open.empty()) return {nullptr, true};
    return {open.lower_bound(std::min(timeout, open.rbegin()->first))->second.lock(),
            open.size() < kMostConnections};
  }

  Connection add(const std::string& socket, Seconds timeout, weft_client* client) {
    Connection connection(client, weft_disconnect);
    const std::lock_guard lock(mutex_);
    by_socket_[socket].emplace(timeout, connection);
    return connection;
  }

  Seconds patience_with(const std::string& socket, Seconds timeout) {
    const std::lock_guard lock(mutex_);
    if (by_socket_.contains(socket)) return timeout;
    return access(socket.c_str(), F_OK) == 0 ? std::min(timeout, kFirstPatience) : Seconds();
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

// One that has given a frozen daemon up, or is in too many groups, cannot.
bool can_join_groups(weft_client* client, Seconds timeout) {
  weft_group_id id;
  check(weft_draw_group_id(client, &id));
  const int host = weft_host(client);
  weft_group* trial = nullptr;
  const weft_status status = weft_group_create(client, &id, 0, 1, &host, timeout.count(), &trial);
  weft_group_destroy(trial);
  return status == WEFT_OK;
}

}  // namespace

Connection connect(const std::string& socket, Seconds timeout) {
  Connections& connections = of_this_process<Connections>();
  const Instant deadline = now() + connections.patience_with(socket, timeout);
  weft_client* client = nullptr;
  if (const auto [shared, has_room] = connections.find(socket, timeout); shared) {
    if (has_room && weft_connect(socket.c_str(), &client) == WEFT_OK) {
      return connections.add(socket, timeout, client);
    }
    if (can_join_groups(shared.get(), timeout)) return shared;
  }

  weft_status status;
  while ((status = weft_connect(socket.c_str(), &client)) == WEFT_UNAVAILABLE && now() < deadline) {
    std::this_thread::sleep_for(kSlice);
    interpreter::run_signal_handlers();
  }
  check(status);
  return connections.add(socket, timeout, client);
}

void prepare_connections_for_exit() {
  of_this_process<Connections>().prepare_exit();
}

}  // namespace weft::pytorch
