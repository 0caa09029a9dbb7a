#pragma once

#include <filesystem>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "core/base/result.h"
#include "core/topology/node_id.h"
#include "io/event_loop.h"
#include "srv6/gateway.h"

// All that the daemon asks of libweft-dpdk.so (plugins/dpdk/), which alone links DPDK. It moves
// Ethernet frames, and knows neither keys nor the protocol.
namespace weft::bypass {

inline constexpr int kReceiveSlots = 1024;  // Of each lane and class.
inline constexpr int kSendSlots = 256;      // Likewise.
inline constexpr int kMostFramesAtOnce = 32;

// Where in its buffer a frame is written: after DPDK's headroom, and so that the payload begins a
// cache line.
inline constexpr int kFrameOffset = 146;

enum TrafficClass { kDataClass, kPriorityClass, kClasses };

struct ReceivedFrame {
  std::span<const std::byte> bytes;
  Instant arrived_at;
};

// One lane's queues at one port: for each class, one that receives and one that sends.
class FrameQueues {
 public:
  virtual ~FrameQueues() = default;

  // Up to kMostFramesAtOnce of data, and those of the priority class however much more data waits,
  // in the order of their arrival. They last until release(), which must come before the next call.
  virtual std::span<const ReceivedFrame> receive() = 0;
  virtual void release() = 0;

  // Room for a frame, which the next send() offers to the adapter. Null if there is no buffer.
  virtual std::byte* add(TrafficClass traffic_class, int size) = 0;

  // Keeps what the adapter has no room for, and returns whether it took all.
  virtual bool send() = 0;
  virtual void drop_unsent(TrafficClass traffic_class) = 0;

  // While it is on, a frame that arrives wakes the loop. One that came before may not.
  virtual void set_interrupt(bool is_on) = 0;

  // It is asked at every turn.
  virtual bool has_carrier() const = 0;

  // Whether a full send queue means that the link is slow, and not that a stand-in is late.
  virtual bool waits_for_link() const { return true; }

  // How many frames have found no room in the queue.
  virtual uint64_t missed() const = 0;
};

// One port of a host.
class Adapter {
 public:
  virtual ~Adapter() = default;

  virtual srv6::EthernetAddress address() const = 0;

  // Once for each lane. The result belongs to the loop's thread, and must not outlive this.
  virtual std::unique_ptr<FrameQueues> open_queues(EventLoop& loop, int lane) = 0;
};

struct AdapterOptions {
  int lanes = 1;
  int mtu = 0;
};

// Where the process that runs a plane's switches is found. See memory_link.h.
struct MemoryPlace {
  std::filesystem::path socket;
  int hosts = 0;
  HostId self = 0;
};

struct DpdkModule {
  const char* release;

  // Once in each process, before the others. The arguments are those of DPDK's EAL.
  Status (*start)(std::vector<std::string> arguments);

  Result<std::unique_ptr<Adapter>> (*open_device)(const std::string& device, AdapterOptions);
  Result<std::unique_ptr<Adapter>> (*open_memory)(const MemoryPlace& place, AdapterOptions);
};

}  // namespace weft::bypass

extern "C" [[gnu::visibility("default")]] const weft::bypass::DpdkModule weft_dpdk_module;
