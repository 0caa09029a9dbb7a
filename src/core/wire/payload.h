#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <span>
#include <utility>

namespace weft {

// Counted memory that payloads point into. A driver may derive its own, to pool receive buffers.
class Block {
 public:
  void hold() { holders_.fetch_add(1, std::memory_order_relaxed); }
  void let_go() {
    if (holders_.fetch_sub(1, std::memory_order_acq_rel) == 1) recycle();
  }

  bool is_shared() const { return holders_.load(std::memory_order_acquire) > 1; }

 protected:
  ~Block() = default;

 private:
  virtual void recycle() = 0;

  std::atomic<uint32_t> holders_ = 0;
};

// The bytes after a packet's header. Their number is the packet's `length`.
class Payload {
 public:
  Payload() = default;

  // Points into `block`, and keeps it alive.
  Payload(const std::byte* data, Block* block) : data_(data), block_(block) { block->hold(); }

  static Payload copy_of(std::span<const std::byte> bytes);

  // New memory, which the caller fills through `bytes`.
  static Payload allocate(size_t size, std::byte*& bytes);

  // Points into an application's memory: to be sent or copied before the host is called again for
  // anything but another packet. A first attempt's bytes stay as they are for longer: until they
  // have arrived, or the application has been told that its operation is over.
  static Payload borrow(const std::byte* data) {
    Payload payload;
    payload.data_ = data;
    return payload;
  }

  // For runs too large to carry bytes: a word that only the Storage at each end interprets.
  static Payload stand_in(uint64_t word) {
    return borrow(reinterpret_cast<const std::byte*>(word));
  }

  Payload(const Payload& other) : data_(other.data_), block_(other.block_) {
    if (block_ != nullptr) block_->hold();
  }
  Payload(Payload&& other) noexcept
      : data_(other.data_), block_(std::exchange(other.block_, nullptr)) {}
  Payload& operator=(Payload other) noexcept {
    data_ = other.data_;
    std::swap(block_, other.block_);
    return *this;
  }
  ~Payload() {
    if (block_ != nullptr) block_->let_go();
  }

  // The same memory, from so many bytes further on.
  Payload advanced_by(ptrdiff_t bytes) const {
    Payload payload = *this;
    payload.data_ += bytes;
    return payload;
  }

  const std::byte* data() const { return data_; }
  uint64_t word() const { return reinterpret_cast<uint64_t>(data_); }
  bool is_borrowed() const { return block_ == nullptr; }

 private:
  const std::byte* data_ = nullptr;
  Block* block_ = nullptr;
};

}  // namespace weft
