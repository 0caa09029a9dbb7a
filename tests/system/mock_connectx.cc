// Preloaded into a daemon, this makes DPDK's null device "net_null_NAME" act as a ConnectX whose
// interface is NAME, by way of packet sockets. It holds its caller to that driver's rules:
// isolation comes before configuration and flows after the start, only a flow brings frames to a
// queue, an interrupt fires once for each request, stamps count the adapter's own ticks, and frames
// for a pulled cable are discarded.
#include <dlfcn.h>
#include <linux/filter.h>
#include <linux/if_packet.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <rte_ethdev.h>
#include <rte_flow.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <cstdlib>
#include <cstring>

#define REQUIRE(condition) ((condition) ? void() : (dprintf(2, "mock: %s\n", #condition), abort()))
#define REAL(function) reinterpret_cast<decltype(&function)>(real(#function))

namespace {

struct Queue {
  int socket;
  int interrupts;
};

struct Device {
  bool is_isolated;
  bool is_started;
  bool follows_link;
  int sender;
  Queue queues[16];
} devices[RTE_MAX_ETHPORTS];

int stamp_offset;

void* real(const char* name) {
  return dlsym(RTLD_NEXT, name);
}

ifreq interface_of(uint16_t port) {
  char name[RTE_ETH_NAME_MAX_LEN] = {};
  rte_eth_dev_get_name_by_port(port, name);
  ifreq request{};
  std::memcpy(request.ifr_name, name + std::strlen("net_null_"), IFNAMSIZ - 1);
  return request;
}

void bind_to_interface(int socket, uint16_t port, uint16_t protocol) {
  const sockaddr_ll address{
      .sll_family = AF_PACKET,
      .sll_protocol = htons(protocol),
      .sll_ifindex = static_cast<int>(if_nametoindex(interface_of(port).ifr_name))};
  REQUIRE(address.sll_ifindex > 0);
  REQUIRE(bind(socket, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0);
}

uint16_t receive(uint16_t port, uint16_t queue, rte_mbuf** frames, uint16_t count, uint16_t most,
                 void* pool) {
  for (; count < most; ++count) {
    rte_mbuf* frame = frames[count] = rte_pktmbuf_alloc(static_cast<rte_mempool*>(pool));
    REQUIRE(frame != nullptr);
    const ssize_t size = recv(devices[port].queues[queue].socket, rte_pktmbuf_mtod(frame, void*),
                              rte_pktmbuf_tailroom(frame), MSG_DONTWAIT);
    if (size <= 0) {
      rte_pktmbuf_free(frame);
      break;
    }
    frame->pkt_len = frame->data_len = size;
    timespec now{};
    REQUIRE(ioctl(devices[port].queues[queue].socket, SIOCGSTAMPNS, &now) == 0);
    *RTE_MBUF_DYNFIELD(frame, stamp_offset, uint64_t*) =
        now.tv_sec * 156'250'000 + now.tv_nsec * 10 / 64;
  }
  return count;
}

uint16_t transmit(uint16_t port, uint16_t queue, rte_mbuf** frames, uint16_t count,
                  void* /*unused*/) {
  for (uint16_t index = 0; index < count; ++index) {
    const auto* bytes = rte_pktmbuf_mtod(frames[index], const uint8_t*);
    const int dscp = (bytes[14] & 15) << 2 | bytes[15] >> 6;
    REQUIRE((dscp == 48) == (queue % 2 == 1));
    send(devices[port].sender, bytes, frames[index]->data_len, MSG_DONTWAIT);
  }
  return count;
}

}  // namespace

int rte_flow_isolate(uint16_t port, int is_on, rte_flow_error* /*error*/) {
  devices[port].is_isolated = is_on != 0;
  return 0;
}

int rte_eth_dev_configure(uint16_t port, uint16_t receiving, uint16_t sending,
                          const rte_eth_conf* configuration) {
  REQUIRE(devices[port].is_isolated && configuration->intr_conf.rxq == 1);
  rte_eth_conf for_null_device = *configuration;
  for_null_device.intr_conf.lsc = 0;
  devices[port].follows_link = configuration->intr_conf.lsc != 0;
  return REAL(rte_eth_dev_configure)(port, receiving, sending, &for_null_device);
}

int rte_eth_link_get_nowait(uint16_t port, rte_eth_link* link) {
  REQUIRE(devices[port].follows_link);  // Or each question would go to the adapter's firmware.
  ifreq request = interface_of(port);
  REQUIRE(ioctl(devices[port].sender, SIOCGIFFLAGS, &request) == 0);
  link->link_status = (request.ifr_flags & IFF_RUNNING) != 0 ? RTE_ETH_LINK_UP : RTE_ETH_LINK_DOWN;
  return 0;
}

int rte_eth_dev_info_get(uint16_t port, rte_eth_dev_info* info) {
  const int result = REAL(rte_eth_dev_info_get)(port, info);
  info->rx_offload_capa |= RTE_ETH_RX_OFFLOAD_TIMESTAMP;
  return result;
}

int rte_eth_macaddr_get(uint16_t port, rte_ether_addr* address) {
  sockaddr_ll own{};
  socklen_t size = sizeof(own);
  REQUIRE(getsockname(devices[port].sender, reinterpret_cast<sockaddr*>(&own), &size) == 0);
  std::memcpy(address, own.sll_addr, sizeof(*address));
  return 0;
}

int rte_eth_rx_queue_setup(uint16_t port, uint16_t index, uint16_t slots, unsigned node,
                           const rte_eth_rxconf* options, rte_mempool* pool) {
  const int result = REAL(rte_eth_rx_queue_setup)(port, index, slots, node, options, pool);
  const Queue queue =
      devices[port].queues[index] = {socket(AF_PACKET, SOCK_RAW, 0), epoll_create1(0)};
  const int bytes = slots * rte_pktmbuf_data_room_size(pool);
  setsockopt(queue.socket, SOL_SOCKET, SO_RCVBUFFORCE, &bytes, sizeof(bytes));
  timespec none{};
  ioctl(queue.socket, SIOCGSTAMPNS, &none);  // The first request turns stamps on.
  epoll_event nothing{};
  REQUIRE(epoll_ctl(queue.interrupts, EPOLL_CTL_ADD, queue.socket, &nothing) == 0);
  REQUIRE(rte_eth_add_rx_callback(port, index, receive, pool) != nullptr);
  return result;
}

int rte_eth_dev_start(uint16_t port) {
  Device& device = devices[port];
  rte_eth_dev_info info{};
  REQUIRE(rte_eth_dev_info_get(port, &info) == 0);
  REQUIRE(rte_mbuf_dyn_rx_timestamp_register(&stamp_offset, nullptr) == 0);
  device.sender = socket(AF_PACKET, SOCK_RAW, 0);
  bind_to_interface(device.sender, port, 0);
  for (uint16_t queue = 0; queue < info.nb_tx_queues; ++queue) {
    REQUIRE(rte_eth_add_tx_callback(port, queue, transmit, nullptr) != nullptr);
  }
  device.is_started = true;
  return REAL(rte_eth_dev_start)(port);
}

rte_flow* rte_flow_create(uint16_t port, const rte_flow_attr* attributes,
                          const rte_flow_item* pattern, const rte_flow_action* actions,
                          rte_flow_error* /*error*/) {
  REQUIRE(devices[port].is_started && attributes->ingress == 1 && attributes->group == 0);
  REQUIRE(pattern[1].type == RTE_FLOW_ITEM_TYPE_IPV6 && pattern[2].type == RTE_FLOW_ITEM_TYPE_UDP);
  REQUIRE(actions[0].type == RTE_FLOW_ACTION_TYPE_QUEUE);
  const uint16_t udp_port =
      ntohs(static_cast<const rte_flow_item_udp*>(pattern[2].spec)->hdr.dst_port);
  Queue& queue =
      devices[port].queues[static_cast<const rte_flow_action_queue*>(actions[0].conf)->index];
  const auto bits_of = [](const void* item) {
    return ntohl(static_cast<const rte_flow_item_ipv6*>(item)->hdr.vtc_flow);
  };
  // Sockets have no precedence, so the filter of the later flow leaves out what the first takes.
  const bool is_first = attributes->priority == 0;
  constexpr uint32_t kDscp = 63 << 22;
  constexpr uint32_t kUrgent = 48 << 22;
  REQUIRE(bits_of(pattern[1].mask) == (is_first ? kDscp : 0));
  REQUIRE(bits_of(pattern[1].spec) == (is_first ? kUrgent : 0));
  sock_filter steps[] = {BPF_STMT(BPF_LD | BPF_H | BPF_ABS, 56),
                         BPF_JUMP(BPF_JMP | BPF_JEQ, udp_port, 0, 4),
                         BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 14),
                         BPF_STMT(BPF_ALU | BPF_AND, kDscp),
                         BPF_JUMP(BPF_JMP | BPF_JEQ, kUrgent, !is_first, is_first),
                         BPF_STMT(BPF_RET, UINT16_MAX),
                         BPF_STMT(BPF_RET, 0)};
  const sock_fprog filter{7, steps};
  REQUIRE(setsockopt(queue.socket, SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof(filter)) == 0);
  bind_to_interface(queue.socket, port, RTE_ETHER_TYPE_IPV6);
  return reinterpret_cast<rte_flow*>(&queue);
}

int rte_eth_dev_rx_intr_ctl_q_get_fd(uint16_t port, uint16_t queue) {
  return devices[port].queues[queue].interrupts;
}

int rte_eth_dev_rx_intr_enable(uint16_t port, uint16_t index) {
  const Queue& queue = devices[port].queues[index];
  epoll_event once{.events = EPOLLIN | EPOLLONESHOT};
  return epoll_ctl(queue.interrupts, EPOLL_CTL_MOD, queue.socket, &once);
}

int rte_eth_dev_rx_intr_disable(uint16_t port, uint16_t queue) {
  epoll_event event{};
  return epoll_wait(devices[port].queues[queue].interrupts, &event, 1, 0) == 1 ? 0 : -EAGAIN;
}
