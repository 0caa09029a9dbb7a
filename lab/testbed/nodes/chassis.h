#pragma once

#include <memory>

#include "config/management_socket.h"
#include "core/base/ring.h"
#include "lab/testbed/nodes/instruments.h"
#include "lab/testbed/nodes/pacer.h"

namespace weft {

// What the process of a host and that of a switch have in common: all but the state machine.
class Chassis {
 public:
  static Result<std::unique_ptr<Chassis>> open(const Cluster& cluster, NodeId self);

  // Waits for packets, messages, clients or `deadline`. Returns false when it is time to stop.
  bool wait(Instant deadline);

  // Passes control messages to and from a Host or a Switch.
  template <typename Node>
  void exchange_control(Node& node) {
    while (is_due(inbox_)) node.receive_control(inbox_.pop().message, loop.now());
    while (std::optional<ControlMessage> message = node.take_control()) {
      post(outbox_, std::move(*message));
    }
    while (is_due(outbox_)) management_->send(outbox_.pop().message);
  }

  EventLoop loop;
  std::unique_ptr<Ports> ports;
  std::unique_ptr<Instruments> instruments;

 private:
  // Messages wait only under a `stale` fault.
  struct Posted {
    Instant due;
    ControlMessage message;
  };
  using Mailbox = Ring<Posted>;

  Chassis(const Cluster& cluster, NodeId self);

  void post(Mailbox& box, ControlMessage message) const;
  static Instant due_at(const Mailbox& box) { return box.empty() ? kNever : box.front().due; }
  bool is_due(const Mailbox& box) const { return due_at(box) <= loop.now(); }

  const Settings& settings_;
  NodeId self_;
  SignalWatch signals_;
  Pacer pacer_;
  std::unique_ptr<ManagementSocket> management_;
  Mailbox inbox_;
  Mailbox outbox_;
};

}  // namespace weft
