// NCCL's network interface, over Channel. NCCL never uses one connection from two threads at once.

#include <chrono>
#include <climits>
#include <cstring>
#include <filesystem>
#include <map>
#include <mutex>

#include "channel.h"
#include "errand.h"

namespace weft::nccl {
namespace {

// A client has room for 1,024 requests. Were that to run out, the receives that NCCL posts early
// could keep out the very sends that they wait for.
constexpr long kChannelsPerClient = 1000 / Channel::kMostRequests;
constexpr int kMostConnections = 16 * kChannelsPerClient;
constexpr size_t kMostMessageBytes = INT_MAX;  // test() reports sizes in an int.

// NCCL asks again at once, and each question is a visit to the daemon.
constexpr std::chrono::milliseconds kPauseBetweenAccepts{1};
constexpr std::chrono::milliseconds kPauseBetweenConnects{50};

// NCCL carries this from the receiver to the sender.
struct Handle {
  weft_group_id id;
  int host;
};
static_assert(sizeof(Handle) <= kHandleBytes);

using Opening = Errand<std::unique_ptr<Channel>>;

// It takes these steps in turn, one errand at a time.
struct Listener {
  Handle handle;
  std::optional<Errand<std::shared_ptr<Presence>>> arrival;
  std::shared_ptr<Presence> presence;
  std::chrono::steady_clock::time_point next_look;
  std::optional<Opening> opening;  // Gives null if no sender has called yet.
};

struct Plugin {
  std::mutex mutex;
  Logger logger = nullptr;
  std::string socket;
  std::vector<std::shared_ptr<Client>> clients;
  std::map<std::string, Opening> connecting;  // By the bytes of the handle.
};

// Never destroyed: NCCL's threads may outlive main(). The first client serves the listeners.
Plugin& plugin = *new Plugin;

std::shared_ptr<Client> first_client() {
  const std::lock_guard lock(plugin.mutex);
  if (plugin.clients.empty()) {
    const char* socket = std::getenv("WEFT_SOCKET");
    plugin.socket = socket != nullptr && *socket != '\0' ? std::filesystem::absolute(socket) : "";
    plugin.clients.push_back(std::make_shared<Client>(plugin.socket.c_str()));
  }
  return plugin.clients.front();
}

// The first client has found a daemon, so one that is missing now is being restarted.
std::shared_ptr<Client> client_with_room() {
  const auto deadline =
      std::chrono::steady_clock::now() + std::chrono::duration<double>(kTimeoutSeconds);
  first_client();
  while (true) {
    std::unique_lock lock(plugin.mutex);
    for (const std::shared_ptr<Client>& client : plugin.clients) {
      if (client.use_count() <= kChannelsPerClient) return client;
    }
    lock.unlock();
    try {
      auto client = std::make_shared<Client>(plugin.socket.c_str());
      lock.lock();
      return plugin.clients.emplace_back(std::move(client));
    } catch (const Failure& failure) {
      if (failure.status() != WEFT_UNAVAILABLE || std::chrono::steady_clock::now() > deadline) {
        throw;
      }
    }
    std::this_thread::sleep_for(kPauseBetweenConnects);
  }
}

Outcome complain(Outcome outcome, const char* message) {
  if (plugin.logger != nullptr) {
    plugin.logger(kLogWarning, kLogEverywhere, __FILE__, __LINE__, "NET/Weft: %s", message);
  }
  return outcome;
}

template <typename Work>
Outcome guard(Work work) noexcept {
  try {
    work();
    return kSuccess;
  } catch (const Failure& failure) {
    const weft_status status = failure.status();
    const bool is_remote = status == WEFT_PEER_LOST || status == WEFT_ABORTED;
    const bool is_misuse = status == WEFT_INVALID || status == WEFT_MISMATCH;
    return complain(is_remote   ? kRemoteError
                    : is_misuse ? kInvalidUsage
                                : kSystemError,
                    failure.what());
  } catch (const std::exception& exception) {
    return complain(kSystemError, exception.what());
  }
}

Outcome initialize(Logger logger) {
  plugin.logger = logger;
  return guard([logger] {
    const int host = first_client()->host();
    if (logger == nullptr) return;
    logger(kLogInformation, kLogEverywhere, __FILE__, __LINE__, "NET/Weft: on host%d", host);
  });
}

Outcome count_devices(int* count) {
  *count = 1;
  return kSuccess;
}

template <typename Properties>
Outcome describe(int, Properties* properties) {
  return guard([properties] {
    const double megabits = weft_link_rate(first_client()->get()) / 1e6;
    *properties = {};
    properties->identity = {.name = "weft0", .memory_kinds = kHostMemory};
    properties->abilities = {.megabits_per_second = std::max(1, static_cast<int>(megabits)),
                             .most_connections = kMostConnections,
                             .most_grouped_receives = 1};
    if constexpr (std::is_same_v<Properties, PropertiesV10>) {
      properties->merged_devices = 1;
      properties->most_message_bytes = properties->most_collective_bytes = kMostMessageBytes;
    }
  });
}

Outcome listen(int, void* handle, void** listener) {
  return guard([=] {
    const std::shared_ptr<Client> client = first_client();
    const Handle made{client->draw_group_id(), client->host()};
    std::memcpy(handle, &made, sizeof made);
    auto fresh = std::make_unique<Listener>(Listener{made});
    fresh->arrival.emplace([=] { return std::make_shared<Presence>(client, made.id); });
    *listener = fresh.release();
  });
}

// NCCL calls this again with the same handle until it is given a connection.
Outcome connect(int, void* handle, void** connection, void**) {
  *connection = nullptr;
  return guard([=] {
    Handle given;
    std::memcpy(&given, handle, sizeof given);
    const std::string key(static_cast<const char*>(handle), sizeof given);
    std::unique_lock lock(plugin.mutex);
    auto earlier = plugin.connecting.extract(key);
    lock.unlock();
    Opening opening = earlier ? std::move(earlier.mapped()) : Opening([given] {
      return std::make_unique<Channel>(client_with_room(), given.id, given.host);
    });
    if (opening.is_done()) {
      *connection = opening.take().release();
    } else {
      lock.lock();
      plugin.connecting.emplace(key, std::move(opening));
    }
  });
}

std::unique_ptr<Channel> answer_caller(const Handle& handle, std::shared_ptr<Presence> presence) {
  int host = 0;
  const weft_status status =
      weft_find_caller(first_client()->get(), &handle.id, kTimeoutSeconds, &host);
  if (status == WEFT_PENDING) return nullptr;
  check(status);
  return std::make_unique<Channel>(client_with_room(), handle.id, host, std::move(presence));
}

// Takes the outcome of an errand that is done, which leaves room for the next.
template <typename Result>
Result finish(std::optional<Errand<Result>>& errand) {
  return std::exchange(errand, std::nullopt)->take();
}

Outcome accept(void* opaque, void** connection, void**) {
  *connection = nullptr;
  Listener& listener = *static_cast<Listener*>(opaque);
  const auto now = std::chrono::steady_clock::now();
  if (now < listener.next_look) return kSuccess;
  listener.next_look = now + kPauseBetweenAccepts;
  return guard([&] {
    if (listener.arrival) {
      if (!listener.arrival->is_done()) return;
      listener.presence = finish(listener.arrival);
    }
    if (!listener.presence) throw Failure(WEFT_UNAVAILABLE, "this listener has failed");
    if (!listener.opening) {
      listener.opening.emplace([handle = listener.handle, presence = listener.presence] {
        return answer_caller(handle, presence);
      });
    }
    if (listener.opening->is_done()) *connection = finish(listener.opening).release();
  });
}

Outcome register_memory(void*, void*, size_t, int memory_kind, void** token) {
  *token = nullptr;
  if (memory_kind == kHostMemory) return kSuccess;
  return complain(kInternalError, "only host memory is supported");
}

// `*request` may hold a hint from NCCL that it need not be told of completion. It is told anyway.
Outcome post(void* connection, void* data, size_t bytes, void** request) {
  *request = nullptr;
  if (bytes > kMostMessageBytes) return complain(kInternalError, "a message is too large");
  return guard([=] { *request = static_cast<Channel*>(connection)->post(data, bytes); });
}

template <typename Size>
Outcome receive(void* connection, int count, void** data, Size* bytes, void** request) {
  if (count != 1) return complain(kInternalError, "grouped receives are not supported");
  return post(connection, data[0], bytes[0], request);
}

Outcome flush(void*, int, void**, int*, void**, void** request) {
  *request = nullptr;
  return kSuccess;
}

Outcome test(void* request, int* is_done, int* bytes) {
  *is_done = 0;
  return guard([=] {
    auto& message = *static_cast<Channel::Message*>(request);
    const std::optional<size_t> size = message.channel->test(message);
    *is_done = size.has_value();
    if (size && bytes != nullptr) *bytes = static_cast<int>(*size);
  });
}

// It leaves before this returns, since the process may end next, and would then count as dead.
Outcome close_channel(void* connection) {
  std::unique_ptr<Channel> channel(static_cast<Channel*>(connection));
  channel->leave();
  return guard(
      [&] { Errand<void>([channel = std::move(channel)]() mutable { channel.reset(); }); });
}

Outcome close_listener(void* listener) {
  delete static_cast<Listener*>(listener);
  return kSuccess;
}

constexpr Registration kRegistration{.add = register_memory,
                                     .remove = [](void*, void*) { return kSuccess; }};
constexpr Conclusion kConclusion{flush, test, close_channel, close_channel, close_listener};

}  // namespace

extern "C" {

WEFT_API InterfaceV8 ncclNetPlugin_v8 = {
    .name = "Weft",
    .initialize = initialize,
    .count_devices = count_devices,
    .describe = describe<PropertiesV8>,
    .listen = listen,
    .connect = connect,
    .accept = accept,
    .registration = kRegistration,
    .send = [](void* connection, void* data, int bytes, int, void*,
               void** request) { return post(connection, data, bytes, request); },
    .receive = [](void* connection, int count, void** data, int* bytes, int*, void**,
                  void** request) { return receive(connection, count, data, bytes, request); },
    .conclusion = kConclusion,
};

WEFT_API InterfaceV10 ncclNetPlugin_v10 = {
    .name = "Weft",
    .initialize = [](Logger logger, void*) { return initialize(logger); },
    .count_devices = count_devices,
    .describe = describe<PropertiesV10>,
    .listen = listen,
    .connect = [](int device, void*, void* handle, void** connection,
                  void** offload) { return connect(device, handle, connection, offload); },
    .accept = accept,
    .registration = kRegistration,
    .send = [](void* connection, void* data, size_t bytes, int, void*, void*,
               void** request) { return post(connection, data, bytes, request); },
    .receive = [](void* connection, int count, void** data, size_t* bytes, int*, void**, void**,
                  void** request) { return receive(connection, count, data, bytes, request); },
    .conclusion = kConclusion,
};

}  // extern "C"
}  // namespace weft::nccl
