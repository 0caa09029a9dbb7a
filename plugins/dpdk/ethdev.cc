#include "plugins/dpdk/ethdev.h"

#include <fmt/core.h>
#include <rte_errno.h>

#include <algorithm>

namespace weft::bypass {

EthdevAdapter::~EthdevAdapter() {
  if (id_ == RTE_MAX_ETHPORTS) return;
  rte_eth_dev_stop(id_);
  rte_eth_dev_close(id_);
}

Status EthdevAdapter::check(int result, std::string_view action, std::string_view advice) const {
  if (result >= 0) return {};
  return Error{ErrorCode::kUnavailable,
               fmt::format("DPDK cannot {} {}: {}{}{}", action, name_, rte_strerror(-result),
                           advice.empty() ? "" : ". ", advice)};
}

Status EthdevAdapter::probe(const std::string& device) {
  constexpr std::string_view kAdvice =
      "A ConnectX needs DPDK's mlx5 driver, rdma-core, /dev/infiniband and huge pages";
  name_ = device.substr(0, device.find(','));
  Status status = check(rte_dev_probe(device.c_str()), "open", kAdvice);
  if (status) status = check(rte_eth_dev_get_port_by_name(name_.c_str(), &id_), "find the port of");
  if (!status) return status;
  const bool has_field = rte_mbuf_dyn_rx_timestamp_register(&stamp_offset_, nullptr) == 0;
  return check(has_field ? 0 : -rte_errno, "make room for the time stamps of");
}

std::string EthdevAdapter::name_of_next_pool() const {
  return fmt::format("port{}lane{}", id_, pools_.size());
}

Status EthdevAdapter::add_pool(rte_mempool* pool) {
  if (pool == nullptr) return check(-ENOMEM, "make buffers for", "Raise vm.nr_hugepages");
  pools_.emplace_back(pool, rte_mempool_free);
  return {};
}

Status EthdevAdapter::start(const rte_eth_conf& configuration) {
  const auto lanes = static_cast<uint16_t>(pools_.size());
  const auto node = static_cast<unsigned>(rte_eth_dev_socket_id(id_));
  Status status = check(
      rte_eth_dev_configure(id_, lanes * kClasses, lanes * kClasses, &configuration), "configure");
  for (uint16_t queue = 0; status && queue < lanes * kClasses; ++queue) {
    status = check(
        rte_eth_rx_queue_setup(id_, queue, kReceiveSlots, node, nullptr, pool(queue / kClasses)),
        "make a receive queue on");
  }
  for (uint16_t queue = 0; status && queue < lanes * kClasses; ++queue) {
    status = check(rte_eth_tx_queue_setup(id_, queue, kSendSlots, node, nullptr),
                   "make a send queue on");
  }
  if (!status) return status;
  return check(rte_eth_dev_start(id_), "start", "weftd needs CAP_NET_RAW and CAP_NET_ADMIN");
}

srv6::EthernetAddress EthdevAdapter::address() const {
  rte_ether_addr own{};
  rte_eth_macaddr_get(id_, &own);
  return std::to_array(own.addr_bytes);
}

uint16_t EthdevQueues::read(TrafficClass traffic_class) {
  const uint16_t count = rte_eth_rx_burst(port(), EthdevAdapter::queue_of(lane_, traffic_class),
                                          &received_[count_], kMostFramesAtOnce);
  count_ += count;
  return count;
}

// Data is read first, so that it does not overtake the message that opens its stream.
std::span<const ReceivedFrame> EthdevQueues::receive() {
  // Only a thread that DPDK knows has a cache of its pool, from which warm buffers come first.
  if (rte_lcore_id() == LCORE_ID_ANY) rte_thread_register();
  const uint16_t data = read(kDataClass);
  for (bool has_more = true; has_more && count_ + kMostFramesAtOnce <= kMostReceived;) {
    has_more = read(kPriorityClass) == kMostFramesAtOnce;
  }
  note_poll(std::min<int>(count_, kMostFramesAtOnce));
  for (uint16_t index = 0; index < count_; ++index) {
    rte_mbuf* frame = received_[index];
    by_class_[index] = {{rte_pktmbuf_mtod(frame, const std::byte*), frame->data_len},
                        time_of(adapter_.stamp_of(frame))};
  }
  const std::span all = std::span(by_class_).first(count_);
  std::ranges::merge(all.subspan(data), all.first(data), frames_.begin(), {},
                     &ReceivedFrame::arrived_at, &ReceivedFrame::arrived_at);
  return std::span(frames_).first(count_);
}

void EthdevQueues::release() {
  rte_pktmbuf_free_bulk(received_.data(), std::exchange(count_, 0));
}

std::byte* EthdevQueues::add(TrafficClass traffic_class, int size) {
  rte_mempool* pool = adapter_.pool(lane_);
  if (kFrameOffset + size > rte_pktmbuf_data_room_size(pool)) return nullptr;
  rte_mbuf* frame = rte_pktmbuf_alloc(pool);
  if (frame == nullptr) return nullptr;
  frame->data_off = kFrameOffset;
  frame->pkt_len = frame->data_len = static_cast<uint16_t>(size);
  unsent_[traffic_class].push_back(frame);
  return rte_pktmbuf_mtod(frame, std::byte*);
}

bool EthdevQueues::send() {
  for (const TrafficClass traffic_class : {kPriorityClass, kDataClass}) {
    std::vector<rte_mbuf*>& frames = unsent_[traffic_class];
    for (uint16_t taken = 1; taken > 0 && !frames.empty();) {
      taken = rte_eth_tx_burst(port(), EthdevAdapter::queue_of(lane_, traffic_class), frames.data(),
                               std::min<size_t>(frames.size(), kMostFramesAtOnce));
      frames.erase(frames.begin(), frames.begin() + taken);
    }
  }
  return unsent_[kPriorityClass].empty() && unsent_[kDataClass].empty();
}

void EthdevQueues::drop_unsent(TrafficClass traffic_class) {
  rte_pktmbuf_free_bulk(unsent_[traffic_class].data(), unsent_[traffic_class].size());
  unsent_[traffic_class].clear();
}

}  // namespace weft::bypass
