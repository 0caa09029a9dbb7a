#include "daemon/native/send_batch.h"

#include <algorithm>

namespace weft {
namespace {

bool measures_delay(PacketKind kind) {
  return kind == PacketKind::kData || kind == PacketKind::kScout || kind == PacketKind::kReference;
}

bool go_the_same_way(const Packet& one, const Packet& other) {
  return one.segments == other.segments &&
         one.traffic_class_on_wire() == other.traffic_class_on_wire();
}

}  // namespace

void SendBatch::add(const Packet& packet, Instant departure, Duration link_time) {
  order_.push_back(entries_.size());
  entries_.push_back({packet, departure, link_time});
}

void SendBatch::bring_groups_together() {
  const Entry* previous = nullptr;
  for (Entry& entry : entries_) {
    const auto is_alike = [&](const Entry& other) {
      return go_the_same_way(entry.packet, other.packet);
    };
    entry.group = previous != nullptr && is_alike(*previous)
                      ? previous->group
                      : std::ranges::find_if(entries_, is_alike) - entries_.begin();
    previous = &entry;
  }
  if (std::ranges::is_sorted(entries_, {}, &Entry::group)) return;
  std::ranges::stable_sort(order_, {}, [this](size_t place) { return entries_[place].group; });
}

// The wait in our own queue is no sign of congestion, so a stamp says when that will end. Each
// packet takes the turn of the one whose place it has. Those after it move by the difference in
// length, and the gaps that other lanes fill stay where they were.
std::span<Packet* const> SendBatch::stamp() {
  stamped_.clear();
  Duration shift{};
  for (size_t place = 0; place < order_.size(); ++place) {
    const Entry& turn = entries_[place];
    Entry& entry = entries_[order_[place]];
    if (measures_delay(entry.packet.kind)) {
      entry.packet.sent_at = Timestamp::of(turn.departure + shift);
    }
    shift += entry.link_time - turn.link_time;
    stamped_.push_back(&entry.packet);
  }
  return stamped_;
}

void SendBatch::clear() {
  entries_.clear();
  order_.clear();
}

}  // namespace weft
