#pragma once

#include <optional>

#include "daemon/bypass/memory_link.h"

namespace weft::bypass {

// One lane's end of a link in shared memory. While the plane's process is away the link has no
// carrier, and this keeps trying to reach the next.
class MemoryEnd {
 public:
  struct Frame {
    std::byte* bytes;
    uint32_t size;
    Instant arrived_at;  // Of one that was received.
  };

  // Waits for a carrier, but not beyond `deadline`.
  MemoryEnd(EventLoop& loop, MemoryPlace place, int mtu, int lane, Instant deadline);

  bool has_carrier() const { return rings_ != nullptr; }
  bool is_backed_up() const { return has_carrier() && rings_->is_backed_up; }

  // Room for a frame, or null. Each of these, and of the frames received, is sent or given back.
  std::byte* take_buffer();
  void give_back(std::byte* frame);

  // Both take up to kMostFramesAtOnce, and return how many they have sent or filled in.
  size_t send(TrafficClass traffic_class, std::span<const Frame> frames);
  size_t receive(TrafficClass traffic_class, std::span<Frame> frames);

  void set_interrupt(bool is_on);
  uint64_t missed() const { return missed_before_ + (has_carrier() ? rings_->missed.load() : 0); }

 private:
  void connect();
  void hear();
  void attach(const Descriptor& file);
  void disconnect();

  EventLoop& loop_;
  MemoryPlace place_;
  int mtu_;
  int lane_;
  Descriptor socket_;
  std::optional<Watch> watch_;
  Timer retry_;

  std::unique_ptr<LinkMemory> memory_;  // It outlasts the socket, for the buffers that are lent.
  LinkRings* rings_ = nullptr;
  std::vector<FrameSlot> empty_;  // The last to be given back is still in the cache.
  size_t lent_ = 0;
  bool interrupts_ = false;
  uint64_t missed_before_ = 0;  // At the plane's earlier processes.
};

}  // namespace weft::bypass
