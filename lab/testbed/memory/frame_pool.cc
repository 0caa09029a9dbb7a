#include "lab/testbed/memory/frame_pool.h"

#include "core/wire/bytes.h"
#include "daemon/bypass/ethernet.h"
#include "lab/network/transit.h"

namespace weft {

using bypass::EthernetHeader;
using bypass::FrameSlot;
using bypass::kFrameHeaderBytes;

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

std::optional<Packet> FramePool::take(HostId host, const FrameSlot& slot) {
  if (slot.size < kFrameHeaderBytes || slot.size > memory_->longest_frame()) {
    take_back(host, slot.buffer);
  }
  if (!holds(host, slot.buffer)) return std::nullopt;
  Buffer& buffer = buffers_[slot.buffer];
  buffer.holder = kNoHost;
  Packet packet = slot.to_packet();
  packet.payload = Payload(memory_->frame_in(slot.buffer) + kFrameHeaderBytes, &buffer);
  return packet;
}

std::optional<FrameSlot> FramePool::give(HostId host, const Packet& packet, Instant time) {
  const size_t number = memory_->buffer_at(packet.payload.data() - kHeaderBytes);
  if (number < buffers_.size() && !buffers_[number].is_shared()) {
    buffers_[number].holder = host;
    return FrameSlot::of(number, packet, time);
  }
  const std::optional<FrameSlot> copy = lend(host);
  if (!copy) return std::nullopt;
  std::byte* frame = memory_->frame_in(copy->buffer);
  store(EthernetHeader(), frame);
  std::copy_n(packet.payload.data() - kHeaderBytes, packet.size(), frame + sizeof(EthernetHeader));
  return FrameSlot::of(copy->buffer, packet, time);
}

}  // namespace weft
