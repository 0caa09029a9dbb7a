#include "lab/soak/elastic/fiber.h"

namespace weft::soak {
namespace {

constexpr size_t kStackBytes = 1 << 20;

struct Unwinding {};

thread_local Fiber* starting = nullptr;  // makecontext() passes only ints.

}  // namespace

Fiber::~Fiber() {
  must_unwind_ = true;
  if (stack_ != nullptr) resume();
}

void Fiber::run() {
  Fiber& self = *starting;
  try {
    self.body_();
  } catch (const Unwinding&) {
  }
  self.has_ended_ = true;
}

void Fiber::resume() {
  if (has_ended_) return;
  if (stack_ == nullptr) {
    stack_ = std::make_unique_for_overwrite<std::byte[]>(kStackBytes);
    getcontext(&own_);
    own_.uc_stack = {.ss_sp = stack_.get(), .ss_size = kStackBytes};
    own_.uc_link = &caller_;
    makecontext(&own_, run, 0);
    starting = this;
  }
  swapcontext(&caller_, &own_);
}

void Fiber::yield() {
  swapcontext(&own_, &caller_);
  if (must_unwind_) throw Unwinding();
}

}  // namespace weft::soak
