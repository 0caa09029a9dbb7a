#pragma once

#include <vector>

#include "core/wire/codec.h"
#include "daemon/native/receive_batch.h"

namespace weft {

// What one read of the socket has brought.
struct Arrivals {
  struct Arrival {
    Packet packet;
    Instant at;
  };

  std::vector<Arrival> authentic;  // Oldest first.
  size_t rejected = 0;             // Forged or damaged.
  bool socket_may_hold_more = false;
  ReceiveBatch raw;  // The payloads point into it.

  size_t size() const { return authentic.size() + rejected; }
};

// The receiving half of a native NIC: reads the socket and checks tags. One thread at a time may
// use it.
class Intake {
 public:
  // The socket must outlive it.
  Intake(const Descriptor& socket, const FabricKey& key, NodeId self);

  // Replaces what `arrivals` held. Never waits.
  void read(Arrivals& arrivals);

 private:
  void check(const ReceiveBatch::Message& message, Arrivals& arrivals);

  const Descriptor& socket_;
  NodeId self_;
  Codec codec_;
  Instant last_arrival_{};
};

}  // namespace weft
