// A real adapter, whose driver shares it with the kernel, as a ConnectX's does. The interface keeps
// its addresses and all other traffic, and only the lanes' UDP ports are steered here.
#include <rte_errno.h>
#include <rte_flow.h>

#include <mutex>
#include <optional>

#include "core/wire/ip_header.h"
#include "daemon/bypass/adapter_clock.h"
#include "plugins/dpdk/ethdev.h"

namespace weft::bypass {
namespace {

// More than a lane's queues, the pool's caches and one turn's unsent frames can hold.
constexpr unsigned kBuffersPerLane = 4095;
constexpr unsigned kBuffersInCache = 256;

class DeviceAdapter final : public EthdevAdapter {
 public:
  Status open(const std::string& device, AdapterOptions options) {
    Status status = probe(device);
    // This must come before the port is configured. Without it, DPDK would take all of its traffic.
    rte_flow_error error{};
    if (status) {
      status = check(rte_flow_isolate(id(), 1, &error), "leave the kernel its share of",
                     "Weft needs an adapter with a bifurcated driver, such as a ConnectX");
    }
    const int room = kFrameOffset + RTE_ETHER_HDR_LEN + options.mtu + RTE_ETHER_CRC_LEN;
    for (int lane = 0; status && lane < options.lanes; ++lane) {
      status = add_pool(rte_pktmbuf_pool_create(name_of_next_pool().c_str(), kBuffersPerLane,
                                                kBuffersInCache, 0, std::min(room, UINT16_MAX),
                                                rte_eth_dev_socket_id(id())));
    }
    rte_eth_dev_info abilities{};
    if (status) status = check(rte_eth_dev_info_get(id(), &abilities), "ask about");

    rte_eth_conf configuration{};
    configuration.rxmode.mtu = options.mtu;
    configuration.rxmode.offloads = abilities.rx_offload_capa & RTE_ETH_RX_OFFLOAD_TIMESTAMP;
    configuration.intr_conf.rxq = 1;
    configuration.intr_conf.lsc = 1;  // So that asking for the link's state takes no system call.
    has_stamps_ = configuration.rxmode.offloads != 0;
    if (status) status = start(configuration);
    for (int lane = 0; status && lane < options.lanes; ++lane) {
      status = steer(lane, kPriorityClass);
      if (status) status = steer(lane, kDataClass);
    }
    return status;
  }

  std::unique_ptr<FrameQueues> open_queues(EventLoop& loop, int lane) override;

  bool has_stamps() const { return has_stamps_; }

  // The adapter counts them only for the whole port, so each goes to the first lane that asks.
  uint64_t take_missed() {
    const std::lock_guard lock(mutex_);
    rte_eth_stats counts{};
    if (rte_eth_stats_get(id(), &counts) != 0) return 0;
    return counts.imissed - std::min(counts.imissed, std::exchange(missed_, counts.imissed));
  }

 private:
  // The flow of the priority class matches first, and the other takes every DSCP that is left.
  Status steer(int lane, TrafficClass traffic_class) {
    const bool is_urgent = traffic_class == kPriorityClass;
    rte_flow_attr attributes{};
    attributes.ingress = 1;
    attributes.priority = is_urgent ? 0 : 1;
    rte_flow_item_ipv6 dscp{};
    rte_flow_item_ipv6 dscp_mask{};
    if (is_urgent) {
      dscp.hdr.vtc_flow = rte_cpu_to_be_32(uint32_t{kPriorityDscp} << (RTE_IPV6_HDR_TC_SHIFT + 2));
      dscp_mask.hdr.vtc_flow = rte_cpu_to_be_32(RTE_IPV6_HDR_DSCP_MASK);
    }
    const rte_flow_item_udp port{.hdr = {.dst_port = rte_cpu_to_be_16(port_of_lane(lane))}};
    const rte_flow_item_udp mask{.hdr = {.dst_port = 0xffff}};
    const rte_flow_item pattern[] = {
        {.type = RTE_FLOW_ITEM_TYPE_ETH},
        {.type = RTE_FLOW_ITEM_TYPE_IPV6, .spec = &dscp, .mask = &dscp_mask},
        {.type = RTE_FLOW_ITEM_TYPE_UDP, .spec = &port, .mask = &mask},
        {.type = RTE_FLOW_ITEM_TYPE_END}};
    const rte_flow_action_queue queue{.index = queue_of(lane, traffic_class)};
    const rte_flow_action actions[] = {{.type = RTE_FLOW_ACTION_TYPE_QUEUE, .conf = &queue},
                                       {.type = RTE_FLOW_ACTION_TYPE_END}};
    rte_flow_error error{};
    if (rte_flow_create(id(), &attributes, pattern, actions, &error) != nullptr) return {};
    return check(-std::max(rte_errno, 1), "steer a lane's packets on",
                 error.message != nullptr ? error.message : "");
  }

