#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "core/base/prefetcher.h"
#include "core/base/time.h"
#include "core/wire/packet.h"

namespace weft {

// The memory that all the queues of one switch share. The place that was freed last is used next,
// so it is still in the cache: a ring for each port spent a third of a simulation on cache misses.
// The queues' own limits bound it.
class PacketPool {
  friend class PacketLine;

  static constexpr uint32_t kNowhere = UINT32_MAX;

  struct Place {
    Packet packet;
    uint32_t next = kNowhere;  // In its line, or among the free.
    Instant next_arrived_at = kNever;
  };

  uint32_t take() {
    if (first_free_ != kNowhere) return std::exchange(first_free_, places_[first_free_].next);
    places_.emplace_back();
    return static_cast<uint32_t>(places_.size() - 1);
  }

  void give_back(uint32_t place) { places_[place].next = std::exchange(first_free_, place); }

  std::vector<Place> places_;
  uint32_t first_free_ = kNowhere;
};

// Packets in a pool, first in and first out.
class PacketLine {
 public:
  bool empty() const { return first_arrival_ == kNever; }

  // When the first packet joined the line: kNever if there is none.
  Instant first_arrival() const { return first_arrival_; }

  void push(PacketPool& pool, Packet&& packet, Instant now) {
    const uint32_t index = pool.take();
    PacketPool::Place& place = pool.places_[index];
    place.packet = std::move(packet);
    place.next = index;
    place.next_arrived_at = kNever;
    if (empty()) {
      first_ = index;
      first_arrival_ = now;
    } else {
      pool.places_[last_].next = index;
      pool.places_[last_].next_arrived_at = now;
    }
    last_ = index;
  }

  // What the next pop() and push() will touch.
  void prefetch(const PacketPool& pool) const {
    if (empty()) return;
    fetch_ahead(&pool.places_[first_], sizeof(PacketPool::Place));
    __builtin_prefetch(&pool.places_[last_].next);
  }

  // The packet must be moved out before the pool is used again.
  Packet& pop(PacketPool& pool) {
    const uint32_t index = first_;
    PacketPool::Place& place = pool.places_[index];
    first_ = place.next;
    first_arrival_ = place.next_arrived_at;
    __builtin_prefetch(&pool.places_[first_]);
    __builtin_prefetch(&pool.places_[first_].next_arrived_at);
    pool.give_back(index);
    return place.packet;
  }

 private:
  Instant first_arrival_ = kNever;
  uint32_t first_ = 0;
  uint32_t last_ = 0;
};

}  // namespace weft
