#include <algorithm>
#include <limits>

#include "core/base/ring.h"
#include "lab/network/switch.h"
#include "lab/testbed/nodes/idle_time.h"
#include "lab/testbed/nodes/node_process.h"
#include "lab/testbed/nodes/planning.h"
#include "lab/testbed/nodes/testbed_node.h"
#include "lab/testbed/nodes/turn_takers.h"
#include "lab/testbed/nodes/watermark.h"

namespace weft {
namespace {

// Data may come to its last hop having waited `max_lag` already, and a tick since.
constexpr double kLastHopLag = 4.0 / 3;

constexpr int kMostThreads = 4;

// Replays, in the links' own time, all that has happened since it last woke. So the switch sees the
// queues that it would have had if it never slept.
class SwitchProcess {
 public:
  SwitchProcess(TestbedNode& node, const Settings& settings, NodeId self, Duration max_lag)
      : node_(node),
        ports_(node.ports()),
        shape_(settings.shape),
        self_(self),
        switch_(settings, self, node.loop().refresh_now()),
        to_switches_{Watermark(ports_.count(), settings.packet_time(), max_lag)},
        to_hosts_{Watermark(ports_.count(), settings.packet_time(), scaled(max_lag, kLastHopLag))},
        egresses_(ports_.count()),
        usual_tick_(node.wake_limiter().tick()),
        has_watermarks_(max_lag > 0s),
        has_long_ticks_(usual_tick_ > 0s && !has_watermarks_) {}

  void run() {
    const auto wait = [this](bool may_block) {
      return node_.wait_for_events(may_block ? deadline() : Instant());
    };
    TurnTakers takers(node_.wake_limiter(), {wait, [&] {
                                               turn();
                                               follow_load(takers.is_busy());
                                             }});
    ports_.share_under(takers.mutex());
    takers.run(has_long_ticks_ ? std::min(usable_cores(), kMostThreads) : 1);
  }

 private:
  // A leaf keeps its two directions apart. If data on its way up waited for the spines, which wait
  // for the leaves, each would wait for the other.
  struct Direction {
    Watermark watermark;
    Instant reported = kNever;  // Both as of this wake.
    Instant mark = kNever;
    Instant next_release = kNever;  // Of the data that is held.
  };

  struct Egress {
    Instant last_queued;
    IdleTime idle;
    Ring<Instant> urgent_offers;  // When each packet in the priority queue truly came.
  };

  Direction& direction_of(const Packet& packet) {
    return packet.segments.next().is_switch() ? to_switches_ : to_hosts_;
  }

  void turn() {
    if (node_.update_faults()) restore_light();
    // Other turns may begin, and end, while this one is in receive() or flush().
    for (int reads = 0; reads < ports_.reads_per_wake() && ports_.receive(arrivals_); ++reads) {
    }
    forward();
    const Instant now = node_.loop().refresh_now();
    while (const auto change = ports_.links().take_light_change(now)) {
      switch_.set_light(change->link, change->lit);
    }
    while (const auto message = node_.take_control()) switch_.receive_control(*message, now);
    while (const auto message = switch_.take_control()) node_.send_control(*message);
    for (Port port = 0; port < ports_.count(); ++port) advance(port, now);
    switch_.woken_ports().clear();
    next_flush_ = ports_.flush();
    node_.publish(std::numeric_limits<int>::max(), {});
    node_.flush_control();
  }

  // A watermark makes packets late on purpose, and counts on the usual tick. A busy switch fills
  // its datagrams even so.
  void follow_load(bool is_busy) {
    const bool may_rest = !has_watermarks_ && !is_busy;
    node_.wake_limiter().set_tick(may_rest ? node_.core_waits().suitable_tick(usual_tick_)
                                           : usual_tick_);
  }

  void forward() {
    for (const PortArrival& arrival : std::span(arrivals_).subspan(held_count_)) {
      if (arrival.packet.is_urgent()) continue;
      direction_of(arrival.packet).watermark.note_data(arrival.port, arrival.time);
    }
    order_.clear();
    for (PortArrival& arrival : arrivals_) order_.emplace_back(arrival.time, &arrival);
    std::ranges::sort(order_);

    const Instant now = node_.loop().now();
    for (Direction* direction : {&to_switches_, &to_hosts_}) {
      direction->reported = direction->watermark.reported(now);
      direction->mark = direction->watermark.at(now);
      direction->next_release = kNever;
    }
    const Instant replay_until = std::min({to_switches_.mark, to_hosts_.mark, now});
    for (const auto& [time, arrival] : order_) {
      admit_background(std::min(time, replay_until));
      Direction& direction = direction_of(arrival->packet);
      if (time > direction.mark && !arrival->packet.is_urgent()) {
        direction.next_release = std::min(direction.next_release, direction.watermark.passes(time));
        held_.push_back(std::move(*arrival));
      } else {
        admit(*arrival);
      }
    }
    admit_background(replay_until);
    arrivals_.clear();
    std::swap(arrivals_, held_);
    held_count_ = arrivals_.size();
  }

