#pragma once

#include <utility>

namespace weft::clients {

// Runs on every way out of a scope, exceptions included, unless it has been cancelled.
template <typename Action>
class Undo {
 public:
  explicit Undo(Action action) : action_(std::move(action)) {}
  Undo(const Undo&) = delete;
  ~Undo() {
    if (is_due_) action_();
  }
  void cancel() { is_due_ = false; }

 private:
  Action action_;
  bool is_due_ = true;
};

}  // namespace weft::clients
