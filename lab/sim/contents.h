#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <span>
#include <vector>

#include "core/base/disk.h"

namespace weft {

// The bytes of a file in memory. Stretches that follow a seeded pattern are recognised as they are
// written and kept as their seed alone, so a simulation can move and check terabytes exactly.
class Contents {
 public:
  struct Piece {
    uint64_t length = 0;
    uint64_t seed = 0;  // Of the pattern, if there are no bytes.
    std::shared_ptr<const std::vector<std::byte>> literal;  // Its first byte belongs at `origin`.
    uint64_t origin = 0;

    static Piece of(uint64_t offset, std::span<const std::byte> bytes);
  };

  // Every 8 bytes differ from those at any other offset, and from those of any other seed.
  static Contents patterned(uint64_t size, uint64_t seed);
  static Contents of(std::span<const std::byte> bytes);

  uint64_t size() const { return size_; }
  void resize(uint64_t size);
  void put(uint64_t offset, Piece piece);

  // Holes read as zeros. The bytes must lie within the size.
  void read(uint64_t offset, std::span<std::byte> bytes) const;

  Digest digest() const;
  bool operator==(const Contents& other) const;

 private:
  void split_at(uint64_t offset);
  void join_at(uint64_t offset);

  uint64_t size_ = 0;
  std::map<uint64_t, Piece> pieces_;  // By offset. They never overlap.
};

}  // namespace weft
