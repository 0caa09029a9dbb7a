// The stand-in for an adapter: a port of DPDK whose queues are a link in shared memory.
//
// Distributions ship no headers for writing a driver. So this is DPDK's null device, with callbacks
// that move the frames, and with pools whose buffers are the link's.
#include <fmt/core.h>

#include "daemon/bypass/memory_end.h"
#include "plugins/dpdk/ethdev.h"

namespace weft::bypass {
namespace {

// The plane's process is started at the same time as its hosts, which would blame their cables.
constexpr Duration kPatienceAtStart = 2s;

// More than one turn of a lane can send or receive.
constexpr unsigned kMbufsPerLane = 1024;

// A lane's pool. An mbuf has a buffer only from when it is allocated until it is sent or freed.
struct LanePool {
  std::vector<rte_mbuf*> mbufs;
  MemoryEnd* end = nullptr;

  static int make(rte_mempool* pool) {
    pool->pool_data = new LanePool;
    return 0;
  }

  static LanePool& of(const rte_mempool* pool) { return *static_cast<LanePool*>(pool->pool_data); }

  rte_mbuf* wrap(std::byte* frame) {
    rte_mbuf* mbuf = mbufs.back();
    mbufs.pop_back();
    mbuf->buf_addr = frame - kFrameOffset;
    return mbuf;
  }

  static std::byte* frame_of(const rte_mbuf* mbuf) {
    return static_cast<std::byte*>(mbuf->buf_addr) + kFrameOffset;
  }

  static int put(rte_mempool* pool, void* const* objects, unsigned count) {
    LanePool& self = of(pool);
    for (void* object : std::span(objects, count)) {
      auto* mbuf = self.mbufs.emplace_back(static_cast<rte_mbuf*>(object));
      if (self.end != nullptr && mbuf->buf_addr != nullptr) self.end->give_back(frame_of(mbuf));
    }
    return 0;
  }

  static int get(rte_mempool* pool, void** objects, unsigned count) {
    LanePool& self = of(pool);
    for (unsigned index = 0; index < count; ++index) {
      std::byte* frame =
          self.end == nullptr || self.mbufs.empty() ? nullptr : self.end->take_buffer();
      if (frame == nullptr) return put(pool, objects, index) - ENOBUFS;
      objects[index] = self.wrap(frame);
    }
    return 0;
  }
};

const rte_mempool_ops kPoolOperations = {
    .name = "weft",
    .alloc = LanePool::make,
    .free = [](rte_mempool* pool) { delete static_cast<LanePool*>(pool->pool_data); },
    .enqueue = LanePool::put,
    .dequeue = LanePool::get,
    .get_count = [](const rte_mempool* pool) -> unsigned {
      return LanePool::of(pool).mbufs.size();
    },
};

class MemoryQueues final : public EthdevQueues {
 public:
  MemoryQueues(const EthdevAdapter& adapter, std::unique_ptr<MemoryEnd> end, int lane)
      : EthdevQueues(adapter, lane),
        adapter_(adapter),
        end_(std::move(end)),
        pool_(LanePool::of(adapter.pool(lane))) {
    pool_.end = end_.get();
    connect_queues<kDataClass>();
    connect_queues<kPriorityClass>();
  }

  ~MemoryQueues() override { pool_.end = nullptr; }

  void set_interrupt(bool is_on) override {
    if (std::exchange(interrupts_, is_on) != is_on) end_->set_interrupt(is_on);
  }
  bool has_carrier() const override { return end_->has_carrier(); }
  bool waits_for_link() const override { return end_->is_backed_up(); }
  uint64_t missed() const override { return end_->missed(); }

 private:
  Instant time_of(uint64_t stamp) override { return Instant(Duration(stamp)); }

  template <TrafficClass kClass>
  static uint16_t fill(uint16_t /*port*/, uint16_t /*queue*/, rte_mbuf** mbufs, uint16_t /*count*/,
                       uint16_t most, void* queues) {
    auto& self = *static_cast<MemoryQueues*>(queues);
    const size_t room = std::min<size_t>(most, self.pool_.mbufs.size());
    const size_t count = self.end_->receive(kClass, std::span(self.frames_).first(room));
    for (const MemoryEnd::Frame& frame : std::span(self.frames_).first(count)) {
      rte_mbuf* mbuf = *mbufs++ = self.pool_.wrap(frame.bytes);
      mbuf->data_off = kFrameOffset;
      mbuf->pkt_len = mbuf->data_len = static_cast<uint16_t>(frame.size);
      self.adapter_.stamp_of(mbuf) = frame.arrived_at.time_since_epoch().count();
    }
    return count;
  }

