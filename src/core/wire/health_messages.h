#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "core/base/time.h"
#include "core/topology/link_state.h"
#include "core/wire/packet.h"

// The packets by which hosts find failed links and tell each other. docs/wire-format.md has the
// layouts.
namespace weft {

// Comes back to the host that sent it. Its body is `length` bytes of padding.
Packet make_probe(NodeId self, const SegmentList& loop, uint64_t test_id, uint64_t number,
                  int length);

// Asks a host to test a link of its leaf. It is repeated until a notice clears or fails the link.
struct LossReport {
  Link link;
  uint8_t losses = 0;         // Of packets that were to cross it, since the last time of asking.
  NodeId far_leaf;            // The other end of the latest one's path, where that is evidence.
  Duration age{};             // Since the latest sign of trouble.
  bool is_explained = false;  // By a full queue, or by another link that is known to be gray.
  bool overflows = false;     // The sender has all but left the path, because of its drops.

  Packet to_packet() const;
  static std::optional<LossReport> from(const Packet& packet);
};

// Link states from one host to another. Whatever its purpose, the receiver merges them.
struct Notice {
  static constexpr size_t kMostStates = 50;

  enum class Purpose : uint8_t {
    kUpdate,        // Nothing more is asked.
    kAnnouncement,  // Pass them on to your leaf, and confirm. The subject numbers the announcement.
    kConfirmation,  // Of the announcement with that number.
    kRefusal,       // The same, from a host that has lost the plane and passes nothing on.
    kQuery,         // Send your table, unless the subject is its digest.
    kTable,         // The last part of the answer, with the table's digest as its subject.
    kUnderTest,     // Answers a loss report of the link that is the subject.
    kCleared,       // The same, once probes have crossed that link since the trouble.
    kQueryOfAnotherPlane,  // As kQuery. The answer is an update, or nothing.
  };

  Purpose purpose = Purpose::kUpdate;
  uint32_t subject = 0;
  bool has_caught_up = false;  // The sender has, since it last started.
  std::vector<LinkState> states;
  uint8_t plane = 0;  // Whose links and table it is about. It may travel by another.

  Packet to_packet() const;
  static std::optional<Notice> from(const Packet& packet);
};

// Goes down every path to a host that does not answer, to find those that still deliver.
struct PathCheck {
  static constexpr uint8_t kSteps = 3;
  static constexpr size_t kMostPaths = 512;  // In one packet. An answer may take several.

  uint32_t id = 0;            // The same in all its steps.
  uint8_t step = 0;           // 0 asks, 1 answers and asks the same, and 2 answers that.
  std::vector<PathId> heard;  // The paths on which the step before arrived.
  uint16_t length = 0;        // The body is padded to at least this.

  Packet to_packet() const;
  static std::optional<PathCheck> from(const Packet& packet);
};

}  // namespace weft
