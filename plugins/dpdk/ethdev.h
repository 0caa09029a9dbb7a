#pragma once

#include <rte_ethdev.h>

#include <array>
#include <memory>
#include <string>
#include <vector>

#include "daemon/bypass/adapter.h"

// What a real adapter and its stand-in have in common: the whole path of a frame through DPDK.
namespace weft::bypass {

Result<std::unique_ptr<Adapter>> open_device_adapter(const std::string& device,
                                                     AdapterOptions options);
Result<std::unique_ptr<Adapter>> open_memory_adapter(const MemoryPlace& place,
                                                     AdapterOptions options);

// Lane n has a pool, and queues 2n and 2n + 1 each way.
class EthdevAdapter : public Adapter {
 public:
  ~EthdevAdapter() override;

  srv6::EthernetAddress address() const override;

  uint16_t id() const { return id_; }
  rte_mempool* pool(int lane) const { return pools_[lane].get(); }

  // Where the adapter stamps a frame's arrival.
  uint64_t& stamp_of(rte_mbuf* frame) const {
    return *RTE_MBUF_DYNFIELD(frame, stamp_offset_, uint64_t*);
  }

  static uint16_t queue_of(int lane, TrafficClass traffic_class) {
    return static_cast<uint16_t>(lane * kClasses + traffic_class);
  }

 protected:
  // `device` is a name, and then any options for its driver, between commas.
  Status probe(const std::string& device);

  std::string name_of_next_pool() const;
  Status add_pool(rte_mempool* pool);

  // With a lane for each pool.
  Status start(const rte_eth_conf& configuration);

  // For what one of DPDK's functions has returned.
  Status check(int result, std::string_view action, std::string_view advice = "") const;

 private:
  std::string name_;
  uint16_t id_ = RTE_MAX_ETHPORTS;
  int stamp_offset_ = 0;
  std::vector<std::unique_ptr<rte_mempool, void (*)(rte_mempool*)>> pools_;
};

class EthdevQueues : public FrameQueues {
 public:
  std::span<const ReceivedFrame> receive() final;
  void release() final;
  std::byte* add(TrafficClass traffic_class, int size) final;
  bool send() final;
  void drop_unsent(TrafficClass traffic_class) final;

 protected:
  EthdevQueues(const EthdevAdapter& adapter, int lane) : adapter_(adapter), lane_(lane) {}

  // Called at each look at the queue, and then for the stamp of each frame that was there.
  virtual void note_poll(int /*frames*/) {}
  virtual Instant time_of(uint64_t stamp) = 0;

  uint16_t port() const { return adapter_.id(); }
  uint16_t lane() const { return lane_; }

 private:
  // Of both classes. The bound is for a flood.
  static constexpr int kMostReceived = 8 * kMostFramesAtOnce;

  uint16_t read(TrafficClass traffic_class);

  const EthdevAdapter& adapter_;
  uint16_t lane_;
  std::array<rte_mbuf*, kMostReceived> received_{};
  std::array<ReceivedFrame, kMostReceived> by_class_;
  std::array<ReceivedFrame, kMostReceived> frames_;
  uint16_t count_ = 0;
  std::array<std::vector<rte_mbuf*>, kClasses> unsent_;
};

}  // namespace weft::bypass