  void admit(PortArrival& arrival) {
    const Port egress = switch_.egress_of(arrival.packet);
    if (egress == kNoPort) return switch_.receive(std::move(arrival.packet), node_.loop().now());
    ports_.offer(egress, arrival.packet, arrival.time);
    const bool is_urgent = arrival.packet.is_urgent();
    const Instant latest = is_urgent ? direction_of(arrival.packet).reported : kNever;
    const Instant time = reach(egress, std::min(arrival.time, latest));
    if (!is_urgent && send_in_idle_time(egress, arrival)) return;
    const uint64_t drops = switch_.counters(egress).packets_dropped;
    switch_.receive(std::move(arrival.packet), time);
    if (is_urgent && switch_.counters(egress).packets_dropped == drops) {
      egresses_[egress].urgent_offers.push(arrival.time);
    }
  }

  // Not for the priority class, whose trains measure the link's rate.
  bool send_in_idle_time(Port port, PortArrival& arrival) {
    IdleTime& idle = egresses_[port].idle;
    const std::optional<Instant> start = idle.first_from(std::max(arrival.time, ports_.horizon()));
    if (!start) return false;
    const std::optional<Instant> end =
        idle.take(*start, ports_.links().port(port).time_for(arrival.packet, *start));
    if (!end) return false;
    switch_.pass(port, arrival.packet);
    ports_.send_between(port, arrival.packet, *start, *end);
    return true;
  }

  // Runs a port up to the time at which a packet that came at `time` can join its queue. That is
  // later if a neighbour that woke late has brought it from before those already queued.
  Instant reach(Port port, Instant time) {
    Instant& last_queued = egresses_[port].last_queued;
    last_queued = std::max(last_queued, time);
    advance(port, last_queued);
    return last_queued;
  }

  // Nobody waits for background traffic, so the process does not wake for it.
  void admit_background(Instant until) {
    BackgroundTraffic& background = ports_.links().background();
    for (Instant time; (time = background.next_arrival()) <= until;) {
      const Port egress = background.take();
      ports_.offer(egress, background.packet(), time);
      switch_.enqueue(egress, Packet(background.packet()), reach(egress, time));
    }
  }

  void advance(Port port, Instant until) {
    for (Instant start; (start = next_start(port)) <= until;) {
      const Packet packet = switch_.transmit(port, start);
      const Instant offered_at = packet.is_urgent() ? egresses_[port].urgent_offers.pop() : start;
      if (has_long_ticks_) {
        egresses_[port].idle.forget_before(ports_.horizon());
        egresses_[port].idle.add(ports_.links().port(port).free_at(), start);
      }
      ports_.send(port, packet, start, offered_at);
    }
  }

  Instant next_start(Port port) const {
    const Instant since = switch_.waiting_since(port);
    if (since == kNever) return kNever;
    return ports_.next_start(port, since);
  }

  Instant deadline() const {
    Instant earliest = std::min({next_flush_, ports_.links().next_light_change(),
                                 to_switches_.next_release, to_hosts_.next_release});
    for (Port port = 0; port < ports_.count(); ++port) {
      earliest = std::min(earliest, next_start(port));
    }
    return earliest;
  }

  // The faults of the last run are gone, and with them the sensor that would have said so.
  void restore_light() {
    for (Port port = 0; port < ports_.count(); ++port) {
      const Link link = shape_.link_from(self_, port);
      switch_.set_light(link, true);
      switch_.set_light(link.reversed(), true);
    }
  }

  TestbedNode& node_;
  Ports& ports_;
  Shape shape_;
  NodeId self_;
  Switch switch_;
  Direction to_switches_;
  Direction to_hosts_;
  std::vector<Egress> egresses_;  // By port.
  Duration usual_tick_;
  bool has_watermarks_;
  // Faster links wait for late packets instead of keeping idle time for them, and their ticks are
  // too short to pass from thread to thread.
  bool has_long_ticks_;
  Instant next_flush_;
  std::vector<PortArrival> arrivals_;  // First those beyond the last turn's watermark,
  size_t held_count_ = 0;              // which are so many.
  std::vector<PortArrival> held_;
  std::vector<std::pair<Instant, PortArrival*>> order_;
};

}  // namespace

Status run_switch(const Cluster& cluster, NodeId self) {
  const Result<std::unique_ptr<TestbedNode>> node = TestbedNode::open(cluster, self);
  if (!node) return node.error();
  SwitchProcess(**node, cluster.settings(), self, cluster.plan().network.max_lag).run();
  return {};
}

}  // namespace weft
