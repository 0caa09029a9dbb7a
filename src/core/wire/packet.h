#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <span>

#include "core/topology/path.h"
#include "core/wire/payload.h"
#include "core/wire/segment_list.h"
#include "core/wire/timestamp.h"

namespace weft {

enum class PacketKind : uint8_t {
  kData,        // Application bytes.
  kOpen,        // Sender to receiver: names a stream, and asks how far it has come.
  kAck,         // Receiver to sender: what has arrived, how it fared, and how much more may come.
  kAbort,       // A group has failed, and why.
  kMessage,     // A datagram between the services above the transport, such as a file's offer.
  kProbe,       // Loops through chosen links and back to its sender.
  kLossReport,  // Asks another host to probe one of its leaf's links.
  kNotice,      // The state of links, from host to host.
  kWarning,     // A stalled host tells its group who holds it up.
  kProgressQuery,     // An idle host asks a peer that it waits for whether anything is advancing.
  kProgressReport,    // The answer.
  kScout,             // Waits in the data class like data, to measure a path that carries none.
                      // With wants_ack it is a tail probe, and names the packet that it follows.
  kReference,         // Skips the queues, to show how long a stream's packets take without them.
  kPathCheck,         // Goes down every path to a silent host, to find those that deliver.
  kChallenge,         // Asks a host whose packet looks out of date what its clock says.
  kResponse,          // The answer.
  kMembership,        // A group's hosts agree on who is left. It is padded to the size of data.
  kForwardedControl,  // These two go by way of a third host: see forwarding.h.
  kForwardedData,
};
inline constexpr int kPacketKinds = 19;

inline constexpr int kLanesOnWire = 16;
// With all sixteen, one soak seed in 450 times out wrongly or late: see journal/protocol-4.md.
inline constexpr int kMostLanes = 16;
inline constexpr uint8_t kHighestAttempt = 15;  // The wire cannot tell more from this many.

inline constexpr int kMostPorts = 8;  // Of a host, which has one into each plane.

// Two hosts of one rack have one path in each plane. Those through spines count up from 0.
constexpr PathId path_within_rack(int plane) {
  return static_cast<PathId>(kNoPath - plane);
}
constexpr bool is_within_rack(PathId path) {
  return path > kNoPath - kMostPorts;
}

// Each plane has `spines`. `path` may come straight from a packet, and still gives one of `planes`.
constexpr int plane_of_path(PathId path, int spines, int planes) {
  if (planes == 1) return 0;
  return std::min(is_within_rack(path) ? kNoPath - path : path / spines, planes - 1);
}

inline constexpr int kHeaderBytes = 96;    // IPv6's 40, UDP's 8, and 48 of ours with the tag.
inline constexpr int kEthernetBytes = 38;  // Preamble, addresses, checksum and gap.
inline constexpr uint8_t kHopLimit = 8;    // The longest loop crosses five switches.

// The DSCP values of the two classes. They are those that RoCE fabrics usually give to data and to
// congestion notifications. A switch treats any other value as data.
inline constexpr uint8_t kDataDscp = 26;
inline constexpr uint8_t kPriorityDscp = 48;

// A packet as the state machines see it. The drivers turn it into bytes and back.
struct Packet {
  // These belong to the network, which may change them, so they lie outside the tag.
  SegmentList segments;
  uint8_t hop_limit = kHopLimit;
  std::optional<uint8_t> traffic_class;  // DSCP and ECN. If empty, the kind decides.

  // Under the tag.
  uint8_t protocol = 0;  // The version that it is written in. 0 means the oldest that we speak.
  PacketKind kind = PacketKind::kData;
  uint8_t attempt = 0;     // How often these bytes were sent before.
  bool wants_ack = false;  // The sender cannot wait for a batch.
  uint8_t lane = 0;        // It leaves by this lane of its source, for the same of its destination.
  bool has_stand_in = false;  // Not on the wire: a forwarder must not copy this simulated payload.
  NodeId source;
  NodeId destination;
  PathId path = kNoPath;  // The path, which forwarding erases from the address.
  uint16_t length = 0;    // Of the payload.

  // A dated packet (core/node/freshness.h) has its sender's age in `sent_at`, and the date in
  // `offset`.
  Timestamp sent_at;       // On the source's clock. For data, scouts and references.
  uint64_t stream_id = 0;  // Drawn by the destination: ties the packet to one of its streams.
  uint64_t offset = 0;     // Where in the stream the payload belongs.

  Payload payload;

  std::span<const std::byte> body() const { return {payload.data(), length}; }

  // For keeping. Otherwise one small packet would hold on to a driver's whole receive buffer.
  Packet with_own_payload() const {
    Packet copy = *this;
    copy.payload = Payload::copy_of(body());
    return copy;
  }

  // The size of the IPv6 packet.
  int size() const { return kHeaderBytes + length; }

  // What it costs a link.
  int link_bytes() const { return size() + kEthernetBytes; }

  uint8_t traffic_class_on_wire() const {
    const bool is_data = kind == PacketKind::kData || kind == PacketKind::kScout ||
                         kind == PacketKind::kForwardedData;
    return traffic_class.value_or((is_data ? kDataDscp : kPriorityDscp) << 2);
  }
  bool is_from_a_host_for(HostId self, int hosts) const {
    return destination == NodeId::host(self) && source.is_host() && source.index() < hosts;
  }
  bool is_urgent() const { return traffic_class_on_wire() >> 2 == kPriorityDscp; }
  bool is_for_a_receiver() const {
    return kind == PacketKind::kData || kind == PacketKind::kScout ||
           kind == PacketKind::kReference;
  }
  bool carries_application_bytes() const { return kind == PacketKind::kData; }

  // Lengthens the payload with zeros. They are under the tag, so a padded probe that is accepted
  // has crossed its links without a single wrong bit.
  void pad_to(uint16_t payload_bytes);
};

}  // namespace weft
