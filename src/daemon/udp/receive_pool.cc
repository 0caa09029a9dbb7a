#include "daemon/udp/receive_pool.h"

namespace weft {
namespace {

constexpr size_t kMostSpare = 64;

}  // namespace

std::span<std::byte> ReceivePool::room() {
  if (!current_->is_shared()) current_->used = 0;  // Its start is still in the cache.
  if (current_->bytes.size() - current_->used < kRoom) std::exchange(current_, take())->let_go();
  return std::span(current_->bytes).subspan(current_->used, kRoom);
}

ReceivePool::Slab* ReceivePool::take() {
  if (spare_.empty()) spare_.push_back(std::make_unique<Slab>(*this));
  Slab* slab = spare_.back().release();
  spare_.pop_back();
  slab->used = 0;
  slab->hold();
  return slab;
}

void ReceivePool::Slab::recycle() {
  std::unique_ptr<Slab> self(this);
  if (pool.spare_.size() < kMostSpare) pool.spare_.push_back(std::move(self));
}

}  // namespace weft
