#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "core/topology/node_id.h"
#include "core/wire/payload.h"
#include "core/wire/segment_list.h"
#include "core/wire/stamp.h"

namespace weft {

enum class PacketKind : uint8_t {
  kData,       // Application bytes. The only kind that waits in a data queue and can be trimmed.
  kOpen,       // Sender to receiver: names a stream, and asks how far it has come.
  kAck,        // Receiver to sender: what has arrived, how it fared, and how much more may come.
  kAbort,      // A group has failed, and why.
  kMessage,    // A datagram between the services above the transport, such as a file's offer.
  kProbe,      // Loops through chosen links and back to its sender.
  kSuspicion,  // Asks another host to probe one of its leaf's links.
  kNotice,     // Between neighbours: the state of links. An empty one is a keepalive.
  kWarning,    // A stalled host tells its group who holds it up.
  kProgressQuery,   // An idle host asks a peer that it waits for whether anything is advancing.
  kProgressReport,  // The answer.
};
inline constexpr int kPacketKinds = 11;

inline constexpr int kHeaderBytes = 80;      // IPv6's 40, and 40 of ours with the header's tag.
inline constexpr int kPayloadTagBytes = 8;   // Present when a payload is.
inline constexpr int kEthernetBytes = 38;    // Preamble, addresses, checksum and gap.
inline constexpr uint8_t kHopLimit = 8;      // The longest loop crosses five switches.
inline constexpr SpineId kNoSpine = 0xffff;  // The path between two hosts of one leaf.

// A packet as the state machines see it. The drivers turn it into bytes and back.
struct Packet {
  // Changed on the way, so outside the tags, and never more than a hint.
  SegmentList segments;
  std::array<Stamp, kHops> stamps;
  uint8_t hop_limit = kHopLimit;
  bool trimmed = false;  // A full queue has cut the payload off.

  // Under the header's tag.
  PacketKind kind = PacketKind::kData;
  uint8_t attempt = 0;     // How often these bytes were sent before.
  bool wants_ack = false;  // The sender cannot wait for a batch.
  NodeId source;
  NodeId destination;
  SpineId spine = kNoSpine;  // The path, which forwarding erases from the address.
  uint16_t length = 0;       // Of the payload as it was sent.
  uint64_t stream_id = 0;    // Drawn by the destination: ties the packet to one of its streams.
  uint64_t offset = 0;       // Where in the stream the payload belongs.

  // Set and checked by the codec alone. Switches carry them along.
  uint64_t header_tag = 0;
  uint64_t payload_tag = 0;

  Payload payload;

  bool has_payload() const { return length > 0 && !trimmed; }
  std::span<const std::byte> body() const {
    return {payload.data(), has_payload() ? length : size_t{0}};
  }

  // The size of the IPv6 packet.
  int size() const { return kHeaderBytes + (has_payload() ? length + kPayloadTagBytes : 0); }

  // What it costs a link.
  int link_bytes() const { return size() + kEthernetBytes; }

  bool is_urgent() const { return kind != PacketKind::kData || trimmed; }
  bool carries_application_bytes() const { return !is_urgent() && !is_scout(); }

  // Data without any: it only measures the queues of a path that is not in use.
  bool is_scout() const { return kind == PacketKind::kData && length == 0; }

  void trim() {
    trimmed = true;
    payload = {};
  }
};

}  // namespace weft
