#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <iterator>
#include <utility>
#include <vector>

namespace weft {

inline void fetch_ahead(const void* memory, size_t bytes) {
  constexpr uintptr_t kCacheLine = 64;
  const auto first = reinterpret_cast<uintptr_t>(memory);
  for (uintptr_t line = first & ~(kCacheLine - 1); line < first + bytes; line += kCacheLine) {
    __builtin_prefetch(reinterpret_cast<const void*>(line));
    asm volatile("");  // g++ otherwise finds that the loop has no effect, and may remove it.
  }
}

template <typename Items>
void fetch_ahead(const Items& items) {
  fetch_ahead(std::data(items), std::size(items) * sizeof(*std::data(items)));
}

// Brings linked objects into the cache, breadth first, so that their misses overlap. Code that
// follows one pointer after another waits for each miss in turn.
//
// It is for a simulator that visits thousands of hosts in turn, and so finds each one's state gone
// from the cache. It changes nothing but the time that the next calls take.
class Prefetcher {
 public:
  // Fetches the object now. Its prefetch(Prefetcher&) later names what it points to.
  template <typename Object>
  void follow(const Object& object, size_t bytes = sizeof(Object)) {
    fetch_ahead(&object, bytes);
    later<&Object::prefetch>(object);
  }

  // The same, for an object that many others lead to. Seldom is it followed twice in one run.
  template <typename Object>
  void follow_once(const Object& object) {
    constexpr uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;
    const uint64_t place = reinterpret_cast<uintptr_t>(&object) * kGoldenRatio >> (64 - kPlaceBits);
    if (std::exchange(followed_[place], &object) != &object) follow(object);
  }

  // Calls that method after all that are waiting, by when what has just been asked for has come.
  template <auto kMethod, typename Object>
  void later(const Object& object) {
    steps_.push_back({&object, [](const void* erased, Prefetcher& self) {
                        (static_cast<const Object*>(erased)->*kMethod)(self);
                      }});
  }

  // No object may have changed since it was named.
  void run() {
    for (size_t next = 0; next < steps_.size(); ++next) {  // NOLINT(*-loop-convert): it grows.
      steps_[next].call(steps_[next].object, *this);
    }
    steps_.clear();
    followed_ = {};
  }

 private:
  static constexpr int kPlaceBits = 9;

  struct Step {
    const void* object;
    void (*call)(const void*, Prefetcher&);
  };
  std::vector<Step> steps_;
  std::array<const void*, 1 << kPlaceBits> followed_{};
};

}  // namespace weft
