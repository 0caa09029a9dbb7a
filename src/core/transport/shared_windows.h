#pragma once

#include <array>
#include <atomic>
#include <memory>

#include "core/transport/window.h"

namespace weft {

// The windows that a host's lanes have in common. Any lane may ask for one at any time, and none
// waits for another.
class SharedWindows {
 public:
  SharedWindows() = default;
  SharedWindows(const SharedWindows&) = delete;
  SharedWindows& operator=(const SharedWindows&) = delete;
  ~SharedWindows() {
    for (Entry* entry : buckets_) {
      while (entry != nullptr) delete std::exchange(entry, entry->next);
    }
  }

  // The first lane to ask for a key says how its window starts. The result lives as long as this.
  Window::State& find_or_add(int key, const Window::State& fresh) {
    std::atomic<Entry*>& bucket = buckets_[static_cast<unsigned>(key) % buckets_.size()];
    std::unique_ptr<Entry> added;
    for (Entry* first = bucket.load();;) {
      for (Entry* entry = first; entry != nullptr; entry = entry->next) {
        if (entry->key == key) return entry->state;
      }
      if (!added) added.reset(new Entry{fresh, key});
      added->next = first;
      if (bucket.compare_exchange_weak(first, added.get())) return added.release()->state;
    }
  }

 private:
  // Each has a cache line to itself, which passes only between lanes that send there.
  struct alignas(64) Entry {
    Window::State state;
    int key;
    Entry* next = nullptr;
  };
  std::array<std::atomic<Entry*>, 1021> buckets_{};
};

}  // namespace weft
