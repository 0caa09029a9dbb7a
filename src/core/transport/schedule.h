#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "core/base/random.h"
#include "core/base/rounding.h"
#include "core/topology/node_id.h"

namespace weft {

enum class Buffer : uint8_t { kNone, kInput, kOutput, kScratch };

// Partial sums may be wider than the tensor's elements: a `widening` says that they take 2 to that
// power times the bytes. What is added to a Place or a Gate is in bytes of the tensor.
//
// Or each float32 has a few `guard_bits` beyond its own (collective/guard_bits.h). A slot then
// holds as many whole elements as fit.
struct Width {
  uint64_t widening = 0;
  uint64_t guard_bits = 0;

  // Both count from the start of a slot.
  uint64_t in_tensor(uint64_t stream_bytes, uint64_t slot_bytes) const {
    if (guard_bits == 0) return stream_bytes >> widening;
    return sizeof(float) * (stream_bytes / slot_bytes * elements_in(slot_bytes) +
                            elements_in(stream_bytes % slot_bytes));
  }
  uint64_t in_stream(uint64_t tensor_bytes, uint64_t slot_bytes) const {
    if (guard_bits == 0) return tensor_bytes << widening;
    const uint64_t elements = tensor_bytes / sizeof(float);
    const uint64_t in_slot = elements_in(slot_bytes);
    return elements / in_slot * slot_bytes + divide_up(elements % in_slot * element_bits(), 8);
  }

 private:
  uint32_t element_bits() const { return static_cast<uint32_t>(32 + guard_bits); }
  uint64_t elements_in(uint64_t bytes) const {
    return static_cast<uint32_t>(8 * bytes) / element_bits();
  }
};

// A position in the memory of an operation's ranks on this host. Only Storage interprets it.
struct Place {
  // Read from kInput, this is the reduction over all local ranks. Written to kOutput, it is each of
  // them; read from kOutput, any.
  static constexpr uint64_t kEveryRank = 0x7ff;
  static constexpr int kOffsetBits = 45;

  uint64_t offset : kOffsetBits = 0;
  uint64_t rank : 11 = 0;  // Among this host's ranks, counted from 0.
  uint64_t widening : 2 = 0;
  uint64_t guard_bits : 3 = 0;  // They lie apart, in a byte of scratch for each element.
  uint64_t is_partial : 1 = 0;  // For reductions in pairs. Terms say so by their ranks.
  Buffer buffer : 2 = Buffer::kNone;

  bool is_none() const { return buffer == Buffer::kNone; }
  Place operator+(uint64_t bytes) const {
    Place further = *this;
    further.offset += bytes << widening;
    return further;
  }
};

// Holds a range back, byte for byte, behind one of the same operation's incoming streams: the
// range's first n bytes of the tensor may be touched once that stream is complete up to gate + n.
struct Gate {
  static constexpr uint64_t kOpen = 0x7ffff;
  static constexpr int kOffsetBits = 40;

  uint64_t offset : kOffsetBits = 0;
  uint64_t widening : 2 = 0;     // Of the bytes that it waits for.
  uint64_t guard_bits : 3 = 0;   // Likewise.
  uint64_t stream : 19 = kOpen;  // An index into Schedule::incoming.

  bool is_open() const { return stream == kOpen; }
  Gate operator+(uint64_t bytes) const {
    Gate further = *this;
    if (!is_open()) further.offset += bytes << widening;
    return further;
  }

  // How many bytes of the tensor it lets through when its stream has come so far.
  uint64_t passed_at(uint64_t saved, uint64_t slot_bytes) const {
    return saved > offset ? Width{widening, guard_bits}.in_tensor(saved - offset, slot_bytes) : 0;
  }
};

// One of the many operands of a local range.
struct Term {
  Place place;
  Gate gate;
  int ranks = 1;  // Whose inputs are in it, and so its weight in an average.

  Term operator+(uint64_t bytes) const { return {place + bytes, gate + bytes, ranks}; }
};
using Terms = std::vector<Term>;

// A stretch of a stream.
//   Outgoing: sends `from`.
//   Incoming: to = what arrives, reduced with `with` if there is one. Of `from` it has only the
//             guard bits.
//   Local:    to = `from`, reduced with `with` if there is one; or the reduction of its terms.
//             With no places it only waits, so that one gate can stand for several in a row.
//
// After a restart, whatever lies beyond a stream's saved progress is done again. So `to` must never
// overlap `from` or `with`, and may overwrite only what is known, through gates or because the
// bytes could not otherwise have come, to be needed no more.
struct Range {
  uint64_t start = 0;        // In the stream. Set by Stream::append.
  uint64_t length : 46 = 0;  // In the stream too.
  uint64_t widening : 2 = 0;
  uint64_t guard_bits : 3 = 0;
  uint64_t turn : 13 = 0;  // Outgoing: of the ranges that could be sent, the lowest goes first.
  Place from;
  Place with;
  Place to;
  std::array<Gate, 2> gates;

