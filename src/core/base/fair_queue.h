#pragma once

#include <map>
#include <utility>

#include "core/base/ring.h"

namespace weft {

// A queue in which owners take turns, so that none waits behind another's crowd. Each key names an
// owner within that of the key before it. One owner's items leave in the order of their coming.
template <typename Item, typename... Keys>
class FairQueue : public Ring<Item> {};

template <typename Item, typename Key, typename... InnerKeys>
class FairQueue<Item, Key, InnerKeys...> {
 public:
  bool empty() const { return owners_.empty(); }

  void push(Key key, InnerKeys... inner_keys, Item item) {
    const auto [owner, is_new] = owners_.try_emplace(key);
    owner->second.push(inner_keys..., std::move(item));
    if (is_new) turns_.push(key);
  }

  Item pop() {
    const auto owner = owners_.find(turns_.pop());
    Item item = owner->second.pop();
    if (owner->second.empty()) {
      owners_.erase(owner);
    } else {
      turns_.push(owner->first);
    }
    return item;
  }

 private:
  std::map<Key, FairQueue<Item, InnerKeys...>> owners_;
  Ring<Key> turns_;
};

}  // namespace weft
