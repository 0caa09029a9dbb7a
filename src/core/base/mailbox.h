#pragma once

#include <atomic>
#include <memory>
#include <utility>

namespace weft {

// A first-in, first-out queue from one thread to another, in which neither ever waits. It has no
// bound, so whoever fills it must have one.
template <typename Item>
class Mailbox {
 public:
  Mailbox() = default;
  Mailbox(const Mailbox&) = delete;
  Mailbox& operator=(const Mailbox&) = delete;
  ~Mailbox() {
    take_all([](Item) {});
  }

  // True if it was empty. Otherwise the reader has been woken already, or is about to read.
  bool push(Item item) {
    auto* const node = new Node{std::move(item)};
    Node* before = newest_.load(std::memory_order_relaxed);
    do {
      node->next = before;
    } while (!newest_.compare_exchange_weak(before, node, std::memory_order_release,
                                            std::memory_order_relaxed));
    return before == nullptr;
  }

  // Calls `take(item)` for each that is there now, oldest first. Only one thread may at a time.
  template <typename Take>
  void take_all(Take take) {
    Node* oldest = nullptr;
    for (Node* node = newest_.exchange(nullptr, std::memory_order_acquire); node != nullptr;) {
      Node* const older = std::exchange(node->next, oldest);
      oldest = std::exchange(node, older);
    }
    while (oldest != nullptr) {
      const std::unique_ptr<Node> node(std::exchange(oldest, oldest->next));
      take(std::move(node->item));
    }
  }

 private:
  struct Node {
    Item item;
    Node* next = nullptr;
  };
  std::atomic<Node*> newest_ = nullptr;
};

}  // namespace weft
