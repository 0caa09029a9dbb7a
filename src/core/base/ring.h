#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <utility>

#include "core/base/prefetcher.h"

namespace weft {

// A first-in, first-out queue in one piece of memory. Unlike std::deque it allocates nothing while
// empty, and nothing per element, which matters with a queue for every port and every stream.
template <typename Item>
class Ring {
 public:
  bool empty() const { return size_ == 0; }
  size_t size() const { return size_; }

  Item& operator[](size_t index) { return items_[(head_ + index) & (capacity_ - 1)]; }
  const Item& operator[](size_t index) const { return items_[(head_ + index) & (capacity_ - 1)]; }
  Item& front() { return items_[head_]; }
  const Item& front() const { return items_[head_]; }

  void push(Item item) {
    if (size_ == capacity_) grow();
    (*this)[size_++] = std::move(item);
  }

  Item pop() {
    Item item = std::move(items_[head_]);
    // Starting again from the front keeps a mostly empty queue in a few cache lines.
    head_ = --size_ == 0 ? 0 : (head_ + 1) & (capacity_ - 1);
    return item;
  }

  std::optional<Item> try_pop() { return empty() ? std::nullopt : std::optional(pop()); }

  void clear() {
    while (!empty()) pop();
  }

  // The items that will leave first, and the place of the next to come.
  void prefetch() const {
    if (capacity_ == 0) return;
    fetch_ahead(&front(), std::min(size_, kItemsFetchedAhead) * sizeof(Item));
    fetch_ahead(&(*this)[size_], sizeof(Item));
  }

 private:
  static constexpr uint32_t kItemsFetchedAhead = 12;

  void grow() {
    const uint32_t capacity = capacity_ == 0 ? 8 : capacity_ * 2;
    auto items = std::make_unique<Item[]>(capacity);
    for (uint32_t index = 0; index < size_; ++index) items[index] = std::move((*this)[index]);
    items_ = std::move(items);
    capacity_ = capacity;
    head_ = 0;
  }

  std::unique_ptr<Item[]> items_;
  uint32_t capacity_ = 0;
  uint32_t head_ = 0;
  uint32_t size_ = 0;
};

}  // namespace weft
