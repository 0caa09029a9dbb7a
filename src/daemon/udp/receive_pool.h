#pragma once

#include <array>
#include <memory>
#include <span>
#include <vector>

#include "core/wire/payload.h"

namespace weft {

// The memory that datagrams are received into, one behind another, and that their packets point
// into until they have been forwarded or stored. It must outlive those packets.
class ReceivePool {
 public:
  static constexpr size_t kRoom = 65536;

  ReceivePool() : current_(take()) {}
  ReceivePool(const ReceivePool&) = delete;
  ~ReceivePool() { current_->let_go(); }

  // Room for the longest datagram, in block().
  std::span<std::byte> room();
  Block* block() const { return current_; }
  void fill(size_t bytes) { current_->used += (bytes + 63) / 64 * 64; }

 private:
  struct Slab final : Block {
    explicit Slab(ReceivePool& owner) : pool(owner) {}
    void recycle() override;

    ReceivePool& pool;
    size_t used = 0;
    alignas(64) std::array<std::byte, 4 * kRoom> bytes;
  };

  Slab* take();

  std::vector<std::unique_ptr<Slab>> spare_;  // The most recently used last.
  Slab* current_;
};

}  // namespace weft
