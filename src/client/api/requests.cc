// The C API's requests.

#include "client/api/handles.h"

using namespace weft;
using namespace weft::clients;

namespace {

template <typename Work>
weft_status with_request(weft_request* request, Work work) noexcept {
  Operation* const operation = reinterpret_cast<Operation*>(request);
  Client* const owner = operation != nullptr ? operation->client : nullptr;
  return with_client(owner, [&](Client& client) -> Status {
    if (!operation->is_active) return invalid("this request has already been released");
    return work(client, *operation);
  });
}

weft_status await_outcome(weft_request* request, double seconds, Client::Outcome outcome,
                          double* for_peers = nullptr) {
  bool has_ended = true;
  const weft_status status = with_request(request, [&](Client& client, Operation& operation) {
    has_ended = client.wait(operation, deadline_after(seconds));
    if (has_ended && for_peers != nullptr) *for_peers = operation.seconds_waited_for_peers;
    return has_ended ? client.release(operation, outcome) : Status();
  });
  return has_ended ? status : WEFT_PENDING;
}

}  // namespace

weft_status weft_wait(weft_request* request, double seconds) {
  return await_outcome(request, seconds, Client::Outcome::kSeen);
}

weft_status weft_wait_measured(weft_request* request, double seconds, double* seconds_for_peers) {
  return await_outcome(request, seconds, Client::Outcome::kSeen, seconds_for_peers);
}

weft_status weft_reap(weft_request* request, double seconds) {
  return await_outcome(request, seconds, Client::Outcome::kUnseen);
}

weft_status weft_reap_success(weft_request* request, double seconds) {
  bool has_ended = true;
  const weft_status status = with_request(request, [&](Client& client, Operation& operation) {
    has_ended = client.wait(operation, deadline_after(seconds));
    if (!has_ended) return Status();
    const Status outcome = client.outcome_of(operation);
    return outcome ? client.release(operation) : outcome;
  });
  return has_ended ? status : WEFT_PENDING;
}

weft_status weft_forget_failed_output(weft_client* owner, const void* data, size_t bytes) {
  return with_client(client_of(owner), [&](Client& client) -> Status {
    Buffers memory;
    if (!memory.append(static_cast<std::byte*>(const_cast<void*>(data)), bytes, {})) {
      return invalid("weft_forget_failed_output was given a buffer that cannot exist");
    }
    client.spoilt_outputs().forget(memory);
    return {};
  });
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

weft_status weft_is_dormant(weft_request* request, int* is_dormant) {
  return with_request(request, [&](Client& client, Operation& operation) -> Status {
    if (is_dormant == nullptr) return invalid("weft_is_dormant needs somewhere to put its answer");
    *is_dormant = client.is_dormant(operation) ? 1 : 0;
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
