#include "clients.h"

#include <strings.h>
#include <unistd.h>

#include <chrono>
#include <cmath>
#include <filesystem>
#include <mutex>
#include <thread>
#include <vector>

#include "device.h"

namespace weft::nccl {
namespace {

// A client may have 4,096 groups, and a connection takes two.
constexpr int kLeasesPerClient = 2000;

constexpr std::chrono::seconds kLongestRestart{60};
constexpr std::chrono::milliseconds kPauseBetweenConnects{50};

struct Pool {
  const pid_t owner = getpid();
  std::mutex mutex;
  std::vector<std::shared_ptr<Client>> clients;
};

// Never destroyed: NCCL's threads may outlive main().
Pool& pool = *new Pool;

// A plugin that declines leaves NCCL to its other networks, which is right only where there is no
// Weft. A daemon that has died leaves its socket behind.
bool expects_daemon(const std::filesystem::path& socket) {
  const char* const network = std::getenv("NCCL_NET");
  return (network != nullptr && strcasecmp(network, "Weft") == 0) || is_socket(socket);
}

std::filesystem::path find_socket() {
  const char* const named = std::getenv("WEFT_SOCKET");
  return std::filesystem::absolute(named != nullptr && *named != '\0' ? named : "/run/weft/socket");
}

Client connect_to_daemon() {
  // The process may since have changed its folder or its environment.
  static const auto& socket = *new std::filesystem::path(find_socket());
  const auto deadline =
      std::chrono::steady_clock::now() + (expects_daemon(socket) ? 1 : 0) * kLongestRestart;
  while (true) {
    try {
      return Client(socket.c_str());
    } catch (const Failure& failure) {
      if (failure.status() != WEFT_UNAVAILABLE || std::chrono::steady_clock::now() >= deadline) {
        throw;
      }
    }
    std::this_thread::sleep_for(kPauseBetweenConnects);
  }
}

// However often it is copied, a lease adds one to the client's count of users.
Lease lease_of(const std::shared_ptr<Client>& client) {
  return {std::make_shared<std::shared_ptr<Client>>(client), client.get()};
}

// Many jobs end without ncclCommDestroy. If their ranks counted as dead, a peer that still lacks an
// acknowledgement would fail a send that was delivered. This runs after the application's own exit
// handlers, which may yet use NCCL.
[[gnu::destructor]] void leave_at_exit() {
  if (getpid() != pool.owner) return;
  const std::lock_guard lock(pool.mutex);
  for (const auto& client : pool.clients) weft_prepare_exit(client->get());
}

}  // namespace

// By default a restart is outlasted, and the error still comes before PyTorch's watchdog fires,
// which names no host.
double unreachable_seconds() {
  const char* const given = std::getenv("WEFT_UNREACHABLE_TIMEOUT");
  if (given == nullptr || *given == '\0') return 2 * kLongestRestart.count();
  char* end = nullptr;
  const double seconds = std::strtod(given, &end);
  if (*end == '\0' && seconds >= 0 && std::isfinite(seconds)) return seconds;
  throw Failure(
      WEFT_INVALID,
      std::string("WEFT_UNREACHABLE_TIMEOUT must be a number of seconds, or 0 for none, not ") +
          given);
}

Group join(Client& client, const weft_group_id& id, int rank, const std::vector<int>& hosts) {
  const double unreachable = unreachable_seconds();
  Group group = client.join(id, rank, hosts, kTimeoutSeconds);
  check(weft_group_set_unreachable_timeout(group.get(), unreachable));
  return group;
}

Lease lease_client() {
  std::unique_lock lock(pool.mutex);
  std::erase_if(pool.clients, [](const auto& client) { return weft_is_broken(client->get()); });
  for (const auto& client : pool.clients) {
    if (client.use_count() <= kLeasesPerClient) return lease_of(client);
  }
  lock.unlock();
  auto fresh = std::make_shared<Client>(connect_to_daemon());
  lock.lock();
  return lease_of(pool.clients.emplace_back(std::move(fresh)));
}

Buffer<std::byte> allocate(Client& client, size_t bytes) {
  void* buffer = nullptr;
  check(weft_alloc_uninitialized(client.get(), bytes, &buffer));
  return {static_cast<std::byte*>(buffer), Free{client.get()}};
}

}  // namespace weft::nccl
