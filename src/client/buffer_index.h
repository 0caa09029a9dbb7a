#pragma once

#include <cstdint>
#include <map>

#include "client/buffers.h"

namespace weft::clients {

// The buffers of any number of calls, by address. Each call has a place in their order.
class BufferIndex {
 public:
  void add(const Buffers& buffers, uint64_t place);     // They must live until they are removed.
  void remove(const Buffers& buffers, uint64_t place);  // They need not be there.

  // The place of a call before `place` that has any byte of `buffers`, or 0.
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

  static Entry entry_of(std::span<std::byte> buffer, uint64_t place);
  uint64_t find_before(const Entry& later, const Buffers& buffers) const;

  std::map<Entry, const Buffers*> entries_;
};

}  // namespace weft::clients
