#include "device.h"

#include <algorithm>
#include <cstring>
#include <mutex>

#include "clients.h"

namespace weft::nccl {
namespace {

constexpr int kMostConnections = 8192;

Logger the_logger = nullptr;

// As the first client found it. NCCL keeps the pointers in it, so it is never destroyed.
const PropertiesV10* the_device = nullptr;

// NCCL takes adapters with one GUID for one chip, and has them share its bandwidth. A machine, or a
// domain of NVLink, may have many daemons.
PropertiesV10 device_of(const weft_client* client) {
  const auto megabits = static_cast<int>(weft_link_rate(client) / 1e6);
  const char* const path = weft_link_device(client);
  return {.identity = {.name = "weft0",
                       .pci_path = path != nullptr ? strdup(path) : nullptr,
                       .guid = static_cast<uint64_t>(weft_host(client)) + 1,
                       .memory_kinds = kHostMemory},
          .abilities = {.megabits_per_second = std::max(1, megabits),
                        .latency_microseconds = static_cast<float>(weft_link_latency(client) * 1e6),
                        .most_connections = kMostConnections,
                        .most_grouped_receives = kMostGroupedReceives},
          .merged_devices = 1,
          .most_message_bytes = kMostMessageBytes,
          .most_collective_bytes = kMostMessageBytes};
}

}  // namespace

Outcome initialize(Logger logger) {
  static std::mutex mutex;
  const std::lock_guard lock(mutex);
  if (the_device != nullptr) return kSuccess;
  the_logger = logger;
  return guard([logger] {
    unreachable_seconds();  // A wrong setting is refused before any connection depends on it.
    const Lease client = lease_client();
    the_device = new PropertiesV10(device_of(client->get()));
    if (logger == nullptr) return;
    logger(kLogInformation, kLogEverywhere, __FILE__, __LINE__, "NET/Weft: on host%d",
           client->host());
  });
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

Outcome describe(int, PropertiesV10* properties) {
  *properties = *the_device;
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