  bool has_stamps_ = false;
  std::mutex mutex_;
  uint64_t missed_ = 0;
};

class DeviceQueues final : public EthdevQueues {
 public:
  DeviceQueues(DeviceAdapter& adapter, EventLoop& loop, int lane)
      : EthdevQueues(adapter, lane), adapter_(adapter) {
    for (const TrafficClass traffic_class : {kDataClass, kPriorityClass}) {
      const uint16_t queue = EthdevAdapter::queue_of(lane, traffic_class);
      interrupts_[traffic_class].emplace(loop, rte_eth_dev_rx_intr_ctl_q_get_fd(port(), queue),
                                         [this, queue](uint32_t) { acknowledge_interrupt(queue); });
    }
  }

  // A ConnectX cannot take a request back. It is left to fire, which costs one wake-up.
  void set_interrupt(bool is_on) override {
    if (!std::exchange(wants_interrupt_, is_on) && is_on) {
      rte_eth_dev_rx_intr_enable(port(), EthdevAdapter::queue_of(lane(), kDataClass));
      rte_eth_dev_rx_intr_enable(port(), EthdevAdapter::queue_of(lane(), kPriorityClass));
    }
  }

  // A driver that could not get its interrupt for the link makes system calls for this.
  bool has_carrier() const override {
    if (polled_at_ >= next_look_at_link_) {
      next_look_at_link_ = polled_at_ + kBetweenQuestions;
      rte_eth_link link{};
      has_carrier_ =
          rte_eth_link_get_nowait(port(), &link) == 0 && link.link_status == RTE_ETH_LINK_UP;
    }
    return has_carrier_;
  }

  uint64_t missed() const override { return missed_; }

 private:
  static constexpr Duration kBetweenQuestions = 2ms;

  // Each request fires once, and the driver reads its event when it is turned off.
  void acknowledge_interrupt(uint16_t queue) {
    rte_eth_dev_rx_intr_disable(port(), queue);
    if (wants_interrupt_) rte_eth_dev_rx_intr_enable(port(), queue);
  }

  bool is_long(TrafficClass traffic_class) const {
    return rte_eth_rx_descriptor_status(port(), EthdevAdapter::queue_of(lane(), traffic_class),
                                        kReceiveSlots * 5 / 8) != RTE_ETH_RX_DESC_AVAIL;
  }

  void note_poll(int frames) override {
    if (backlog_ == 0) empty_at_ = polled_at_;
    polled_at_ = clock_now();
    backlog_ = frames < kMostFramesAtOnce ? 0 : backlog_ + frames;
    // Counters come from the firmware, which is slow, so they are read only if the queue is long.
    if (backlog_ % (kReceiveSlots / 4) == kMostFramesAtOnce &&
        (is_long(kDataClass) || is_long(kPriorityClass))) {
      may_have_missed_ = true;
    }
    if (frames > 0 && polled_at_ >= next_count_ && std::exchange(may_have_missed_, false)) {
      missed_ += adapter_.take_missed();
      next_count_ = clock_now() + kBetweenQuestions;
    }
  }

  Instant time_of(uint64_t stamp) override {
    return adapter_.has_stamps() ? clock_.translate(stamp, empty_at_, polled_at_) : polled_at_;
  }

  DeviceAdapter& adapter_;
  std::array<std::optional<Watch>, kClasses> interrupts_;
  bool wants_interrupt_ = false;
  AdapterClock clock_;
  Instant polled_at_ = clock_now();
  Instant empty_at_;
  uint64_t backlog_ = 0;  // The frames that have been read since the queue was last empty.
  bool may_have_missed_ = false;
  Instant next_count_;
  uint64_t missed_ = 0;
  mutable Instant next_look_at_link_;
  mutable bool has_carrier_ = true;
};

std::unique_ptr<FrameQueues> DeviceAdapter::open_queues(EventLoop& loop, int lane) {
  return std::make_unique<DeviceQueues>(*this, loop, lane);
}

}  // namespace

Result<std::unique_ptr<Adapter>> open_device_adapter(const std::string& device,
                                                     AdapterOptions options) {
  auto adapter = std::make_unique<DeviceAdapter>();
  if (Status opened = adapter->open(device, options); !opened) return opened.error();
  if (rte_eth_dev_rx_intr_ctl_q_get_fd(adapter->id(), options.lanes * kClasses - 1) < 0) {
    return Error{ErrorCode::kUnavailable, "DPDK has no interrupt for each queue of " + device};
  }
  return std::unique_ptr<Adapter>(std::move(adapter));
}

}  // namespace weft::bypass
