#pragma once

#include <array>
#include <optional>
#include <span>

#include "config/cluster.h"
#include "core/wire/codec.h"
#include "io/descriptor.h"
#include "io/udp_socket.h"

namespace weft {

// An encoded packet: its header, and then its body.
struct Frame {
  static Frame of(const HeaderBytes& header, const Packet& packet, Instant arrival) {
    return {
        .arrival = arrival, .body_size = packet.length, .body = packet.payload, .header = header};
  }

  Instant arrival;        // When its last bit reaches the far end.
  bool may_wait = false;  // For others, to fill a datagram.
  uint16_t body_size = 0;
  Payload body;
  HeaderBytes header;

  size_t size() const { return header.size() + body_size; }
};

// What one system call received: datagrams of `each` bytes, though the last may be shorter.
struct Datagrams {
  std::span<const std::byte> bytes;
  size_t each = 0;
  uint32_t overflows = 0;  // How many had found the socket's buffer full before these came.
};

// One end of one cable. The socket is connected, so the kernel turns away all but the neighbour,
// and no other link's traffic can fill its buffer.
class LinkSocket {
 public:
  static Result<LinkSocket> open(const Address& local, const Address& remote,
                                 const NetworkOptions& network);

  int descriptor() const { return socket_.get(); }

  // Returns how many it is done with: fewer than all only if the socket is full.
  size_t send(std::span<const Frame> frames, Instant now);

  std::optional<Datagrams> receive(std::span<std::byte> room) const;

  size_t longest_datagram() const { return longest_datagram_; }
  int capacity(int payload_bytes) const { return packets_held_by(socket_, payload_bytes); }

 private:
  size_t send_batch(std::span<const Frame> frames, Instant now);

  Descriptor socket_;
  size_t longest_datagram_ = 0;
  bool bundles_ = false;
  bool offloads_ = false;
};

// The most data in a packet that the network between the machines carries in one piece.
int largest_payload(const ClusterPlan& plan);

// Refuses a larger payload: IP would fragment its packets, and lose each with any of its fragments.
Status check_mtu(const Cluster& cluster);

}  // namespace weft
