#pragma once

#include <functional>
#include <optional>

#include "core/transport/context.h"
#include "core/wire/burst.h"
#include "core/wire/forwarding.h"

namespace weft {

// How a collective ends if two of its hosts have no plane in common, and it has no other plan, or
// it is too late for one. A third host of the group then forwards what they owe each other. That is
// slow, since forwarded data earns no receipts.
class Forwarding {
 public:
  using Queue = std::function<void(Packet packet, Instant now)>;
  Forwarding(Context& context, Queue queue_at_its_port)
      : context_(context), queue_at_its_port_(std::move(queue_at_its_port)) {}

  // To the forwarder of the burst's destination, if it has one.
  void copy(const Burst& burst, Instant now);

  // Passes it on, or else returns the packet inside, which is for this host.
  std::optional<Packet> receive(const Forwarded& forwarded, HostId from, Instant now);

 private:
  void send_forwarded(const Forwarded& forwarded, HostId to, Instant now);

  Context& context_;
  Queue queue_at_its_port_;
};

}  // namespace weft
