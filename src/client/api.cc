// The C API: checks its arguments, and turns errors and exceptions into statuses.

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstdlib>

#include "client/client.h"
#include "client/status.h"
#include "client_protocol/group_key.h"
#include "core/base/hash.h"
#include "core/base/invalid.h"
#include "core/base/random.h"
#include "core/files/file_request.h"
#include "core/topology/labels.h"
#include "io/clock.h"
#include "weft/weft.h"

using namespace weft;
using namespace weft::clients;

struct weft_group {
  weft_client* owner;
  std::shared_ptr<Membership> membership;
};

struct weft_client {
  std::mutex mutex;
  std::map<weft_group*, std::unique_ptr<weft_group>> groups;
  std::unique_ptr<Client> client;  // Goes first: its last notifications may still name a group.
};

namespace {

static_assert(static_cast<int>(Element::kBool) == WEFT_BOOL);
static_assert(static_cast<int>(Reduction::kXor) == WEFT_XOR);
static_assert(static_cast<int>(Algorithm::kAutoFixed) == WEFT_AUTO_FIXED);
static_assert(static_cast<int>(Algorithm::kRecursiveDoubling) == WEFT_RECURSIVE_DOUBLING);
static_assert(static_cast<int>(Algorithm::kCirculant) == WEFT_CIRCULANT);
static_assert(static_cast<int>(Algorithm::kTwoLevel) == WEFT_TWO_LEVEL);
static_assert(kAlgorithmNames.size() == WEFT_TWO_LEVEL + 1, "validate() accepts all of these");
static_assert(static_cast<int>(Slot::FileState::kSaved) == WEFT_FILE_SAVED);

constexpr double kDefaultTimeoutSeconds = 10;
constexpr double kLongestSeconds = 40 * 24 * 3600;  // In milliseconds, it fits 32 bits.

Instant deadline_after(double seconds) {
  const bool is_bounded = seconds >= 0 && seconds < kLongestSeconds;
  return is_bounded ? clock_now() + from_seconds(seconds) : kNever;
}
constexpr size_t kLongestIdentity = 128;

thread_local std::string last_error;

template <typename Work>
weft_status guard(Work work) noexcept {
  try {
    const Status status = work();
    if (status) return WEFT_OK;
    last_error = status.error().message;
    return to_public(status.error().code);
  } catch (const std::exception& exception) {
    last_error = exception.what();
    return WEFT_UNAVAILABLE;
  }
}

template <typename Work>
weft_status with_client(Client* client, Work work) noexcept {
  return guard([&]() -> Status {
    if (client == nullptr) return invalid("a null client, group or request was given");
    if (client->is_inherited()) return invalid("handles do not survive fork(): connect again");
    return work(*client);
  });
}

template <typename Work>
weft_status with_request(weft_request* request, Work work) noexcept {
  Operation* const operation = reinterpret_cast<Operation*>(request);
  Client* const owner = operation != nullptr ? operation->client : nullptr;
  return with_client(owner, [&](Client& client) -> Status {
    if (!operation->is_active) return invalid("this request has already been released");
    return work(client, *operation);
  });
}

Client* client_of(const weft_client* client) {
  return client != nullptr ? client->client.get() : nullptr;
}

Client* client_of(const weft_group* group) {
  return group != nullptr ? client_of(group->owner) : nullptr;
}

Result<Duration> to_timeout(double seconds) {
  if (!(seconds >= 0)) {
    return invalid("a timeout must be a number of seconds, or 0 for the default");
  }
  if (seconds == 0) seconds = kDefaultTimeoutSeconds;
  return from_seconds(std::clamp(seconds, 1e-3, kLongestSeconds));
}

Result<HostId> to_host(int host, const Client& client) {
  if (host >= 0 && host < client.shape().hosts()) return static_cast<HostId>(host);
  return invalid("there is no host{}: this fabric has host0 to host{}", host,
                 client.shape().hosts() - 1);
}

Status hand_over(Client& client, const Result<Operation*>& operation, weft_request** request) {
  if (!operation) return operation.error();
  if (request != nullptr) {
    *request = reinterpret_cast<weft_request*>(*operation);
    return {};
  }
  client.wait(**operation, kNever);
  return client.release(**operation);
}

weft_status await_outcome(weft_request* request, double seconds, Client::Outcome outcome) {
  bool has_ended = true;
  const weft_status status = with_request(request, [&](Client& client, Operation& operation) {
    has_ended = client.wait(operation, deadline_after(seconds));
    return has_ended ? client.release(operation, outcome) : Status();
  });
  return has_ended ? status : WEFT_PENDING;
}

weft_status allocate(weft_client* owner, size_t bytes, Arena::Contents wanted, void** buffer) {
  return with_client(client_of(owner), [&](Client& client) -> Status {
    if (buffer == nullptr) return invalid("weft_alloc needs somewhere to put the buffer");
    const Result<void*> allocated = client.allocate(bytes, wanted);
    if (!allocated) return allocated.error();
    *buffer = *allocated;
    return {};
  });
}

NamedType look_up(Client& client, weft_type type) {
  const NamedType* const named = type >= NamedTypes::kFirst ? client.find_type(type) : nullptr;
  return named != nullptr ? *named : NamedType{narrow<Element>(type)};
}

// What the calls with one count have in common.
struct PlainCall {
  Collective collective;
  const void* input = nullptr;
  void* output = nullptr;
  bool receives = false;
};

weft_status start(weft_group* group, PlainCall plain, weft_type type, weft_request** request) {
  return with_client(client_of(group), [&](Client& client) -> Status {
    if (static_cast<int>(plain.collective.reduction) == WEFT_PREMUL_SUM) {
      return invalid("a premultiplied sum needs its factor: use weft_start");
    }
    NamedType named = look_up(client, type);
    plain.collective.element = named.element;
    Result<Call> call = make_call(std::move(plain.collective), plain.input, plain.output,
                                  plain.receives, *group->membership);
    if (!call) return call.error();
    call->type_name = std::move(named.name);
    return hand_over(client, client.start(group->membership, std::move(*call)), request);
  });
}

// These must meet ranks whose parts are uneven, so they take the same way.
weft_status start_with_parts(weft_group* group, weft_kind kind, const void* input, void* output,
                             size_t count, weft_type type, int root, weft_request** request) {
  size_t whole = 0;
  if (__builtin_mul_overflow(count, weft_group_size(group), &whole)) whole = SIZE_MAX;
  const weft_buffer from{const_cast<void*>(input), kind == WEFT_GATHER ? count : whole};
  const weft_buffer to{output, kind == WEFT_SCATTER ? count : whole};
  const weft_call call{.kind = kind,
                       .type = type,
                       .inputs = &from,
                       .num_inputs = 1,
                       .outputs = &to,
                       .num_outputs = 1,
                       .rank = root};
  return weft_start(group, &call, request);
}

template <typename Search>
weft_status find(Client* owner, int* found, Search search) {
  const weft_status status = with_client(owner, [&](Client& client) -> Status {
    if (found == nullptr) return invalid("a null pointer was given for the answer");
    const Result<int> answer = search(client);
    if (!answer) return answer.error();
    *found = *answer;
    return {};
  });
  return status == WEFT_OK && *found < 0 ? WEFT_PENDING : status;
}

Collective collective_of(CollectiveKind kind, size_t count, weft_reduction reduction = WEFT_SUM) {
  return {.kind = kind, .reduction = narrow<Reduction>(reduction), .count = count};
}

Collective send_of(size_t count, int from_rank, int to_rank) {
  Collective collective = collective_of(CollectiveKind::kSend, count);
  collective.root = from_rank;
  collective.peer = to_rank;
  return collective;
}

Status adopt(weft_client& owner, const Result<std::shared_ptr<Membership>>& membership,
             weft_group** group) {
  if (!membership) return membership.error();
  auto made = std::make_unique<weft_group>(weft_group{&owner, *membership});
  *group = made.get();
  const std::lock_guard lock(owner.mutex);
  owner.groups[*group] = std::move(made);
  return {};
}

Result<FileOrder> make_file_order(const Client& client, const char* identity, int receiver,
                                  double timeout_seconds) {
  const std::string_view text = identity != nullptr ? identity : "";
  if (text.empty() || text.size() > kLongestIdentity) {
    return invalid("a transfer's identity must have 1 to {} bytes", kLongestIdentity);
  }
  const Result<HostId> host = to_host(receiver, client);
  if (!host) return host.error();
  const Result<Duration> timeout = to_timeout(timeout_seconds);
  if (!timeout) return timeout.error();
  return FileOrder{.transfer = hash_of(text),
                   .receiver = *host,
                   .timeout_ms = static_cast<uint32_t>(*timeout / 1ms)};
}

Status ask_about_file(Client& client, MessageKind kind, const char* identity, int receiver,
                      double timeout_seconds, weft_file_outcome* outcome) {
  if (outcome == nullptr) return invalid("the file's outcome needs somewhere to be put");
  Result<FileOrder> order = make_file_order(client, identity, receiver, timeout_seconds);
  if (!order) return order.error();
  order->kind = kind;
  const Result<Operation*> question = client.order_file(*order);
  if (!question) return question.error();
  client.wait(**question, kNever);
  const Slot& slot = client.slot_of(**question);
  *outcome = {static_cast<weft_file_state>(slot.file_state), slot.file_bytes_saved,
              slot.file_bytes_in_all};
  return client.release(**question);
}

}  // namespace

