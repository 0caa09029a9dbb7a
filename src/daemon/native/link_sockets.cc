#include "daemon/native/link_sockets.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "daemon/link_pacer.h"
#include "daemon/native/receive_batch.h"
#include "io/udp_socket.h"

namespace weft {

// Sets what the kernel may hold for the link. That is only reached if the link is slower than its
// rate.
void prepare_to_send(const Descriptor& socket, const ClusterPlan& plan) {
  const double queue = plan.settings.link_rate.bytes_in(LinkPacer(plan, kLateWake).longest_queue());
  const double bytes =
      plan.network.shaped ? std::min<double>(2 * queue, kLinkBufferBytes) : kLinkBufferBytes;
  set_socket_option(socket, SOL_SOCKET, SO_SNDBUF, static_cast<int>(bytes));
}

void prepare_to_receive(const Descriptor& socket, const ClusterPlan& plan) {
  if (!set_socket_option(socket, SOL_SOCKET, SO_RCVBUFFORCE, kLinkBufferBytes)) {
    set_socket_option(socket, SOL_SOCKET, SO_RCVBUF, kLinkBufferBytes);
    if (granted_link_buffer() < kLinkBufferBytes) {
      spdlog::warn("event=small_socket_buffer advice=\"as root: sysctl net.core.rmem_max={}\"",
                   kLinkBufferBytes);
    }
  }
  ReceiveBatch::prepare(socket, plan.network.offload);
}

}  // namespace weft