  // The null device then frees the mbufs that this has taken the buffers of, and no others.
  template <TrafficClass kClass>
  static uint16_t take(uint16_t /*port*/, uint16_t /*queue*/, rte_mbuf** mbufs, uint16_t count,
                       void* queues) {
    auto& self = *static_cast<MemoryQueues*>(queues);
    for (uint16_t index = 0; index < count; ++index) {
      self.frames_[index] = {LanePool::frame_of(mbufs[index]), mbufs[index]->data_len};
    }
    const size_t sent = self.end_->send(kClass, std::span(self.frames_).first(count));
    for (rte_mbuf* mbuf : std::span(mbufs, sent)) mbuf->buf_addr = nullptr;
    return sent;
  }

  template <TrafficClass kClass>
  void connect_queues() {
    const uint16_t queue = EthdevAdapter::queue_of(lane(), kClass);
    WEFT_CHECK(rte_eth_add_rx_callback(port(), queue, fill<kClass>, this) != nullptr);
    WEFT_CHECK(rte_eth_add_tx_callback(port(), queue, take<kClass>, this) != nullptr);
  }

  const EthdevAdapter& adapter_;
  std::unique_ptr<MemoryEnd> end_;
  LanePool& pool_;
  std::array<MemoryEnd::Frame, kMostFramesAtOnce> frames_{};
  bool interrupts_ = false;
};

class MemoryAdapter final : public EthdevAdapter {
 public:
  MemoryAdapter(MemoryPlace place, int mtu) : place_(std::move(place)), mtu_(mtu) {}

  Status open(int lanes) {
    static const int operations = rte_mempool_register_ops(&kPoolOperations);
    Status status = probe(fmt::format("net_null{},no-rx=1", rte_eth_dev_count_total()));
    if (status) status = check(operations, "register the pools of");
    for (int lane = 0; status && lane < lanes; ++lane) status = add_lane();
    return status ? start(rte_eth_conf{}) : status;
  }

  std::unique_ptr<FrameQueues> open_queues(EventLoop& loop, int lane) override {
    return std::make_unique<MemoryQueues>(
        *this, std::make_unique<MemoryEnd>(loop, place_, mtu_, lane, deadline_), lane);
  }

 private:
  Status add_lane() {
    rte_pktmbuf_pool_private sizes{
        .mbuf_data_room_size = static_cast<uint16_t>(kFrameOffset + RTE_ETHER_HDR_LEN + mtu_)};
    rte_mempool* pool =
        rte_mempool_create_empty(name_of_next_pool().c_str(), kMbufsPerLane, sizeof(rte_mbuf), 0,
                                 sizeof(sizes), SOCKET_ID_ANY, RTE_MEMPOOL_F_NO_IOVA_CONTIG);
    Status status = add_pool(pool);
    if (status) {
      status =
          check(rte_mempool_set_ops_byname(pool, kPoolOperations.name, nullptr), "make a pool for");
    }
    if (status) status = check(rte_mempool_populate_default(pool), "fill a pool for");
    if (!status) return status;
    rte_pktmbuf_pool_init(pool, &sizes);
    rte_mempool_obj_iter(pool, rte_pktmbuf_init, nullptr);
    return {};
  }

  MemoryPlace place_;
  int mtu_;
  Instant deadline_ = clock_now() + kPatienceAtStart;
};

}  // namespace

Result<std::unique_ptr<Adapter>> open_memory_adapter(const MemoryPlace& place,
                                                     AdapterOptions options) {
  auto adapter = std::make_unique<MemoryAdapter>(place, options.mtu);
  if (Status opened = adapter->open(options.lanes); !opened) return opened.error();
  return std::unique_ptr<Adapter>(std::move(adapter));
}

}  // namespace weft::bypass
