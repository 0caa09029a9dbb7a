#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <optional>
#include <span>
#include <vector>

#include "core/base/rate.h"
#include "core/wire/burst.h"
#include "core/wire/codec.h"
#include "io/descriptor.h"

namespace weft {

// Packets on their way into a UDP socket, each addressed to its own segment list. A flush is one
// system call, and copies no payload.
class SendQueue {
 public:
  // With `groups`, packets in a row for one path go to the kernel as one message
  // that it cuts up as late as it can (GSO). `packet_time` is that of a full packet on the link.
  SendQueue(uint16_t port, bool groups, Duration packet_time);

  // Tags a burst that has the link from `departure` on. `rate` is empty if the link is unshaped.
  //
  // The wait in our own queue is no sign of congestion, so packets that measure delays are stamped
  // with when they will leave. They must then keep their order: a path whose packets left ahead of
  // their stamps would seem to have the shortest queue, and would draw ever more of the data.
  void push(const Burst& burst, Codec& codec, Instant departure, std::optional<Rate> rate);

  // Leaves only the packets of the priority class.
  void drop_data();
  void drop_all() {
    runs_.clear();
    datagrams_.clear();
  }

  // Keeps whatever a full socket will not take. A packet that the kernel refuses for any other
  // reason is lost, as on a cable that leads nowhere. Returns the last such errno, or 0.
  int flush(const Descriptor& socket);

  // The messages that a flush would now give the kernel. They last until the next change.
  std::span<mmsghdr> lay_out();

  bool empty() const { return runs_.empty(); }

  // How many datagrams of this size can share a message.
  size_t most_in_message(size_t each) const;

 private:
  struct Datagram {
    OwnHeaderBytes header;
    uint16_t length;
    Payload body;

    size_t size() const { return header.size() + length; }
    bool borrows() const { return length > 0 && body.is_borrowed(); }
  };

  // Datagrams in a row that share a message. All but the last are of one size.
  struct Run {
    SegmentList segments;
    uint8_t traffic_class;
    bool is_closed;
    size_t first;
    size_t count;
  };

  // What a message points to, apart from its bytes.
  struct Envelope {
    sockaddr_in6 to;
    alignas(cmsghdr) std::array<std::byte, 2 * CMSG_SPACE(sizeof(int))> control;
  };

  void add(const OwnHeaderBytes& header, const Packet& packet);
  bool can_join(const Run& run, const Packet& packet) const;
  void add_message(const Run& run);
  void keep_only_waiting_datagrams();
  void stop_grouping();

  uint16_t port_;
  bool groups_;
  bool splits_trains_;
  std::vector<Datagram> datagrams_;
  std::vector<Run> runs_;
  std::vector<mmsghdr> messages_;
  std::vector<Envelope> envelopes_;
  std::vector<iovec> pieces_;  // Two for each datagram.
};

}  // namespace weft
