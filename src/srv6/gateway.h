#pragma once

#include <netinet/in.h>

#include <array>
#include <atomic>

#include "core/topology/node_id.h"
#include "io/event_loop.h"

namespace weft::srv6 {

using EthernetAddress = std::array<uint8_t, 6>;

// Follows the Ethernet address of a port's leaf, for a daemon that writes its own frames. Neighbour
// discovery stays with the kernel, which sees none of those frames, and so must be prompted.
class Gateway {
 public:
  // Any thread of the interface's network namespace may make these, which begins discovery.
  struct Sockets {
    Sockets(NodeId host, int interface);
    void prompt() const;

    sockaddr_in6 leaf;
    Descriptor netlink;
    Descriptor prompter;
  };

  Gateway(EventLoop& loop, Sockets sockets);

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
  Sockets sockets_;
  Timer timer_;
  Duration retry_;
  std::atomic<Word> address_{Word{{}}};
};

}  // namespace weft::srv6
