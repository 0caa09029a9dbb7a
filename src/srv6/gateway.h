#pragma once

#include <netinet/in.h>

#include <array>
#include <atomic>

#include "core/topology/node_id.h"
#include "io/event_loop.h"

namespace weft::srv6 {

using EthernetAddress = std::array<uint8_t, 6>;

// Has the kernel look for the Ethernet address of the host's leaf on this interface.
void prompt_discovery(NodeId host, int interface);

// Follows the Ethernet address of a port's leaf, for a daemon that writes its own frames. Neighbour
// discovery stays with the kernel, which sees none of those frames, and so must be prompted.
class Gateway {
 public:
  // The interface is one of the calling thread's network namespace.
  Gateway(EventLoop& loop, NodeId host, int interface);

  // The last that was known, or zeros. Any thread may ask.
  EthernetAddress address() const { return address_.load(std::memory_order_relaxed).bytes; }

  // The loop calls this too, now and then.
  void look_up();

 private:
  struct alignas(uint64_t) Word {
    EthernetAddress bytes{};
  };

  uint16_t read_neighbour();

  EventLoop& loop_;
  sockaddr_in6 leaf_;
  Descriptor netlink_;
  Timer timer_;
  Duration retry_;
  std::atomic<Word> address_{Word{{}}};
};

}  // namespace weft::srv6
