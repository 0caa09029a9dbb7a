#pragma once

#include <atomic>

namespace weft {

// A value that several threads read and write without waiting for each other, and on which no other
// memory depends. It costs what a plain variable does. Of two changes at once, one may be lost.
template <typename Value>
class Relaxed {
 public:
  Relaxed(Value value = {}) : value_(value) {}  // NOLINT(*-explicit-*): it stands for the value.
  Relaxed(const Relaxed& other) : value_(*other) {}
  Relaxed& operator=(const Relaxed&) = delete;

  Value operator*() const { return value_.load(std::memory_order_relaxed); }
  void set(Value value) { value_.store(value, std::memory_order_relaxed); }

  // This is never lost, and is dearer.
  void add(Value more) { value_.fetch_add(more, std::memory_order_relaxed); }

 private:
  std::atomic<Value> value_;
};

}  // namespace weft
