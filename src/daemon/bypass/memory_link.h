#pragma once

#include <algorithm>
#include <array>
#include <atomic>

#include "config/cluster.h"
#include "core/base/cache.h"
#include "daemon/bypass/adapter.h"
#include "daemon/bypass/ethernet.h"

// What stands in for an adapter and its cable, on switches of the kind `memory`.
//
// One process runs all the switches of a plane. For each lane it shares one piece of memory with
// all hosts, which holds frames' buffers, and rings that pass them by number. So a host copies a
// frame once, and its peer reads it from another core's cache, much as with an adapter.
//
// Each ring has one writer and one reader, and there is no lock, so either side may die or freeze
// at any instruction. Only the plane's process knows who holds each buffer, and it takes back those
// of a host whose socket closes. That socket also carries the wake-ups.
namespace weft::bypass {

inline std::filesystem::path socket_of_plane(const Cluster& cluster, int plane) {
  return cluster.node_directory(NodeId::plane(plane)) / "ports";
}

// A host's first message. The answer has the memory attached.
struct MemoryHello {
  uint32_t host = 0;
  uint32_t lane = 0;
};

// It has all that switches read or change of a frame. So the plane's process need not touch the
// frame itself, which would cost it a miss of its cache and of its TLB.
struct FrameSlot {
  uint32_t buffer = 0;
  uint32_t size = 0;  // 0 if the buffer has no frame that a switch would forward.
  Instant time;       // When the frame was sent, or when it arrived.
  SegmentList segments;
  uint8_t hop_limit = 0;
  uint8_t traffic_class = 0;
  uint8_t lane = 0;
  PacketKind kind{};  // Only for the faults' meters.

  static FrameSlot of(size_t buffer, const Packet& packet, Instant time) {
    return {static_cast<uint32_t>(buffer),
            static_cast<uint32_t>(frame_size(packet)),
            time,
            packet.segments,
            packet.hop_limit,
            packet.traffic_class_on_wire(),
            packet.lane,
            packet.kind};
  }

  // It has no payload.
  Packet to_packet() const {
    return {.segments = segments,
            .hop_limit = hop_limit,
            .traffic_class = traffic_class,
            .kind = kind,
            .lane = lane,
            .length = static_cast<uint16_t>(size - kFrameHeaderBytes)};
  }
};

// The lane to which an adapter would steer a packet: kLanesOnWire if there can be none.
inline uint8_t steered_lane(std::span<const std::byte, kHeaderBytes> header) {
  return std::min<unsigned>(udp_destination(header) - kUdpPort, kLanesOnWire);
}

// Zeroed memory is an empty one.
template <uint32_t kSlots>
class SharedRing {
 public:
  uint32_t written() const { return written_.load(std::memory_order_acquire); }
  uint32_t size() const {
    return std::min(written() - read_.load(std::memory_order_acquire), kSlots);
  }

  // For the writer. Returns how many found room.
  uint32_t room() const { return kSlots - size(); }
  size_t push(std::span<const FrameSlot> slots) {
    if (slots.empty()) return 0;
    const size_t count = std::min<size_t>(slots.size(), room());
    uint32_t next = written();
    for (const FrameSlot& slot : slots.first(count)) slots_[next++ % kSlots] = slot;
    written_.store(next, std::memory_order_release);
    return count;
  }

  // For the reader. Returns the part of `slots` that it has filled.
  FrameSlot front() const { return slots_[read_.load(std::memory_order_relaxed) % kSlots]; }
  std::span<FrameSlot> pop(std::span<FrameSlot> slots) {
    slots = slots.first(std::min<size_t>(slots.size(), size()));
    uint32_t next = read_.load(std::memory_order_relaxed);
    for (FrameSlot& slot : slots) slot = slots_[next++ % kSlots];
    if (!slots.empty()) read_.store(next, std::memory_order_release);
    return slots;
  }

 private:
  static_assert((kSlots & (kSlots - 1)) == 0);

  alignas(2 * kCacheLine) std::atomic<uint32_t> written_;
  alignas(2 * kCacheLine) std::atomic<uint32_t> read_;
  alignas(2 * kCacheLine) std::array<FrameSlot, kSlots> slots_;
};

// One side's wish to be woken. It must look at its rings once more after it has set this.
class WakeRequest {
 public:
  void set() {
    is_set_.store(true, std::memory_order_relaxed);
    std::atomic_thread_fence(std::memory_order_seq_cst);
  }
  void clear() { is_set_.store(false, std::memory_order_relaxed); }

  // For the other side, after it has pushed frames.
  void serve(const Descriptor& socket);

 private:
  alignas(2 * kCacheLine) std::atomic<bool> is_set_;
};

// Reads the wake-ups that wait at a socket, and returns false if the other side has gone.
bool take_wake_ups(const Descriptor& socket);

// Those of one lane of one host.
struct LinkRings {
  std::array<SharedRing<kSendSlots>, kClasses> sent;
  std::array<SharedRing<kReceiveSlots>, kClasses> received;

  // Empty buffers, for the host and from it. A host also sends in those that it has received. There
  // are more spare ones than fill `sent`, so a slow link holds a host up and loses it nothing.
  SharedRing<4 * kSendSlots> spare;
  SharedRing<2 * kReceiveSlots> surplus;

  WakeRequest wake_host;
  WakeRequest wake_plane;
  std::atomic<uint64_t> missed;  // Frames that found `received` full.
  std::atomic<bool>
      is_backed_up;  // When the plane last looked, frames had long waited for the link.
};

// The memory of one lane in one plane, as one process maps it.
class LinkMemory {
 public:
  static Result<Descriptor> create(int hosts, int mtu);
  static Result<std::unique_ptr<LinkMemory>> map(const Descriptor& file, int hosts, int mtu);
  LinkMemory(const LinkMemory&) = delete;
  ~LinkMemory();

  // Puts the buffers that are used first in huge pages, as an adapter's are, if the kernel has any
  // to spare. They then take memory at once.
  void ask_for_huge_pages() const;

  LinkRings& rings(HostId host) const { return reinterpret_cast<LinkRings*>(start_)[host]; }

  uint32_t buffers() const { return buffers_; }
  size_t longest_frame() const { return stride_ - kFrameOffset; }
  std::byte* frame_in(uint32_t buffer) const {
    return start_ + first_buffer_ + buffer * stride_ + kFrameOffset;
  }

  // buffers() or more, for an address that is in none.
  size_t buffer_at(const std::byte* address) const {
    const auto first = reinterpret_cast<uintptr_t>(start_ + first_buffer_);
    return (reinterpret_cast<uintptr_t>(address) - first) / stride_;
  }

 private:
  LinkMemory(int hosts, int mtu);
  size_t size() const { return first_buffer_ + buffers_ * stride_; }

  std::byte* start_ = nullptr;
  size_t first_buffer_;
  size_t stride_;
  uint32_t buffers_;
};

}  // namespace weft::bypass
