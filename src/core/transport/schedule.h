#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "core/base/random.h"
#include "core/base/rounding.h"
#include "core/topology/node_id.h"

namespace weft {

enum class Buffer : uint8_t { kNone, kInput, kOutput, kScratch };

// A position in the memory of an operation's ranks on this host. Only Storage interprets it.
struct Place {
  // Read from kInput, this is the reduction over all local ranks. Written to kOutput, it is each of
  // them; read from kOutput, any.
  static constexpr uint64_t kEveryRank = 0xfff;

  uint64_t offset : 48 = 0;
  uint64_t rank : 12 = 0;  // Among this host's ranks, counted from 0.
  Buffer buffer : 4 = Buffer::kNone;

  bool is_none() const { return buffer == Buffer::kNone; }
  Place operator+(uint64_t bytes) const {
    Place further = *this;
    further.offset += bytes;
    return further;
  }
};

// Holds a range back, byte for byte, behind one of the same operation's incoming streams: the
// range's first n bytes may be touched once that stream is complete up to offset + n.
struct Gate {
  static constexpr uint64_t kOpen = 0xffff;

  uint64_t offset : 48 = 0;
  uint64_t stream : 16 = kOpen;  // An index into Schedule::incoming.

  bool is_open() const { return stream == kOpen; }
  Gate operator+(uint64_t bytes) const {
    Gate further = *this;
    further.offset += bytes;
    return further;
  }
};

// A stretch of a stream.
//   Outgoing: sends `from`.
//   Incoming: to = what arrives, reduced with `with` if there is one.
//   Local:    to = `from`, reduced with `with` if there is one.
//
// After a restart, whatever lies beyond a stream's saved progress is done again. So `to` must never
// overlap `from` or `with`, and may overwrite only what is known, through gates or because the
// bytes could not otherwise have come, to be needed no more.
struct Range {
  uint64_t start = 0;  // In the stream. Set by Stream::append.
  uint64_t length : 47 = 0;
  uint64_t turn : 16 = 0;  // Outgoing: of the ranges that could be sent, the lowest goes first.
  bool completes_reduction : 1 = false;  // An average is divided here.
  Place from;
  Place with;
  Place to;
  std::array<Gate, 2> gates;
};

// Ranges that cross between two hosts in order. The two ends agree on the length of every slot, but
// one may list as several ranges what the other lists as one.
struct Stream {
  HostId peer = 0;       // This host itself for local work, which is listed among the incoming.
  uint16_t ordinal = 0;  // Tells apart the streams of one operation from one host to another.
  uint8_t lane = 0;  // Which of the hosts' lanes carries it. Its gates are on streams of that lane.
  std::vector<Range> ranges;

  // A digest of which bytes of the operation's data lie where in the stream. The two ends compare
  // it, since two builds that ordered their ranges differently would add the wrong bytes together.
  uint64_t layout = 0;

  // Each range starts on a slot boundary, so that a packet never spans two, and the packet that
  // holds a given byte is the same one whoever sends it and whenever.
  uint64_t length(int slot_bytes) const {
    if (ranges.empty()) return 0;
    return round_up(ranges.back().start + ranges.back().length, slot_bytes);
  }

  // Returns the range's offset in the stream. An empty range is left out. `origin` is where its
  // bytes lie in the operation's data as a whole, in terms that both ends share.
  uint64_t append(Range range, int slot_bytes, uint64_t origin = 0) {
    range.start = length(slot_bytes);
    if (range.length > 0) ranges.push_back(range);

    // The terms at a cut cancel, so it makes no difference whether a stretch is one range or two.
    const uint64_t shift = mix(origin - range.start);
    layout += mix(shift + range.start + range.length) - mix(shift + range.start);
    return range.start;
  }
};

// One host's part in an operation. A stream without ranges counts as complete.
struct Schedule {
  std::vector<Stream> outgoing;  // The earlier goes first when several could send.
  std::vector<Stream> incoming;
  uint64_t scratch_bytes = 0;

  // A digest of all that the host chose by its own settings, which its peers must have chosen too.
  // Zero if nothing is chosen, as for a file.
  uint64_t choices = 0;

  bool has_turns = false;  // Whether Range::turn comes before the order of the outgoing streams.

  // All incoming streams will start at once, so each sender is told of the others beforehand.
  bool is_incast = false;

  double pace = 1;  // The most of the host's link that the outgoing streams may take together.
};

}  // namespace weft
