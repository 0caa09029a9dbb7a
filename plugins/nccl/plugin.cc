// NCCL's network interface, over Channel. NCCL never uses one connection from two threads at once.

#include <chrono>
#include <map>
#include <mutex>

#include "channel.h"
#include "errand.h"

namespace weft::nccl {
namespace {

// NCCL asks again at once, and each question is a visit to the daemon.
constexpr std::chrono::milliseconds kPauseBetweenAccepts{1};

using Opening = Errand<std::unique_ptr<Channel>>;

// It takes these steps in turn, one errand at a time.
struct Listener {
  Handle handle;
  std::optional<Errand<std::shared_ptr<Presence>>> arrival;
  std::shared_ptr<Presence> presence;
  std::chrono::steady_clock::time_point next_look;
  std::optional<std::chrono::steady_clock::time_point> first_look;
  std::optional<Opening> opening;  // Gives null if no sender has called yet.
};

struct Connecting {
  std::mutex mutex;
  std::map<std::string, Opening> openings;  // By the bytes of the handle.
};

// Never destroyed: NCCL's threads may outlive main().
Connecting& connecting = *new Connecting;

Outcome listen(int, void* handle, void** listener) {
  return guard([=] {
    const Lease client = lease_client();
    const Handle made = Handle::draw(*client);
    made.write_to(handle);
    auto fresh = std::make_unique<Listener>(Listener{made});
    fresh->arrival.emplace([=] { return std::make_shared<Presence>(client, made.id); });
    *listener = fresh.release();
  });
}

// NCCL calls this again with the same handle until it is given a connection.
Outcome connect(int, void*, void* handle, void** connection, void**) {
  *connection = nullptr;
  return guard([=] {
    const Handle given = Handle::read_from(handle);
    const std::string key(static_cast<const char*>(handle), sizeof given);
    std::unique_lock lock(connecting.mutex);
    auto earlier = connecting.openings.extract(key);
    lock.unlock();
    Opening opening = earlier ? std::move(earlier.mapped()) : Opening([given] {
      return std::make_unique<Channel>(lease_client(), given.id, given.host);
    });
    if (opening.is_done()) {
      *connection = opening.take().release();
    } else {
      lock.lock();
      connecting.openings.emplace(key, std::move(opening));
    }
  });
}

std::unique_ptr<Channel> answer_caller(const Handle& handle, std::shared_ptr<Presence> presence) {
  const Lease client = presence->client();
  int host = 0;
  const weft_status status = weft_find_caller(client->get(), &handle.id, kTimeoutSeconds, &host);
  if (status == WEFT_PENDING) {
    presence->check();
    return nullptr;
  }
  check(status);
  return std::make_unique<Channel>(client, handle.id, host, std::move(presence));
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
    if (!listener.first_look) listener.first_look = now;
    if (now - *listener.first_look > std::chrono::duration<double>(kTimeoutSeconds)) {
      throw Failure(WEFT_TIMED_OUT, "no sender has connected in 30 minutes");
    }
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

// `*request` may hold a hint from NCCL that it need not be told of completion. It is told anyway.
Outcome post(void* connection, int count, void** data, const size_t* bytes, const int* tags,
             void** request) {
  *request = nullptr;
  if (count < 1 || count > kMostGroupedReceives) {
    return complain(kInternalError, "too many receives are grouped");
  }
  std::array<Message, kMostGroupedReceives> messages;
  for (int index = 0; index < count; ++index) {
    messages[index] = {static_cast<std::byte*>(data[index]), bytes[index]};
    if (messages[index].bytes > kMostMessageBytes) {
      return complain(kInternalError, "a message is too large");
    }
  }
  return guard([&] {
    *request = static_cast<Channel*>(connection)->post(std::span(messages).first(count), tags);
  });
}

Outcome flush(void*, int, void**, int*, void**, void** request) {
  *request = nullptr;
  return kSuccess;
}

Outcome test(void* request, int* is_done, int* sizes) {
  *is_done = 0;
  return guard([=] {
    auto& posting = *static_cast<Channel::Posting*>(request);
    *is_done = posting.channel->test(posting, sizes);
  });
}

Outcome close_listener(void* listener) {
  delete static_cast<Listener*>(listener);
  return kSuccess;
}

constexpr Conclusion kConclusion{flush, test, close_in_background<Channel>,
                                 close_in_background<Channel>, close_listener};

}  // namespace

extern "C" {

WEFT_API InterfaceV10 ncclNetPlugin_v10 = {
    .name = "Weft",
    .initialize = [](Logger logger, void*) { return initialize(logger); },
    .count_devices = count_devices,
    .describe = describe,
    .listen = listen,
    .connect = connect,
    .accept = accept,
    .registration = kRegistration,
    .send = [](void* connection, void* data, size_t bytes, int tag, void*, void*,
               void** request) { return post(connection, 1, &data, &bytes, &tag, request); },
    .receive = [](void* connection, int count, void** data, size_t* bytes, int* tags, void**,
                  void**,
                  void** request) { return post(connection, count, data, bytes, tags, request); },
    .conclusion = kConclusion,
};

}  // extern "C"
}  // namespace weft::nccl
