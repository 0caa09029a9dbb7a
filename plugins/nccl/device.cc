#include "device.h"

#include <strings.h>

#include <algorithm>
#include <chrono>
#include <cstring>
#include <filesystem>
#include <mutex>
#include <thread>

namespace weft::nccl {
namespace {

constexpr int kMostConnections = 8192;
constexpr std::chrono::seconds kLongestRestart{60};
constexpr std::chrono::milliseconds kPauseBetweenConnects{50};

Logger the_logger = nullptr;
Client* the_client = nullptr;

// A plugin that declines leaves NCCL to its other networks, which is right only where there is no
// Weft. A daemon that has died leaves its socket behind.
bool expects_daemon(const std::filesystem::path& socket) {
  const char* const network = std::getenv("NCCL_NET");
  return (network != nullptr && strcasecmp(network, "Weft") == 0) || is_socket(socket);
}

Client connect_to_daemon() {
  const char* const named = std::getenv("WEFT_SOCKET");
  const std::filesystem::path socket =
      std::filesystem::absolute(named != nullptr && *named != '\0' ? named : "/run/weft/socket");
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

}  // namespace

Outcome initialize(Logger logger) {
  static std::mutex mutex;
  const std::lock_guard lock(mutex);
  if (the_client != nullptr) return kSuccess;
  the_logger = logger;
  return guard([logger] {
    the_client = new Client(connect_to_daemon());
    if (logger == nullptr) return;
    logger(kLogInformation, kLogEverywhere, __FILE__, __LINE__, "NET/Weft: on host%d",
           client().host());
  });
}

Client& client() {
  return *the_client;
}

Buffer<std::byte> allocate(size_t bytes) {
  void* buffer = nullptr;
  check(weft_alloc_uninitialized(client().get(), bytes, &buffer));
  return {static_cast<std::byte*>(buffer), Free{client().get()}};
}

Handle Handle::read_from(const void* bytes) {
  Handle handle{};
  std::memcpy(&handle, bytes, sizeof handle);
  return handle;
}

void Handle::write_to(void* bytes) const {
  std::memcpy(bytes, this, sizeof *this);
}

Outcome count_devices(int* count) {
  *count = 1;
  return kSuccess;
}

Outcome describe(int, PropertiesV8* properties) {
  const weft_client* const handle = client().get();
  const auto megabits = static_cast<int>(weft_link_rate(handle) / 1e6);
  properties->identity = {
      .name = "weft0", .pci_path = weft_link_device(handle), .memory_kinds = kHostMemory};
  properties->abilities = {
      .megabits_per_second = std::max(1, megabits),
      .latency_microseconds = static_cast<float>(weft_link_latency(handle) * 1e6),
      .most_connections = kMostConnections,
      .most_grouped_receives = kMostGroupedReceives};
  return kSuccess;
}

Outcome describe(int device, PropertiesV10* properties) {
  PropertiesV8 common{};
  describe(device, &common);
  *properties = {.identity = common.identity,
                 .abilities = common.abilities,
                 .merged_devices = 1,
                 .most_message_bytes = kMostMessageBytes,
                 .most_collective_bytes = kMostMessageBytes};
  return kSuccess;
}

Outcome register_memory(void*, void*, size_t, int memory_kind, void** token) {
  *token = nullptr;
  if (memory_kind == kHostMemory) return kSuccess;
  return complain(kInternalError, "only host memory is supported");
}

Outcome complain(Outcome outcome, const char* message) {
  if (the_logger != nullptr) {
    the_logger(kLogWarning, kLogEverywhere, __FILE__, __LINE__, "NET/Weft: %s", message);
  }
  return outcome;
}

Outcome complain(const Failure& failure) {
  switch (failure.status()) {
    case WEFT_PEER_LOST:
    case WEFT_ABORTED:
      return complain(kRemoteError, failure.what());
    case WEFT_INVALID:
    case WEFT_MISMATCH:
      return complain(kInvalidUsage, failure.what());
    default:
      return complain(kSystemError, failure.what());
  }
}

}  // namespace weft::nccl
