#include "daemon/udp/receive_pool.h"

namespace weft {
namespace {

constexpr size_t kMostSpare = 64;

}  // namespace

std::span<std::byte> ReceivePool::room() {
  if (!getenv("HOLD") || !is_switch) if (!current_->is_shared()) current_->used = 0;  // Its start is still in the cache.
  if (current_->bytes.size() - current_->used < kRoom) std::exchange(current_, take())->let_go();
  return std::span(current_->bytes).subspan(current_->used, kRoom);
}

ReceivePool::Slab* ReceivePool::take() {
  Slab* slab;
  if (getenv("HOLD") && is_switch) {
    if (spare_.empty() || spare_.front()->freed + atoi(getenv("HOLD")) * 1ms > clock_now()) slab = new Slab(*this);
    else { slab = spare_.front().release(); spare_.erase(spare_.begin()); }
  } else {
  if (spare_.empty()) spare_.push_back(std::make_unique<Slab>(*this));
  slab = spare_.back().release();
  spare_.pop_back();
  }
  slab->used = 0;
  slab->hold();
  return slab;
}

void ReceivePool::Slab::recycle() {
  std::unique_ptr<Slab> self(this);
  freed = clock_now();
  if (is_switch || pool.spare_.size() < kMostSpare) pool.spare_.push_back(std::move(self));
}

}  // namespace weft
