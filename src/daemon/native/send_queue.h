#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <span>
#include <vector>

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

  void push(const OwnHeaderBytes& header, const Packet& packet);

  // Leaves only the packets of the priority class.
  void drop_data();

  // Keeps whatever a full socket will not take. A packet that the kernel refuses for any other
  // reason is lost, as on a cable that leads nowhere. Returns the last such errno, or 0.
  int flush(const Descriptor& socket);

  // The messages that a flush would now give the kernel. They last until the next change.
  std::span<mmsghdr> lay_out();

  bool groups() const { return groups_; }
  bool empty() const { return entries_.empty(); }

  // How many datagrams of this size can share a message.
  size_t most_in_message(size_t each) const;

 private:
  struct Entry {
    OwnHeaderBytes header;
    SegmentList segments;
    uint8_t traffic_class;
    uint16_t length;
    Payload body;
    bool goes_alone;

    size_t size() const { return header.size() + length; }
    bool borrows() const { return length > 0 && body.is_borrowed(); }
    bool goes_with(const Entry& other) const {
      return segments == other.segments && traffic_class == other.traffic_class && !goes_alone &&
             !other.goes_alone;
    }
  };

  // What a message points to, apart from its bytes.
  struct Envelope {
    sockaddr_in6 to;
    alignas(cmsghdr) std::array<std::byte, 2 * CMSG_SPACE(sizeof(int))> control;
  };

  size_t run_from(size_t first) const;
  void add_message(size_t first, size_t count);

  uint16_t port_;
  bool groups_;
  bool splits_trains_;
  std::vector<Entry> entries_;
  std::vector<mmsghdr> messages_;
  std::vector<Envelope> envelopes_;
  std::vector<iovec> pieces_;  // Two for each entry.
};

}  // namespace weft
