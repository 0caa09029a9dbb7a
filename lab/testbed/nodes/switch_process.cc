#include <algorithm>
#include <limits>

#include "lab/network/switch.h"
#include "lab/testbed/nodes/node_process.h"
#include "lab/testbed/nodes/testbed_node.h"
#include "lab/testbed/nodes/watermark.h"

namespace weft {
namespace {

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
        watermark_(ports_.count(), settings.packet_time(), max_lag),
        last_queued_(ports_.count()) {}

  void run() {
    Instant next_flush;
    do {
      if (node_.update_faults()) restore_light();
      forward();
      const Instant now = node_.loop().refresh_now();
      while (const auto change = ports_.links().take_light_change(now)) {
        switch_.set_light(change->link, change->lit);
      }
      while (const auto message = node_.take_control()) switch_.receive_control(*message, now);
      while (const auto message = switch_.take_control()) node_.send_control(*message);
      for (Port port = 0; port < ports_.count(); ++port) advance(port, now);
      switch_.woken_ports().clear();
      next_flush = ports_.flush();
      node_.publish(std::numeric_limits<int>::max(), {});
    } while (node_.wait(std::min(deadline(), next_flush)));
  }

 private:
  void forward() {
    const size_t held = arrivals_.size();
    for (int reads = 0; reads < ports_.reads_per_wake() && ports_.receive(arrivals_); ++reads) {
    }
    for (const Arrival& arrival : std::span(arrivals_).subspan(held)) {
      if (can_wait(arrival.packet)) watermark_.note_data(arrival.port, arrival.time);
    }
    order_.clear();
    for (Arrival& arrival : arrivals_) order_.emplace_back(arrival.time, &arrival);
    std::ranges::sort(order_);

    reported_ = watermark_.reported(node_.loop().now());
    mark_ = watermark_.at(node_.loop().now());
    const Instant replay_until = std::min(mark_, node_.loop().now());
    for (const auto& [time, arrival] : order_) {
      admit_background(std::min(time, replay_until));
      if (time > mark_ && can_wait(arrival->packet)) {
        held_.push_back(std::move(*arrival));
      } else {
        admit(*arrival);
      }
    }
    admit_background(replay_until);
    arrivals_.clear();
    std::swap(arrivals_, held_);
  }

  // Data on its last hop need not: a burst there can overload nothing further.
  static bool can_wait(const Packet& packet) {
    return !packet.is_urgent() && packet.segments.next().is_switch();
  }

  void admit(Arrival& arrival) {
    const Port egress = switch_.egress_of(arrival.packet);
    Instant time = node_.loop().now();
    if (egress != kNoPort) {
      ports_.offer(egress, arrival.packet, arrival.time);
      time = arrival.packet.is_urgent() ? std::min(arrival.time, reported_) : arrival.time;
      // A neighbour that woke late may bring a packet from before those already queued.
      time = last_queued_[egress] = std::max(last_queued_[egress], time);
      advance(egress, time);
    }
    switch_.receive(std::move(arrival.packet), time);
  }

  // Nobody waits for background traffic, so the process does not wake for it.
  void admit_background(Instant until) {
    BackgroundTraffic& background = ports_.links().background();
    for (Instant time; (time = background.next_arrival()) <= until;) {
      const Port egress = background.take();
      ports_.offer(egress, background.packet(), time);
      time = last_queued_[egress] = std::max(last_queued_[egress], time);
      advance(egress, time);
      switch_.enqueue(egress, Packet(background.packet()), time);
    }
  }

  void advance(Port port, Instant until) {
    for (Instant start; (start = next_start(port)) <= until;) {
      ports_.send(port, switch_.transmit(port, start), start);
    }
  }

  Instant next_start(Port port) const {
    const Instant since = switch_.waiting_since(port);
    if (since == kNever) return kNever;
    return ports_.next_start(port, since);
  }

  Instant deadline() const {
    Instant earliest = ports_.links().next_light_change();
    if (!arrivals_.empty()) {
      earliest = std::min(earliest, watermark_.passes(arrivals_.front().time));
    }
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
  Watermark watermark_;
  Instant reported_ = kNever;  // Both as of this wake.
  Instant mark_ = kNever;
  std::vector<Instant> last_queued_;  // By egress port.
  std::vector<Arrival> arrivals_;     // Between wakes, those beyond the watermark.
  std::vector<Arrival> held_;
  std::vector<std::pair<Instant, Arrival*>> order_;
};

}  // namespace

Status run_switch(const Cluster& cluster, NodeId self) {
  const Result<std::unique_ptr<TestbedNode>> node = TestbedNode::open(cluster, self);
  if (!node) return node.error();
  SwitchProcess(**node, cluster.settings(), self, cluster.plan().network.max_lag).run();
  return {};
}

}  // namespace weft
