#include "presence.h"

#include "device.h"

namespace weft::nccl {
namespace {

constexpr int kListener = 0;
constexpr int kWatcher = 1;

weft_group_id presence_id(weft_group_id connection) {
  connection.bytes[0] ^= 1;
  return connection;
}

}  // namespace

// The watcher's host is not known yet. It matters only if it is this one, since no operation of the
// group ever starts here.
Presence::Presence(Lease client, const weft_group_id& connection)
    : client_(std::move(client)),
      group_(
          join(*client_, presence_id(connection), kListener, {client_->host(), client_->host()})) {}

// A daemon keeps the failures only of groups that have ranks on its host, as this one has.
void Presence::check() {
  int sender = 0;
  const weft_status status = weft_find_sender(group_.get(), &sender);
  if (status == WEFT_PEER_LOST || status == WEFT_ABORTED) {
    throw Failure(status,
                  std::string("the sender went before it was accepted: ") + weft_last_error());
  }
  if (status != WEFT_PENDING) weft::check(status);
}

void Presence::accept() {
  group_.abort("the connection has been accepted");
}

ListenerWatch::ListenerWatch(Client& client, const weft_group_id& connection, int listeners_host)
    : group_(join(client, presence_id(connection), kWatcher, {listeners_host, client.host()})),
      request_(group_->receive(&unused_, 1, kListener)) {}

// Merely to leave would fail nothing, and a listener that has not accepted would go on waiting.
void ListenerWatch::stop() {
  if (group_) weft_group_abort(group_->get(), "the connection has been closed");
  group_.reset();
}

void ListenerWatch::check() {
  try {
    request_.test();
  } catch (const Failure& failure) {
    if (failure.status() != WEFT_PEER_LOST) return;
    throw Failure(WEFT_PEER_LOST,
                  std::string("the receiver went without accepting: ") + failure.what());
  }
}

}  // namespace weft::nccl
