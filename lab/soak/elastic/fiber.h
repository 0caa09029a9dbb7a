#pragma once

#include <ucontext.h>

#include <cstddef>
#include <functional>
#include <memory>

namespace weft::soak {

// Runs code that blocks on the simulation's own thread, so that a seed decides every interleaving.
// Threads in lockstep would do that too, but each switch would wait for a core.
class Fiber {
 public:
  explicit Fiber(std::function<void()> body) : body_(std::move(body)) {}
  Fiber(const Fiber&) = delete;
  ~Fiber();  // Unwinds a body that has not ended.

  void resume();
  void yield();  // Only from the body.
  bool has_ended() const { return has_ended_; }

 private:
  static void run();

  std::function<void()> body_;
  std::unique_ptr<std::byte[]> stack_;
  ucontext_t own_{};
  ucontext_t caller_{};
  bool has_ended_ = false;
  bool must_unwind_ = false;
};

}  // namespace weft::soak
