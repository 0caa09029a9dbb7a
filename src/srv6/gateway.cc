#include "srv6/gateway.h"

#include <arpa/inet.h>
#include <linux/neighbour.h>
#include <linux/rtnetlink.h>

#include <cstring>

#include "srv6/addresses.h"

namespace weft::srv6 {
namespace {

constexpr uint16_t kDiscardPort = 9;
constexpr Duration kFirstRetry = 1ms;
constexpr Duration kBetweenGatewayLooks = 1s;

struct NeighbourRequest {
  nlmsghdr header{.nlmsg_len = sizeof(NeighbourRequest),
                  .nlmsg_type = RTM_GETNEIGH,
                  .nlmsg_flags = NLM_F_REQUEST};
  ndmsg neighbour{};
  rtattr attribute{.rta_len = RTA_LENGTH(sizeof(in6_addr)), .rta_type = NDA_DST};
  in6_addr address{};
};

struct NeighbourAnswer {
  nlmsghdr header;
  ndmsg neighbour;
  std::array<rtattr, 128> attributes;
};

}  // namespace

Gateway::Sockets::Sockets(NodeId host, int interface)
    : leaf{.sin6_family = AF_INET6,
           .sin6_port = htons(kDiscardPort),
           .sin6_scope_id = static_cast<uint32_t>(interface)},
      netlink(socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_ROUTE)),
      prompter(socket(AF_INET6, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)) {
  inet_pton(AF_INET6, gateway_of(host).c_str(), &leaf.sin6_addr);
  prompt();
}

void Gateway::Sockets::prompt() const {
  sendto(prompter.get(), "", 0, 0, reinterpret_cast<const sockaddr*>(&leaf), sizeof(leaf));
}

Gateway::Gateway(EventLoop& loop, Sockets sockets)
    : loop_(loop),
      sockets_(std::move(sockets)),
      timer_(loop, [this] { look_up(); }),
      retry_(kFirstRetry) {
  look_up();
}

void Gateway::look_up() {
  if ((read_neighbour() & (NUD_REACHABLE | NUD_PERMANENT)) != 0) {
    retry_ = kFirstRetry;
    return timer_.set(loop_.now() + kBetweenGatewayLooks);
  }
  sockets_.prompt();
  timer_.set(loop_.now() + retry_);
  retry_ = std::min(4 * retry_, kBetweenGatewayLooks);
}

// Returns the state of the kernel's entry. The kernel has answered by the time that send() returns.
uint16_t Gateway::read_neighbour() {
  const NeighbourRequest request{
      .neighbour = {.ndm_family = AF_INET6,
                    .ndm_ifindex = static_cast<int>(sockets_.leaf.sin6_scope_id)},
      .address = sockets_.leaf.sin6_addr};
  send(sockets_.netlink.get(), &request, sizeof(request), 0);
  NeighbourAnswer answer{};
  ssize_t left = recv(sockets_.netlink.get(), &answer, sizeof(answer), 0);
  if (answer.header.nlmsg_type != RTM_NEWNEIGH) return NUD_NONE;
  left -= ssize_t{offsetof(NeighbourAnswer, attributes)};
  for (rtattr* each = answer.attributes.data(); RTA_OK(each, left); each = RTA_NEXT(each, left)) {
    if (each->rta_type != NDA_LLADDR || RTA_PAYLOAD(each) != sizeof(EthernetAddress)) continue;
    Word found;
    std::memcpy(found.bytes.data(), RTA_DATA(each), sizeof(EthernetAddress));
    address_.store(found, std::memory_order_relaxed);
  }
  return answer.neighbour.ndm_state;
}

}  // namespace weft::srv6
