#pragma once

#include <atomic>
#include <span>
#include <vector>

#include "lab/sim/arrival_buffer.h"
#include "lab/sim/context.h"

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
  void bucket_sort(const Window& window);

  std::vector<Entry> added_;
  std::vector<Entry> sorted_;
  std::vector<uint32_t> bucket_starts_;
};

// The packets on their way to one node. Their order depends on their times and their ports alone,
// which is why the number of threads cannot change a result.
class Inbox {
 public:
  explicit Inbox(int ports);

  void connect(Port ingress, ArrivalBuffer& buffer) { buffers_[ingress] = &buffer; }

  // Called by the sender, from its own thread, when it puts the first packet in a buffer.
  void announce(Port ingress);

  bool has_arrivals() const { return has_arrivals_.load(std::memory_order_relaxed); }

  // The arrivals of this window, in order. They may be moved from, until close().
  std::span<const ArrivalSorter::Entry> open(const Window& window, ArrivalSorter& sorter);
  void close();

  // The earliest arrival that open() has deferred to a later window.
  Instant next_arrival() const { return next_arrival_; }

 private:
  void gather();
  void split(ArrivalBuffer& buffer, Instant end, ArrivalSorter& sorter);

  std::atomic<bool> has_arrivals_ = false;
  std::vector<std::atomic<uint64_t>> announced_;  // A bit for each port.
  std::vector<ArrivalBuffer*> buffers_;
  std::vector<ArrivalBuffer*> opened_;
  ArrivalBuffer deferred_;  // From earlier windows.
  ArrivalBuffer next_deferred_;
  Instant next_arrival_ = kNever;
};

}  // namespace weft::sim
