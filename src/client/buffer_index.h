#pragma once

#include <cstdint>
#include <map>

#include "client/buffers.h"

namespace weft::clients {

// The buffers of any number of calls, by address. Each call has a place in their order.
class BufferIndex {
 public:
  void add(const Buffers& buffers, uint64_t place);

  // For both, they need not be there. Neither can fail.
  void remove(const Buffers& buffers, uint64_t place);
  void move_to(BufferIndex& other, const Buffers& buffers, uint64_t place);

  // The place of a call before `place` that has any byte of `buffers`, or 0. Of those that have the
  // same buffer it is the latest, so that calls on one buffer each wait for another.
  uint64_t find_before(const Buffers& buffers, uint64_t place) const;

 private:
  // Buffers of like size lie together, since only among those is the search for an overlap short.
  struct Entry {
    int size_bits = 0;
    uintptr_t start = 0;
    uint64_t bytes = 0;
    uint64_t place = 0;

    auto operator<=>(const Entry&) const = default;
  };

  static Entry entry_of(std::span<std::byte> hull, uint64_t place);
  uint64_t find_before(const Footprint& sought, uint64_t later) const;

  std::multimap<Entry, Footprint> entries_;
};

}  // namespace weft::clients
