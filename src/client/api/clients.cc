// The C API's errors, connections and memory.

#include <array>
#include <cstdlib>

#include "client/api/handles.h"
#include "client/source_closer.h"
#include "core/topology/labels.h"

using namespace weft;
using namespace weft::clients;

namespace {

weft_status allocate(weft_client* owner, size_t bytes, Arena::Contents wanted, void** buffer) {
  return with_client(client_of(owner), [&](Client& client) -> Status {
    if (buffer == nullptr) return invalid("weft_alloc needs somewhere to put the buffer");
    const Result<void*> allocated = client.allocate(bytes, wanted);
    if (!allocated) return allocated.error();
    *buffer = *allocated;
    return {};
  });
}

weft_status open_client(const char* socket_path, Client::Need need, weft_client** client) {
  return guard([&]() -> Status {
    if (client == nullptr) return invalid("weft_connect needs somewhere to put the client");
    if (socket_path == nullptr) socket_path = std::getenv("WEFT_SOCKET");
    if (socket_path == nullptr || *socket_path == '\0') {
      if (access(kServiceDirectory, F_OK) != 0) {
        return invalid(
            "no daemon was named, and this machine does not run the weft service: set WEFT_SOCKET "
            "to the path of this host's socket");
      }
      socket_path = kServiceSocket;
    }
    Result<std::unique_ptr<Client>> connected = Client::connect(socket_path, need);
    if (!connected) return connected.error();
    const char* job = std::getenv("WEFT_JOB");
    if (job == nullptr) job = std::getenv("SLURM_JOB_NAME");
    if (job != nullptr) (*connected)->name_job(job);
    *client = new weft_client{.client = std::move(*connected)};
    return {};
  });
}

}  // namespace

const char* weft_last_error() {
  return last_error();
}

const char* weft_status_name(weft_status status) {
  static constexpr std::array kNames = {"ok",          "pending",   "invalid",   "refused",
                                        "mismatch",    "timed out", "peer lost", "aborted",
                                        "unavailable", "storage",   "excluded"};
  return static_cast<size_t>(status) < kNames.size() ? kNames[status] : "unknown";
}

weft_status weft_connect(const char* socket_path, weft_client** client) {
  return open_client(socket_path, Client::Need::kEssential, client);
}

weft_status weft_connect_spare(const char* socket_path, weft_client** client) {
  return open_client(socket_path, Client::Need::kSpare, client);
}

int weft_is_broken(weft_client* client) {
  return client == nullptr || client->client->is_inherited() || client->client->is_broken() ? 1 : 0;
}

void weft_disconnect(weft_client* client) {
  if (client == nullptr || client->client->is_inherited()) return;
  delete client;
  close_unlocked_sources();
}

weft_status weft_prepare_exit(weft_client* owner) {
  return with_client(client_of(owner), [](Client& client) {
    client.prepare_exit();
    close_unlocked_sources();
    return Status();
  });
}

weft_status weft_name_job(weft_client* owner, const char* name) {
  return with_client(client_of(owner), [&](Client& client) -> Status {
    if (name == nullptr) return invalid("weft_name_job was given a null pointer");
    client.name_job(name);
    return {};
  });
}

int weft_host(const weft_client* client) {
  return client != nullptr ? client->client->host() : -1;
}

weft_status weft_find_host(weft_client* owner, const char* name, double timeout_seconds,
                           int* host) {
  return find(client_of(owner), host, [&](Client& client) -> Result<int> {
    if (name == nullptr || std::string_view(name).size() > kLongestName) {
      return invalid("a host's name has up to {} characters", kLongestName);
    }
    const Result<Duration> timeout = to_timeout(timeout_seconds);
    if (!timeout) return timeout.error();
    return client.find_host(name, *timeout);
  });
}

double weft_link_rate(const weft_client* client) {
  return client != nullptr ? client->client->link_rate() : 0;
}

double weft_link_latency(const weft_client* client) {
  return client != nullptr ? client->client->link_latency() : 0;
}

const char* weft_link_device(const weft_client* client) {
  if (client == nullptr || client->client->device().empty()) return nullptr;
  return client->client->device().c_str();
}

weft_status weft_alloc(weft_client* owner, size_t bytes, void** buffer) {
  return allocate(owner, bytes, Arena::Contents::kZeros, buffer);
}

weft_status weft_alloc_uninitialized(weft_client* owner, size_t bytes, void** buffer) {
  return allocate(owner, bytes, Arena::Contents::kAnything, buffer);
}

weft_status weft_set_pinning(weft_client* owner, const weft_pinning* pinning) {
  return with_client(client_of(owner), [&](Client& client) -> Status {
    if (pinning == nullptr || pinning->pin == nullptr || pinning->unpin == nullptr) {
      return invalid("pinning needs both a function to pin and one to unpin");
    }
    return client.set_pinning(*pinning);
  });
}

weft_status weft_free(weft_client* owner, void* buffer) {
  if (buffer == nullptr) return WEFT_OK;
  return with_client(client_of(owner), [&](Client& client) { return client.free(buffer); });
}
