// The C API's files.

#include "client/api/handles.h"
#include "core/base/hash.h"
#include "core/files/file_request.h"

using namespace weft;
using namespace weft::clients;

namespace {

static_assert(static_cast<int>(Slot::FileState::kSaved) == WEFT_FILE_SAVED);

constexpr size_t kLongestIdentity = 128;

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

void weft_fail_at_exit() {
  fail_at_exit();
}

weft_status weft_ask_file(weft_client* owner, const char* identity, int to_host,
                          double timeout_seconds, weft_file_outcome* outcome) {
  return with_client(client_of(owner), [&](Client& client) {
    return ask_about_file(client, MessageKind::kFile, identity, to_host, timeout_seconds, outcome);
  });
}

weft_status weft_find_file_failure(weft_client* owner, const char* identity, double timeout_seconds,
                                   weft_status* failure) {
  return weft_find_file_failure_to(owner, identity, -1, timeout_seconds, failure);
}

weft_status weft_find_file_failure_to(weft_client* owner, const char* identity, int to_host,
                                      double timeout_seconds, weft_status* failure) {
  bool is_recorded = false;
  const weft_status status = with_client(client_of(owner), [&](Client& client) -> Status {
    if (failure == nullptr) return invalid("a null pointer was given for the answer");
    Result<FileOrder> order =
        make_file_order(client, identity, to_host == -1 ? client.host() : to_host, timeout_seconds);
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

weft_status weft_forget_file_failure(weft_client* owner, const char* identity, int to_host) {
  return with_client(client_of(owner), [&](Client& client) -> Status {
    Result<FileOrder> order = make_file_order(
        client, identity, to_host == -1 ? client.host() : to_host, /*timeout_seconds=*/1);
    if (!order) return order.error();
    if (to_host == -1) order->receiver = UINT32_MAX;  // No host has it.
    client.forget_failure_of_file(*order);
    return {};
  });
}

weft_status weft_cancel_file(weft_client* owner, const char* identity, int to_host,
                             double timeout_seconds, weft_file_outcome* outcome) {
  return with_client(client_of(owner), [&](Client& client) {
    return ask_about_file(client, MessageKind::kCancelFile, identity, to_host, timeout_seconds,
                          outcome);
  });
}
