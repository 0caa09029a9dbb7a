#pragma once

#include <optional>

#include "clients.h"

// How each end learns that the other has gone before their connection was accepted.
//
// A listener cannot join the connection's group until it knows the sender's host, so its daemon
// could not tell a listener that has died from one that is slow to accept. It therefore joins
// another group at once, in which it never sends, and the sender waits there for a message from it.
namespace weft::nccl {

// The listener's side.
class Presence {
 public:
  Presence(Lease client, const weft_group_id& connection);

  const Lease& client() const { return client_; }

  // Throws if a sender has come and gone. Waits for the daemon.
  void check();

  // From now on the connection's own group tells whether this end is there.
  void accept();

 private:
  Lease client_;
  Group group_;
};

// The sender's side.
class ListenerWatch {
 public:
  ListenerWatch(Client& client, const weft_group_id& connection, int listeners_host);
  ~ListenerWatch() { stop(); }

  // Throws if the listener has gone.
  void check();
  void stop();

 private:
  std::byte unused_{};
  std::optional<Group> group_;
  Request request_;
};

}  // namespace weft::nccl