const char* weft_last_error() {
  return last_error.c_str();
}

const char* weft_status_name(weft_status status) {
  static constexpr std::array kNames = {"ok",          "pending",   "invalid",   "refused",
                                        "mismatch",    "timed out", "peer lost", "aborted",
                                        "unavailable", "storage"};
  return static_cast<size_t>(status) < kNames.size() ? kNames[status] : "unknown";
}

weft_status weft_connect(const char* socket_path, weft_client** client) {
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
    Result<std::unique_ptr<Client>> connected = Client::connect(socket_path);
    if (!connected) return connected.error();
    const char* job = std::getenv("WEFT_JOB");
    if (job == nullptr) job = std::getenv("SLURM_JOB_NAME");
    if (job != nullptr) (*connected)->name_job(job);
    *client = new weft_client{.client = std::move(*connected)};
    return {};
  });
}

void weft_disconnect(weft_client* client) {
  if (client != nullptr && !client->client->is_inherited()) delete client;
}

weft_status weft_prepare_exit(weft_client* owner) {
  return with_client(client_of(owner), [](Client& client) {
    client.prepare_exit();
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

double weft_link_rate(const weft_client* client) {
  return client != nullptr ? client->client->link_rate() : 0;
}

weft_status weft_alloc(weft_client* owner, size_t bytes, void** buffer) {
  return allocate(owner, bytes, Arena::Contents::kZeros, buffer);
}

weft_status weft_alloc_uninitialized(weft_client* owner, size_t bytes, void** buffer) {
  return allocate(owner, bytes, Arena::Contents::kAnything, buffer);
}

weft_status weft_free(weft_client* owner, void* buffer) {
  if (buffer == nullptr) return WEFT_OK;
  return with_client(client_of(owner), [&](Client& client) { return client.free(buffer); });
}

weft_status weft_draw_group_id(weft_client* owner, weft_group_id* id) {
  return with_client(client_of(owner), [&](Client& client) -> Status {
    if (id == nullptr) return invalid("weft_draw_group_id needs somewhere to put the id");
    GroupKey key;
    fill_with_entropy(std::as_writable_bytes(std::span(key)));
    *id = std::bit_cast<weft_group_id>(with_round_trip(key, client.round_trip()));
    return {};
  });
}

weft_status weft_group_create(weft_client* owner, const weft_group_id* id, int rank, int size,
                              const int* hosts, double timeout_seconds, weft_group** group) {
  return with_client(client_of(owner), [&](Client& client) -> Status {
    if (id == nullptr || hosts == nullptr || group == nullptr) {
      return invalid("weft_group_create was given a null pointer");
    }
    if (rank < 0 || rank >= size || size > kMostRanks) {
      return invalid(
          "there can be no rank {} of {}: ranks count from 0, and a group "
          "has 1 to {}",
          rank, size, kMostRanks);
    }
    const auto key = std::bit_cast<GroupKey>(*id);
    if (key == GroupKey{}) return invalid("this group id is all zeros: use weft_draw_group_id");
    const Result<Duration> timeout = to_timeout(timeout_seconds);
    if (!timeout) return timeout.error();
    std::vector<HostId> host_of_rank;
    for (const int number : std::span(hosts, size)) {
      const Result<HostId> host = to_host(number, client);
      if (!host) return host.error();
      host_of_rank.push_back(*host);
    }
    return adopt(*owner, client.join(key, rank, std::move(host_of_rank), *timeout), group);
  });
}

weft_status weft_group_subset(weft_group* parent, const int* ranks, int size, weft_group** group) {
  return with_client(client_of(parent), [&](Client& client) -> Status {
    if (ranks == nullptr || group == nullptr || size < 1) {
      return invalid("weft_group_subset was given a null pointer or no ranks");
    }
    Membership& whole = *parent->membership;
    const std::span chosen(ranks, size);
    std::vector<bool> is_chosen(whole.hosts.size());
    for (const int rank : chosen) {
      if (rank < 0 || rank >= whole.roster.ranks() || is_chosen[rank]) {
        return invalid("rank {} is listed twice, or is not one of the parent's {}", rank,
                       whole.roster.ranks());
      }
      is_chosen[rank] = true;
    }
    if (!is_chosen[whole.rank]) {
      return invalid("rank {} is not in this subset, so need not form it", whole.rank);
    }
    return adopt(*parent->owner, client.join_subset(whole, chosen), group);
  });
}

weft_status weft_find_caller(weft_client* owner, const weft_group_id* id, double timeout_seconds,
                             int* host) {
  return find(client_of(owner), host, [&](Client& client) -> Result<int> {
    if (id == nullptr) return invalid("weft_find_caller was given a null pointer");
    const Result<Duration> timeout = to_timeout(timeout_seconds);
    if (!timeout) return timeout.error();
    return client.find_caller(std::bit_cast<GroupKey>(*id), *timeout);
  });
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

int weft_group_rank(const weft_group* group) {
  return group != nullptr ? group->membership->rank : -1;
}

int weft_group_size(const weft_group* group) {
  return group != nullptr ? group->membership->roster.ranks() : -1;
}

weft_status weft_group_set_weight(weft_group* group, int weight) {
  return with_client(client_of(group), [&](Client& client) -> Status {
    if (weight < 1 || weight > kGreatestWeight) {
      return invalid("a group's weight is from 1 to {}, not {}", kGreatestWeight, weight);
    }
    client.set_weight(*group->membership, weight);
    return {};
  });
}

weft_status weft_group_set_timeout(weft_group* group, double timeout_seconds) {
  return with_client(client_of(group), [&](Client& client) -> Status {
    const Result<Duration> timeout = to_timeout(timeout_seconds);
    if (!timeout) return timeout.error();
    client.set_timeout(*group->membership, *timeout);
    return {};
  });
}

weft_status weft_group_has_left(weft_group* group, int rank, int* has_left) {
  return with_client(client_of(group), [&](Client& client) -> Status {
    if (has_left == nullptr) return invalid("a null pointer was given for the answer");
    if (rank < 0 || rank >= weft_group_size(group)) {
      return invalid("there is no rank {} in a group of {}", rank, weft_group_size(group));
    }
    const Result<bool> answer = client.has_left(*group->membership, rank);
    if (!answer) return answer.error();
    *has_left = *answer ? 1 : 0;
    return {};
  });
}

void weft_group_abort(weft_group* group, const char* reason) {
  with_client(client_of(group), [&](Client& client) {
    client.abort(*group->membership,
                 {ErrorCode::kAborted,
                  fmt::format("rank {} on {} aborted its group: {:.400}", weft_group_rank(group),
                              client.name(), reason != nullptr ? reason : "it gave no reason")});
    return Status();
  });
}

void weft_group_destroy(weft_group* group) {
  if (group == nullptr) return;
  with_client(client_of(group), [&](Client& client) {
    client.leave(*group->membership);
    weft_client& owner = *group->owner;
    const std::lock_guard lock(owner.mutex);
    owner.groups.erase(group);
    return Status();
  });
}

weft_status weft_wait(weft_request* request, double seconds) {
  return await_outcome(request, seconds, Client::Outcome::kSeen);
}

weft_status weft_reap(weft_request* request, double seconds) {
  return await_outcome(request, seconds, Client::Outcome::kUnseen);
}

weft_status weft_test(weft_request* request) {
  return weft_wait(request, 0);
}

void weft_discard(weft_request* request) {
  with_request(request, [](Client& client, Operation& operation) {
    client.wait(operation, kNever);
    client.discard(operation);
    return Status();
  });
}

weft_status weft_peek(weft_request* request) {
  bool has_ended = true;
  const weft_status status = with_request(request, [&](Client& client, Operation& operation) {
    has_ended = client.peek(operation);
    return Status();
  });
  return has_ended ? status : WEFT_PENDING;
}

weft_status weft_notify(weft_request* request, void (*done)(void*, weft_status, const char*),
                        void* context) {
  return with_request(request, [&](Client& client, Operation& operation) -> Status {
    if (done == nullptr || !operation.sequence) {
      return invalid("weft_notify needs a function, and the request of a collective or a message");
    }
    client.notify(operation, [done, context](const Status& outcome) {
      if (outcome) return done(context, WEFT_OK, "");
      done(context, to_public(outcome.error().code), outcome.error().message.c_str());
    });
    return {};
  });
}

weft_status weft_hold_timeout(weft_request* request, int is_held) {
  return with_request(request, [&](Client& client, Operation& operation) -> Status {
    if (operation.sequence.value_or(0) < kFirstSendSequence) {
      return invalid("only the timeout of a send or a receive can be held");
    }
    client.hold_timeout(operation, is_held != 0);
    return {};
  });
}

weft_status weft_name_type(weft_client* owner, weft_type base, const char* name, weft_type* type) {
  return with_client(client_of(owner), [&](Client& client) -> Status {
    if (size_of(narrow<Element>(base)) == 0 || name == nullptr || *name == '\0' ||
        type == nullptr) {
      return invalid("weft_name_type needs a listed type, a name, and somewhere to put the type");
    }
    const Result<int> number = client.name_type(narrow<Element>(base), name);
    if (!number) return number.error();
    *type = static_cast<weft_type>(*number);
    return {};
  });
}

weft_status weft_allreduce(weft_group* group, const void* input, void* output, size_t count,
                           weft_type type, weft_reduction reduction, weft_algorithm algorithm,
                           weft_request** request) {
  Collective collective = collective_of(CollectiveKind::kAllReduce, count, reduction);
  collective.algorithm = narrow<Algorithm>(algorithm);
  return start(group, {collective, input, output}, type, request);
}

weft_status weft_reduce_scatter(weft_group* group, const void* input, void* output, size_t count,
                                weft_type type, weft_reduction reduction, weft_request** request) {
  const auto collective = collective_of(CollectiveKind::kReduceScatter, count, reduction);
  return start(group, {collective, input, output}, type, request);
}

weft_status weft_allgather(weft_group* group, const void* input, void* output, size_t count,
                           weft_type type, weft_request** request) {
  const Collective collective = collective_of(CollectiveKind::kAllGather, count);
  return start(group, {collective, input, output}, type, request);
}

weft_status weft_broadcast(weft_group* group, void* buffer, size_t count, weft_type type, int root,
                           weft_request** request) {
  Collective collective = collective_of(CollectiveKind::kBroadcast, count);
  collective.root = root;
  const bool is_root = root == weft_group_rank(group);
  return start(group, {collective, buffer, is_root ? nullptr : buffer}, type, request);
}

weft_status weft_alltoall(weft_group* group, const void* input, void* output, size_t count,
                          weft_type type, weft_request** request) {
  return start_with_parts(group, WEFT_ALLTOALL, input, output, count, type, 0, request);
}

weft_status weft_reduce(weft_group* group, const void* input, void* output, size_t count,
                        weft_type type, weft_reduction reduction, int root,
                        weft_request** request) {
  Collective collective = collective_of(CollectiveKind::kReduce, count, reduction);
  collective.root = root;
  return start(group, {collective, input, output}, type, request);
}

weft_status weft_gather(weft_group* group, const void* input, void* output, size_t count,
                        weft_type type, int root, weft_request** request) {
  return start_with_parts(group, WEFT_GATHER, input, output, count, type, root, request);
}

weft_status weft_scatter(weft_group* group, const void* input, void* output, size_t count,
                         weft_type type, int root, weft_request** request) {
  return start_with_parts(group, WEFT_SCATTER, input, output, count, type, root, request);
}

weft_status weft_start(weft_group* group, const weft_call* call, weft_request** request) {
  return with_client(client_of(group), [&](Client& client) -> Status {
    if (call == nullptr) return invalid("weft_start was given a null call");
    Result<Call> made = make_call(*call, look_up(client, call->type), *group->membership);
    if (!made) return made.error();
    if (call->timeout_seconds != 0) {
      const Result<Duration> timeout = to_timeout(call->timeout_seconds);
      if (!timeout) return timeout.error();
      made->timeout = *timeout;
    }
    return hand_over(client, client.start(group->membership, std::move(*made)), request);
  });
}

weft_status weft_barrier(weft_group* group, weft_request** request) {
  return start(group, {Collective{.kind = CollectiveKind::kBarrier}}, WEFT_FLOAT32, request);
}

weft_status weft_send(weft_group* group, const void* input, size_t count, weft_type type,
                      int to_rank, weft_request** request) {
  return start(group, {send_of(count, weft_group_rank(group), to_rank), input}, type, request);
}

weft_status weft_receive(weft_group* group, void* output, size_t count, weft_type type,
                         int from_rank, weft_request** request) {
  const Collective collective = send_of(count, from_rank, weft_group_rank(group));
  return start(group, {.collective = collective, .output = output, .receives = true}, type,
               request);
}

weft_status weft_find_sender(weft_group* group, int* from_rank) {
  return weft_find_sender_with_tag(group, 0, from_rank);
}

weft_status weft_find_sender_with_tag(weft_group* group, int tag, int* from_rank) {
  return find(client_of(group), from_rank,
              [&](Client& client) { return client.find_sender(*group->membership, tag); });
}

weft_status weft_offer_send(weft_group* group, int to_rank, int announces, int* is_awaited) {
  return with_client(client_of(group), [&](Client& client) -> Status {
    if (is_awaited == nullptr) return invalid("a null pointer was given for the answer");
    if (to_rank < 0 || to_rank >= weft_group_size(group)) {
      return invalid("there is no rank {} in a group of {}", to_rank, weft_group_size(group));
    }
    const Result<bool> answer = client.offer_send(*group->membership, to_rank, announces != 0);
    if (!answer) return answer.error();
    *is_awaited = *answer ? 1 : 0;
    return {};
  });
}

weft_status weft_send_file(weft_client* owner, const char* identity, int to_host, const char* path,
                           const char* name, double timeout_seconds, weft_request** request) {
  return weft_send_file_while(owner, identity, to_host, path, name, timeout_seconds, nullptr,
                              nullptr, request);
}

weft_status weft_send_file_while(weft_client* owner, const char* identity, int to_host,
                                 const char* path, const char* name, double timeout_seconds,
                                 int (*go_on)(void*), void* context, weft_request** request) {
  return with_client(client_of(owner), [&](Client& client) -> Status {
    const Result<FileOrder> order = make_file_order(client, identity, to_host, timeout_seconds);
    if (!order) return order.error();
    if (path == nullptr || name == nullptr || std::strlen(name) > kLongestFileName) {
      return invalid("a file needs a path, and a name of at most {} bytes", kLongestFileName);
    }
    const auto ask = [&] { return go_on == nullptr || go_on(context) != 0; };
    return hand_over(client, client.send_file(*order, path, name, ask), request);
  });
}

weft_status weft_flush_files(weft_client* owner, double seconds) {
  bool is_done = true;
  const weft_status status = with_client(client_of(owner), [&](Client& client) {
    is_done = client.await_delivery_of_files(deadline_after(seconds));
    return is_done ? client.check_delivery_of_files() : Status();
  });
  return is_done ? status : WEFT_PENDING;
}

weft_status weft_ask_file(weft_client* owner, const char* identity, int to_host,
                          double timeout_seconds, weft_file_outcome* outcome) {
  return with_client(client_of(owner), [&](Client& client) {
    return ask_about_file(client, MessageKind::kFile, identity, to_host, timeout_seconds, outcome);
  });
}

weft_status weft_find_file_failure(weft_client* owner, const char* identity, double timeout_seconds,
                                   weft_status* failure) {
  bool is_recorded = false;
  const weft_status status = with_client(client_of(owner), [&](Client& client) -> Status {
    if (failure == nullptr) return invalid("a null pointer was given for the answer");
    Result<FileOrder> order = make_file_order(client, identity, client.host(), timeout_seconds);
    if (!order) return order.error();
    order->kind = MessageKind::kFindFileFailure;
    const Result<Operation*> question = client.order_file(*order, "", {});
    if (!question) return question.error();
    client.wait(**question, kNever);
    const Slot& slot = client.slot_of(**question);
    is_recorded = slot.found == 1 && !slot.is_taken_back();
    return client.release(**question);
  });
  if (status != WEFT_OK && !is_recorded) return status;
  *failure = status;
  return WEFT_OK;
}

weft_status weft_cancel_file(weft_client* owner, const char* identity, int to_host,
                             double timeout_seconds, weft_file_outcome* outcome) {
  return with_client(client_of(owner), [&](Client& client) {
    return ask_about_file(client, MessageKind::kCancelFile, identity, to_host, timeout_seconds,
                          outcome);
  });
}
