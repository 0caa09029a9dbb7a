#include "stream.h"

#include <algorithm>
#include <atomic>
#include <cstring>
#include <numeric>
#include <span>

namespace weft::nccl {
namespace {

void check_size(Group& group, size_t sent, const Message& receive) {
  if (sent <= receive.bytes) return;
  const std::string reason = "a message of " + std::to_string(sent) + " bytes met a receive of " +
                             std::to_string(receive.bytes) +
                             ": NCCL's ranks disagree on sizes or settings";
  group.abort(reason);
  throw Failure(WEFT_MISMATCH, reason);
}

// Under NCCL's protocol LL128 a GPU does not wait for the receive to end. It polls the last word of
// each 128 bytes, and then takes the rest. memcpy stores in any order, and would show it old data.
void copy_flags_last(const std::byte* from, size_t bytes, std::byte* to) {
  constexpr size_t kLine = 128;
  constexpr size_t kData = kLine - sizeof(uint64_t);
  for (; bytes >= kLine; from += kLine, to += kLine, bytes -= kLine) {
    std::memcpy(to, from, kData);
    std::atomic_thread_fence(std::memory_order_release);
    std::memcpy(to + kData, from + kData, kLine - kData);
  }
  std::copy_n(from, bytes, to);
}

}  // namespace

size_t Batch::bytes() const {
  return std::accumulate(header.sizes.begin(), header.sizes.end(), size_t{0});
}

void Stream::advance(Group& group) {
  if (end_ == kReceiver) deliver(group);
  if (std::exchange(has_thrown_, true)) return;
  end_ == kSender ? advance_sends(group) : advance_receives(group);
  has_thrown_ = false;
}

void Stream::advance_sends(Group& group) {
  while (!batches_.empty() && batches_.front().header_request.test() &&
         batches_.front().body_request.test()) {
    for (size_t left = batches_.front().header.count; left > 0; --left) {
      messages_.front()->is_done = true;
      messages_.pop_front();
      sizes_.pop_front();
    }
    batches_.pop_front();
  }
  if (sizes_.size() == messages_.size()) return;
  if (batches_.empty() || batches_.back().header_request.test()) send_batch(group);
}

void Stream::send_batch(Group& group) {
  Batch& batch = batches_.emplace_back();
  const size_t first = sizes_.size();
  batch.header.count = std::min(messages_.size() - first, Batch::kMostMessages);
  for (size_t index = 0; index < batch.header.count; ++index) {
    batch.header.sizes[index] = sizes_.emplace_back(messages_[first + index]->bytes);
  }
  if (batch.needs_body()) batch.body = allocate(client_, batch.bytes());
  const auto send_header = [&] {
    batch.header_request = group.send(reinterpret_cast<const std::byte*>(&batch.header),
                                      sizeof batch.header, kReceiver, header_tag_);
  };
  // The receiver gets ready while a body is being copied.
  if (batch.body) send_header();
  std::byte* place = batch.contents();
  for (size_t index = first; index < sizes_.size(); ++index) {
    place = std::copy_n(messages_[index]->data, sizes_[index], place);
  }
  if (!batch.body) return send_header();
  batch.body_request = group.send(batch.body.get(), batch.bytes(), kReceiver, body_tag_);
}

void Stream::advance_receives(Group& group) {
  if (awaits_header_ && batches_.back().header_request.test()) {
    open_header(group);
    deliver(group);
  }
  // Only for a message that NCCL awaits: any other receive would time out on an idle connection.
  if (awaits_header_ || messages_.size() <= sizes_.size()) return;
  awaits_header_ = true;
  Batch& batch = batches_.emplace_back();
  batch.header_request = group.receive(reinterpret_cast<std::byte*>(&batch.header),
                                       sizeof batch.header, kSender, header_tag_);
}

// A body that is too large is not received, so that its send fails too.
void Stream::open_header(Group& group) {
  Batch& batch = batches_.back();
  const auto sizes =
      std::span(batch.header.sizes).first(std::min(batch.header.count, Batch::kMostMessages));
  for (size_t index = 0; index < sizes.size() && sizes_.size() + index < messages_.size();
       ++index) {
    check_size(group, sizes[index], *messages_[sizes_.size() + index]);
  }
  if (batch.needs_body()) {
    batch.body = allocate(client_, batch.bytes());
    batch.body_request = group.receive(batch.body.get(), batch.bytes(), kSender, body_tag_);
  }
  sizes_.insert(sizes_.end(), sizes.begin(), sizes.end());
  awaits_header_ = false;
}

void Stream::deliver(Group& group) {
  while (!sizes_.empty() && !messages_.empty() && batches_.front().body_request.test()) {
    Batch& batch = batches_.front();
    Message& message = *messages_.front();
    check_size(group, sizes_.front(), message);
    message.bytes = sizes_.front();
    copy_flags_last(batch.contents() + delivered_bytes_, message.bytes, message.data);
    message.is_done = true;
    messages_.pop_front();
    sizes_.pop_front();
    delivered_bytes_ += message.bytes;
    if (++delivered_ < batch.header.count) continue;
    batches_.pop_front();
    delivered_ = delivered_bytes_ = 0;
  }
}

}  // namespace weft::nccl
