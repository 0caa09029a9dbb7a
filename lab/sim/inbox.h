#pragma once

#include <atomic>
#include <span>
#include <vector>

#include "lab/sim/tray.h"
#include "lab/sim/world.h"

namespace weft::sim {

// Puts arrivals in the order of their times, and keeps the order of those that tie.
class ArrivalSorter {
 public:
  struct Entry {
    Instant time;
    Arrival* arrival;
  };

  void clear() { added_.clear(); }
  void add(Arrival& arrival) { added_.push_back({arrival.time, &arrival}); }
  std::span<const Entry> sort(const Window& window);

 private:
  void deal_into_buckets(const Window& window);

  std::vector<Entry> added_;
  std::vector<Entry> dealt_;
  std::vector<uint32_t> bucket_starts_;
};

// The packets on their way to one node. Their order depends on their times and their ports alone,
// which is why the number of threads cannot change a result.
class Inbox {
 public:
  explicit Inbox(int ports);

  void connect(Port ingress, Tray& tray) { trays_[ingress] = &tray; }

  // Called by the sender, from its own thread, when it puts the first packet in a tray.
  void announce(Port ingress);

  bool has_post() const { return has_post_.load(std::memory_order_relaxed); }

  // The arrivals of this window, in order. They may be moved from, until close().
  std::span<const ArrivalSorter::Entry> open(const Window& window, ArrivalSorter& sorter);
  void close();

  // Of those that open() has seen and left for a later window.
  Instant next_arrival() const { return next_arrival_; }

 private:
  void gather();
  void sift(Tray& tray, Instant end, ArrivalSorter& sorter);

  std::atomic<bool> has_post_ = false;
  std::vector<std::atomic<uint64_t>> announced_;  // A bit for each port.
  std::vector<Tray*> trays_;
  std::vector<Tray*> opened_;
  Tray carried_;  // From earlier windows.
  Tray carrying_;
  Instant next_arrival_ = kNever;
};

}  // namespace weft::sim
