#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>

#include "core/wire/packet.h"
#include "daemon/native/receive_batch.h"
#include "io/address.h"
#include "io/descriptor.h"

namespace weft {

// What decides the way that a packet takes, on any kind of network.
struct Heading {
  SegmentList segments;
  NodeId destination;
  PathId path = kNoPath;
  uint8_t lane = 0;

  static Heading of(const Packet& packet) {
    return {packet.segments, packet.destination, packet.path, packet.lane};
  }
  bool operator==(const Heading&) const = default;
};

// Turns a path into a socket and an address.
class Addressing {
 public:
  struct Exit {
    int socket = -1;
    Address to;
  };

  virtual ~Addressing() = default;
  virtual Exit exit_for(const Heading& heading) const = 0;

  // Whether datagrams begin with their source's 16 bits, since its address does not tell them.
  virtual bool names_source() const = 0;
};

// All that a NIC on UDP sockets knows of the network beneath one port of one lane.
class Underlay : public Addressing {
 public:
  // Where the lane's packets arrive.
  virtual const Descriptor& socket() const = 0;

  // The node that a datagram of `message` claims to be from, which its tag then has to prove.
  // Leaves `datagram` at Weft's header. Returns no node (NodeId::is_none) if it has dealt with the
  // datagram itself, and nothing if that is a stranger's.
  virtual std::optional<NodeId> take_source(const ReceiveBatch::Message& message,
                                            std::span<const std::byte>& datagram) = 0;

  // As Packet::hop_limit has it: kHopLimit, less the switches that the message has crossed.
  virtual uint8_t hop_limit_of(const ReceiveBatch::Message& message) const {
    return static_cast<uint8_t>(message.hop_limit);
  }

  // Keeps up with changes to the interface. Returns when to call it again.
  virtual Instant follow_interface(Instant /*now*/) { return kNever; }

  virtual bool has_carrier() const { return true; }
  virtual std::string device() const { return {}; }  // As Nic::device().

  // For the operator of a host whose kernel refuses to send.
  virtual const char* advice_on_refusal() const = 0;

  // The same port, for a side lane. The result may be used on another thread.
  virtual Result<std::unique_ptr<Underlay>> for_lane(int lane) const = 0;
};

}  // namespace weft
