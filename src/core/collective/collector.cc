#include "core/collective/collector.h"

#include <algorithm>

#include "core/base/rounding.h"

namespace weft {

// A ring that is reused keeps step with the local stream, whose ranges start on slot boundaries.
Collector::Collector(Builder& builder, uint64_t bytes, uint64_t ring_bytes, unsigned widening)
    : builder_(builder),
      work_(builder.local_work()),
      ring_bytes_(
          std::min(bytes, round_up(std::max<uint64_t>(ring_bytes, 1), builder.slot_bytes()))),
      alignment_(ring_bytes_ < bytes ? builder.slot_bytes() : 1),
      widening_(widening) {}

void Collector::allocate_rings(int rings) {
  rings_.reserve(rings);
  while (std::ssize(rings_) < rings) {
    rings_.push_back(builder_.allocate_scratch(ring_bytes_, widening_));
  }
}

Gate Collector::reduce(Extent extent, std::span<const Operand> operands, Place to) {
  Gate first;
  for (uint64_t done = 0; done < extent.length;) {
    const uint64_t length = std::min(extent.length - done, ring_bytes_ - passed_ % ring_bytes_);
    const Gate gate = reduce_without_wrapping({extent.offset + done, length}, done, operands, to);
    if (done == 0) first = gate;  // The rest follows it in the stream without a gap.
    done += length;
  }
  return first;
}

Gate Collector::reduce_without_wrapping(Extent extent, uint64_t done,
                                        std::span<const Operand> operands, Place to) {
  Gate room;
  if (passed_ >= ring_bytes_) {
    room = Gate{.widening = to.widening, .stream = static_cast<uint64_t>(work_.index)} +
           (passed_ - ring_bytes_);
  }
  Terms terms;
  terms.reserve(operands.size());
  size_t ring = 0;
  for (const Operand& operand : operands) {
    if (operand.inlet == nullptr) {
      terms.push_back(Term{operand.place, operand.gate, operand.ranks} + done);
      continue;
    }
    if (ring == rings_.size()) rings_.push_back(builder_.allocate_scratch(ring_bytes_, widening_));
    const Range landing{.length = extent.length << widening_,
                        .widening = widening_,
                        .from = operand.place.is_none() ? Place() : operand.place + done,
                        .to = rings_[ring++] + passed_ % ring_bytes_,
                        .gates = {room, operand.gate + done}};
    terms.push_back(
        {landing.to, builder_.add(*operand.inlet, landing, extent.offset), operand.ranks});
  }
  passed_ += round_up(extent.length, alignment_);
  return builder_.add(
      work_,
      Range{.length = extent.length << to.widening, .widening = to.widening, .to = to + done},
      extent.offset, std::move(terms));
}

}  // namespace weft
