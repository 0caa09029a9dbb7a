#pragma once

#include <cstdint>
#include <map>
#include <set>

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
  void find_all_before(const Buffers& buffers, uint64_t place, std::set<uint64_t>& found) const;

 private:
  // Buffers of like size lie together, since only among those is the search for an overlap short.
  // The hulls of a matrix's columns all overlap, so those lie in the order of their phases.
  struct Entry {
    int size_bits = 0;
    uintptr_t stretch = 0;  // Its start, rounded down to about its size.
    uint64_t period = 0;
    uint64_t row_bytes = 0;
    uint64_t phase = 0;  // Its start, modulo the period.
    uintptr_t start = 0;
    uint64_t bytes = 0;
    uint64_t place = 0;

    auto operator<=>(const Entry&) const = default;
  };

  static Entry entry_of(const Buffers::Outline& outline, uint64_t place);
  static uint64_t phases_to_skip(const Entry& entry, const Entry& sought);

  // These return the first place that `is_last` accepts, or 0.
  template <typename Test>
  uint64_t search(const Buffers& buffers, uint64_t place, Test is_last) const;
  template <typename Test>
  uint64_t search(const Entry& sought, const Footprint& footprint, Test is_last) const;

  std::multimap<Entry, Footprint> entries_;
};

}  // namespace weft::clients
