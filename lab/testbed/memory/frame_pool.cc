#include "lab/testbed/memory/frame_pool.h"

#include "core/wire/bytes.h"
#include "daemon/bypass/ethernet.h"
#include "lab/network/transit.h"

namespace weft {

using bypass::EthernetHeader;
using bypass::FrameSlot;

Result<std::unique_ptr<FramePool>> FramePool::create(int hosts, int mtu) {
  Result<Descriptor> file = bypass::LinkMemory::create(hosts, mtu);
  if (!file) return file.error();
  auto memory = bypass::LinkMemory::map(*file, hosts, mtu);
  if (!memory) return memory.error();
  auto pool = std::make_unique<FramePool>();
  pool->file_ = std::move(*file);
  pool->memory_ = std::move(*memory);
  return pool;
}

std::optional<FrameSlot> FramePool::lend(HostId host) {
  if (free_.empty() && buffers_.size() < memory_->buffers()) {
    buffers_.emplace_back(*this, static_cast<uint32_t>(buffers_.size())).recycle();
  }
  if (free_.empty()) return std::nullopt;
  Buffer& buffer = buffers_[free_.back()];
  free_.pop_back();
  buffer.holder = host;
  return FrameSlot{.buffer = buffer.number};
}

void FramePool::take_back(HostId host, uint32_t buffer) {
  if (!holds(host, buffer)) return;
  buffers_[buffer].holder = kNoHost;
  free_.push_back(buffer);
}

void FramePool::take_back_all(HostId host) {
  for (const Buffer& buffer : buffers_) take_back(host, buffer.number);
}

void FramePool::fetch(const FrameSlot& slot) const {
  if (slot.buffer >= buffers_.size()) return;
  __builtin_prefetch(memory_->frame_in(slot.buffer), 1);
  __builtin_prefetch(memory_->frame_in(slot.buffer) + kCacheLine, 1);
}

bool FramePool::take(HostId host, const FrameSlot& slot, Packet& packet) {
  if (!holds(host, slot.buffer)) return false;
  const std::span<const std::byte> frame(memory_->frame_in(slot.buffer), slot.size);
  if (frame.size() < sizeof(EthernetHeader) || frame.size() > memory_->longest_frame() ||
      !parse_in_transit(frame.subspan(sizeof(EthernetHeader)), &buffers_[slot.buffer], packet)) {
    take_back(host, slot.buffer);
    return false;
  }
  buffers_[slot.buffer].holder = kNoHost;
  return true;
}

std::optional<FrameSlot> FramePool::give(HostId host, const Packet& packet) {
  size_t number = memory_->buffer_at(packet.payload.data() - kHeaderBytes);
  if (number < buffers_.size() && !buffers_[number].is_shared()) {
    buffers_[number].holder = host;
  } else if (const std::optional<FrameSlot> copy = lend(host)) {
    number = copy->buffer;
    std::byte* frame = memory_->frame_in(number);
    store(EthernetHeader(), frame);
    std::copy_n(packet.payload.data(), packet.length,
                frame + sizeof(EthernetHeader) + kHeaderBytes);
  } else {
    return std::nullopt;
  }
  store(header_in_transit(packet), memory_->frame_in(number) + sizeof(EthernetHeader));
  return FrameSlot{static_cast<uint32_t>(number),
                   static_cast<uint32_t>(bypass::frame_size(packet))};
}

}  // namespace weft