  uint64_t in_tensor(uint64_t stream_bytes, uint64_t slot_bytes) const {
    return Width{widening, guard_bits}.in_tensor(stream_bytes, slot_bytes);
  }
  uint64_t in_stream(uint64_t tensor_bytes, uint64_t slot_bytes) const {
    return Width{widening, guard_bits}.in_stream(tensor_bytes, slot_bytes);
  }
};

// Calls `visit(place)` for each input that a range reads. `terms` is null if it has none.
template <typename Visit>
void for_each_input(const Range& range, const Terms* terms, Visit visit) {
  for (const Place place : {range.from, range.with}) {
    if (place.buffer == Buffer::kInput) visit(place);
  }
  if (terms == nullptr) return;
  for (const Term& term : *terms) {
    if (term.place.buffer == Buffer::kInput) visit(term.place);
  }
}

// Ranges that cross between two hosts in order. The two ends agree on the length of every slot, but
// one may list as several ranges what the other lists as one.
struct Stream {
  HostId peer = 0;       // This host itself for local work, which is listed among the incoming.
  uint16_t ordinal = 0;  // Tells apart the streams of one operation from one host to another.
  uint8_t lane = 0;  // Which of the hosts' lanes carries it. Its gates are on streams of that lane.
  uint8_t epoch = 0;        // Of the Relief.
  bool grows = false;       // It is not complete, even if empty, while Schedule::is_growing.
  uint16_t precedence = 0;  // Of outgoing streams that are at one turn, the lowest goes first.
  std::vector<Range> ranges;
  std::vector<Terms> terms;  // By range, for local work of many operands. Otherwise empty.

  // A digest of which bytes of the operation's data lie where in the stream. The two ends compare
  // it, since two builds that ordered their ranges differently would add the wrong bytes together.
  uint64_t layout = 0;

  // Of a stream from another host, a literal such as "a row's results". The account of the call
  // says when all the streams of each name had arrived.
  const char* phase = nullptr;

  // Each range starts on a slot boundary, so that a packet never spans two, and the packet that
  // holds a given byte is the same one whoever sends it and whenever.
  uint64_t length(int slot_bytes) const {
    if (ranges.empty()) return 0;
    return round_up(ranges.back().start + ranges.back().length, slot_bytes);
  }

  // The most progress that it takes over from an earlier plan, with which it shares so many epochs.
  // A stream of such an epoch has the same index in both plans, but may have become shorter.
  uint64_t most_kept(size_t shared_epochs, int slot_bytes) const {
    return epoch < shared_epochs ? length(slot_bytes) : 0;
  }

  // Returns the range's offset in the stream. An empty range is left out. `origin` is where its
  // bytes lie in the operation's data as a whole, in terms that both ends share.
  uint64_t append(Range range, int slot_bytes, uint64_t origin = 0) {
    range.start = length(slot_bytes);
    if (range.length > 0) ranges.push_back(range);

    // The terms at a cut cancel, so it makes no difference whether a stretch is one range or two.
    const uint64_t shift = mix((origin << range.widening) - range.start);
    layout += mix(shift + range.start + range.length) - mix(shift + range.start);
    return range.start;
  }
};

// One host's part in an operation. A stream without ranges counts as complete.
struct Schedule {
  // Each way. A plan that may change has words of progress for all that its successors could need.
  static constexpr size_t kMostStreamsWithSponsor = 0xffff;

  std::vector<Stream> outgoing;  // The earlier goes first when several could send.
  std::vector<Stream> incoming;
  uint64_t scratch_bytes = 0;
  uint64_t record_bytes = 0;  // So much of it, from the start, is Storage::records().
  bool is_growing = false;    // See Growth.
  size_t most_streams = 0;    // Each way, with all that it may add.

  // How many words of progress it needs.
  size_t incoming_words() const { return std::max(incoming.size(), most_streams); }
  size_t outgoing_words() const { return std::max(outgoing.size(), most_streams); }

  // A digest of all that the host chose by its own settings, which its peers must have chosen too.
  // Zero if nothing is chosen, as for a file.
  uint64_t choices = 0;

  std::optional<HostId> sponsor;  // Of this host, if the plan has streams to them: see Relief.

  // No host can finish before this one has received so many streams, from the first. Given only for
  // tokens: where there is data, the streams' terms say so.
  int tokens_that_all_need = 0;

  bool has_turns = false;  // Whether Range::turn comes before the order of the outgoing streams.

  // All incoming streams will start at once, so each sender is told of the others beforehand.
  bool is_incast = false;

  // Of its bytes. Less than all only for a plan that keeps most within each rack.
  double part_between_racks = 1;

  // Its streams rest on counts that are not in its description, so that only their layouts can show
  // that ranks disagree.
  bool has_pair_counts = false;
};

}  // namespace weft
