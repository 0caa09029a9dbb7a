#pragma once

#include <functional>
#include <vector>

#include "core/health/link_table.h"
#include "core/health/neighbour.h"
#include "core/topology/shape.h"

namespace weft {

// A switch's part in finding and spreading failures: it reports lost light and silent neighbours,
// and passes on notices. It never calls a link healthy; only a host's probes can show that.
class LinkWatch {
 public:
  LinkWatch(const Shape& shape, const Timing& timing, NodeId self, uint64_t incarnation,
            Observer& observer, Instant now);

  void receive(Port port, const Packet& packet, Instant now);
  void set_light(Link link, bool lit, Instant now);

  Instant deadline() const { return deadline_; }
  // `is_busy` says whether a port has yet to send the last notice that it was given.
  void expire(Instant now, const std::function<bool(Port)>& is_busy,
              const std::function<void(Port, Packet)>& send);

  const LinkTable& table() const { return table_; }

 private:
  struct Cable {
    NodeId other;
    Neighbour neighbour;
    Instant heard_at;
    bool silent = false;
    bool dark_outwards = false;
    bool dark_inwards = false;
  };

  void insist(const Cable& cable, Instant now);
  void grow_patient(Instant now);
  bool has_caught_up() const;
  void wake_soon(Instant now) { deadline_ = std::min(deadline_, now + timing_.notice_gather); }

  const Shape& shape_;
  const Timing& timing_;
  NodeId self_;
  LinkTable table_;
  std::vector<Cable> cables_;
  bool informed_ = false;
  int patience_ = 1;  // In multiples of Timing::silence.
  Instant mistaken_at_;
  Instant keepalive_at_;
  Instant deadline_;
};

}  // namespace weft
