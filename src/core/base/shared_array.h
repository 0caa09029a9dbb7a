#pragma once

#include <algorithm>
#include <memory>
#include <span>
#include <vector>

namespace weft {

// An array that never changes, so that all its copies can use the same memory.
template <typename Item>
class SharedArray {
 public:
  using value_type = Item;
  using const_iterator = const Item*;

  SharedArray() = default;
  SharedArray(std::vector<Item> items)  // NOLINT(*-explicit-*): it stands in for the vector.
      : owner_(std::make_shared<const std::vector<Item>>(std::move(items))), items_(*owner_) {}

  SharedArray first(size_t count) const {
    SharedArray part = *this;
    part.items_ = items_.first(count);
    return part;
  }

  const Item& operator[](size_t index) const { return items_[index]; }
  const Item* begin() const { return items_.data(); }
  const Item* end() const { return begin() + size(); }
  size_t size() const { return items_.size(); }
  bool empty() const { return items_.empty(); }

  bool operator==(const SharedArray& other) const {
    return size() == other.size() && (owner_ == other.owner_ || std::ranges::equal(*this, other));
  }

 private:
  std::shared_ptr<const std::vector<Item>> owner_;
  std::span<const Item> items_;
};

}  // namespace weft
