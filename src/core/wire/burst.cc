#include "core/wire/burst.h"

#include <algorithm>
#include <iterator>

#include "core/base/check.h"

namespace weft {

void Burst::add_slot(Payload payload, uint16_t length, Timestamp sent_at) {
  WEFT_CHECK(first_.kind == PacketKind::kData && length <= first_.length &&
             length_of(size() - 1) == first_.length);
  later_slots_.push_back({std::move(payload), length, sent_at});
}

void Burst::begin_run(const Run& run) {
  WEFT_CHECK(run.first > (later_runs_.empty() ? 0 : later_runs_.back().first) &&
             run.first < size());
  later_runs_.push_back(run);
}

Packet Burst::later_packet(int index) const {
  const Slot& slot = later_slots_[index - 1];
  Packet packet = first_;
  packet.offset += static_cast<uint64_t>(index) * first_.length;
  packet.length = slot.length;
  packet.sent_at = slot.sent_at;
  packet.payload = slot.payload;
  const auto next_run = std::ranges::upper_bound(later_runs_, index, {}, &Run::first);
  if (next_run != later_runs_.begin()) {
    packet.path = std::prev(next_run)->path;
    packet.segments = std::prev(next_run)->segments;
  }
  return packet;
}

}  // namespace weft
