#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <optional>
#include <span>
#include <vector>

#include "core/base/rate.h"
#include "core/wire/burst.h"
#include "core/wire/bytes.h"
#include "core/wire/codec.h"
#include "daemon/native/kernel_queue.h"
#include "daemon/native/underlay.h"

namespace weft {

// Packets on their way into UDP sockets, each by its own path. A flush copies no payload, and is
// one system call for as many packets in a row as share a socket.
class SendQueue {
 public:
  // With `groups`, packets in a row for one path go to the kernel as one message
  // that it cuts up as late as it can (GSO). `packet_time` is that of a full packet on the link.
  SendQueue(const Addressing& addressing, bool groups, Duration packet_time);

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
  // `behind` is told which sockets have been used.
  int flush(std::optional<KernelQueue>& behind);

  // The messages that a flush would now give the kernel. They last until the next change.
  std::span<mmsghdr> lay_out();

  bool empty() const { return runs_.empty(); }

  // How many packets with such a payload can share a message.
  size_t most_in_message(size_t length) const;

 private:
  struct Datagram {
    BigEndian<uint16_t> source;  // Sent only if Addressing::names_source().
    OwnHeaderBytes header;
    uint16_t length;
    Payload body;

    bool borrows() const { return length > 0 && body.is_borrowed(); }
  };

  // Datagrams in a row that share a message. All but the last are of one size.
  struct Run {
    Heading heading;
    uint8_t traffic_class;
    bool is_closed;
    size_t first;
    size_t count;
  };

  // What a message points to, apart from its bytes.
  struct Envelope {
    Addressing::Exit exit;
    alignas(cmsghdr) std::array<std::byte, 2 * CMSG_SPACE(sizeof(int))> control;
  };

  void add(const OwnHeaderBytes& header, const Packet& packet);
  bool can_join(const Run& run, const Packet& packet) const;
  void add_message(const Run& run);
  size_t messages_for_one_socket(size_t first) const;
  void keep_only_waiting_datagrams();
  void stop_grouping();

  const Addressing& addressing_;
  size_t header_bytes_;  // Of each datagram.
  bool groups_;
  bool splits_trains_;
  std::vector<Datagram> datagrams_;
  std::vector<Run> runs_;
  std::vector<mmsghdr> messages_;
  std::vector<Envelope> envelopes_;
  std::vector<iovec> pieces_;  // Two for each datagram.
};

}  // namespace weft
