#pragma once

#include <cstddef>
#include <cstdint>
#include <list>
#include <map>
#include <optional>

#include "client_protocol/protocol.h"

namespace weft::clients {

// Maps those parts of a file that are in use, so that a client needs few more addresses than it has
// bytes. Small blocks share a mapping, since a process may have only so many.
class Mappings {
 public:
  explicit Mappings(int file) : file_(file) {}
  Mappings(Mappings&&) = default;
  ~Mappings();

  Result<std::byte*> acquire(Extent block);
  void release(std::byte* address);

  // Where in the file a pointer leads, if it lies in one of them.
  std::optional<uint64_t> offset_of(const void* pointer) const;

 private:
  struct Mapping {
    std::byte* address = nullptr;
    Extent extent;
    int users = 0;
    uint64_t idle_since = 0;  // In `acquired_bytes_`.
  };
  using Position = std::list<Mapping>::iterator;
  using Key = std::pair<uint64_t, uint64_t>;

  void unmap_idle(uint64_t most_bytes, uint64_t least_age);

  int file_;
  std::list<Mapping> used_;

  // The latest first. They keep their addresses from being used again, so that the use of a freed
  // buffer is recognised.
  std::list<Mapping> idle_;
  uint64_t idle_bytes_ = 0;
  uint64_t acquired_bytes_ = 0;  // Of all blocks so far.

  std::map<Key, Position> by_extent_;
  std::map<const std::byte*, Position> by_address_;
};

}  // namespace weft::clients
