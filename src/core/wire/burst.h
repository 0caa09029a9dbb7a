#pragma once

#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "core/base/check.h"
#include "core/wire/packet.h"

namespace weft {

// Packets that leave by one port, back to back: consecutive slots of one range of one stream, or a
// single packet of any kind. Those in a row that share a path are a run.
//
// Only the first packet is kept whole. The others have its header, but for their paths, offsets,
// lengths and times. Each has a payload of its own, since a stand-in cannot be cut into slots.
class Burst {
 public:
  struct Run {
    int first = 0;  // The index of its first packet.
    PathId path = kNoPath;
    SegmentList segments;
  };

  // Starts again, as a burst of one.
  void assign(Packet&& packet) {
    first_ = std::move(packet);
    forget_later_packets();
  }

  // The same, with a blank packet for the caller to fill in.
  void clear() {
    std::destroy_at(&first_);
    std::construct_at(&first_);
    forget_later_packets();
  }

  // As assign(), if there is a packet. Returns whether there is.
  bool assign_if_any(std::optional<Packet>&& packet) {
    if (packet) assign(std::move(*packet));
    return packet.has_value();
  }

  // Adds the stream's next slot to the last run. Only the last slot may be shorter than the first.
  void add_slot(Payload payload, uint16_t length, Timestamp sent_at) {
    WEFT_CHECK(first_.kind == PacketKind::kData && length <= first_.length &&
               length_of(size() - 1) == first_.length);
    later_slots_.push_back({std::move(payload), length, sent_at});
  }

  // Gives the packets from `run.first` on another path. Runs are begun in order.
  void begin_run(const Run& run) {
    WEFT_CHECK(run.first > (later_runs_.empty() ? 0 : later_runs_.back().first) &&
               run.first < size());
    later_runs_.push_back(run);
  }

  Packet& first() { return first_; }
  const Packet& first() const { return first_; }

  int size() const { return 1 + static_cast<int>(later_slots_.size()); }
  int length_of(int index) const {
    return index == 0 ? first_.length : later_slots_[index - 1].length;
  }
  int payload_bytes() const { return (size() - 1) * first_.length + length_of(size() - 1); }
  int link_bytes() const { return size() * (kHeaderBytes + kEthernetBytes) + payload_bytes(); }

  // Calls `visit(run, packets)` for each, in order.
  template <typename Visitor>
  void for_each_run(Visitor visit) const {
    Run run{0, first_.path, first_.segments};
    for (const Run& next : later_runs_) {
      visit(run, next.first - run.first);
      run = next;
    }
    visit(run, size() - run.first);
  }

  // Calls `visit(packet)` for each, in order.
  template <typename Visitor>
  void for_each_packet(Visitor visit) const {
    visit(first_);
    if (later_slots_.empty()) return;
    Packet packet = first_;
    auto run = later_runs_.begin();
    for (int index = 1; const Slot& slot : later_slots_) {
      packet.offset += first_.length;
      packet.length = slot.length;
      packet.sent_at = slot.sent_at;
      packet.payload = slot.payload;
      if (run != later_runs_.end() && run->first == index) {
        packet.path = run->path;
        packet.segments = run++->segments;
      }
      ++index;
      visit(std::as_const(packet));
    }
  }

  // The same, for a visitor that keeps them. The burst is used up.
  template <typename Visitor>
  void give_each_packet(Visitor visit) {
    if (later_slots_.empty()) return visit(std::move(first_));
    for_each_packet([&](Packet packet) { visit(std::move(packet)); });
  }

 private:
  struct Slot {
    Payload payload;
    uint16_t length;
    Timestamp sent_at;
  };

  void forget_later_packets() {
    if (later_slots_.empty()) return;
    later_slots_.clear();
    later_runs_.clear();
  }

  Packet first_;
  std::vector<Slot> later_slots_;
  std::vector<Run> later_runs_;
};

}  // namespace weft
