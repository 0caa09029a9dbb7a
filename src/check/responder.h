#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>

#include "check/ip_prober.h"
#include "check/messages.pb.h"
#include "check/probe_socket.h"
#include "check/protocol.h"
#include "io/event_loop.h"

namespace weft::check {

// A daemon's part in `weft check`: it sends the probes that it is told to, and reports those that
// arrive. It needs no paths and no controller, so it can test cables that are not yet in use.
class Responder {
 public:
  // Null on a fabric of switch processes. On an IP network, the lanes put probes in `inbox`.
  static Result<std::unique_ptr<Responder>> open(EventLoop& loop, const Cluster& cluster,
                                                 NodeId self, std::shared_ptr<ProbeInbox> inbox);

  // For a message from kChecker.
  ControlMessage answer(const ControlMessage& message);

 private:
  struct Arrivals {
    uint32_t marked_priority = 0;
    std::vector<int64_t> data_delays;
    std::vector<int64_t> priority_delays;
  };

  Responder(EventLoop& loop, const Settings& settings, NodeId self,
            std::vector<ProbeSocket> sockets);

  void send_what_is_due();
  int send_packet(const pb::Probe& probe, bool is_priority);
  void receive(ProbeSocket& socket);
  void report(pb::Reply& reply) const;

  EventLoop& loop_;
  const Rate link_rate_;
  const NodeId self_;
  const Shape shape_;
  std::vector<ProbeSocket> sockets_;  // By port.
  std::optional<IpProber> ip_;        // In place of those.
  std::deque<Watch> watches_;
  Timer pace_;

  uint64_t ticket_ = fresh_seed();
  uint64_t round_ = fresh_seed();
  bool has_order_ = false;
  std::deque<pb::Probe> unsent_;
  uint32_t sent_of_first_ = 0;
  Rate rate_;
  Instant next_send_;
  std::map<uint32_t, Arrivals> arrivals_;  // By probe.
};

}  // namespace weft::check
