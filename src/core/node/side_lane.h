#pragma once

#include <array>
#include <deque>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "core/base/mailbox.h"
#include "core/control/traffic.h"
#include "core/node/freshness.h"
#include "core/settings/driver_state.h"
#include "core/steering/planes.h"
#include "core/steering/steering.h"
#include "core/transport/lane_commands.h"
#include "core/wire/arrival.h"
#include "core/wire/burst.h"

namespace weft {

class Transport;

// What a side lane has to tell its host.
struct LaneNews {
  struct DatedPacket {
    Port port;
    Packet packet;
  };
  struct PathTrouble {
    void (LaneSteering::*report)(HostId, PathId, Instant);
    int plane;
    HostId peer;
    PathId path;
  };
  struct StreamEvent {
    void (Observer::*tell)(const OperationId&, int, uint64_t);
    OperationId operation;
    int stream;
    uint64_t offset;
  };

  std::vector<DatedPacket> dated_packets;  // For the host to judge, and hand back if fresh.
  std::vector<PathTrouble> troubles;
  std::vector<StreamEvent> stream_events;
  std::vector<Advance> advances;
  std::vector<Completion> completions;
  using Traffic = std::array<std::array<int, 2>, kMostPorts>;
  Traffic traffic{};           // Packets, by port and HostCableMeter::Direction.
  TransportCounters counters;  // Since the lane began.
  bool has_answered = false;   // Some command: the host should look at its answers.

  bool was_busy() const { return traffic != Traffic{} || !stream_events.empty(); }
};

// One of a host's lanes other than the first: a transport with its own streams and path
// weights. It is passive, and has the same calls for the link and for time as Host. Those touch
// nothing of the host's but the SharedWindows, so a driver may make them on a thread of the lane's
// own.
class SideLane final : private Observer {
 public:
  // Only the host's calls read `steering`. Of `freshness` it uses only stamp(), which changes
  // nothing.
  SideLane(const Settings& settings, HostId self, int number, uint64_t seed, const Transport& first,
           const std::deque<Steering>& steering, const Freshness& freshness);
  ~SideLane() override;

  int number() const { return number_; }

  void receive(Port port, std::span<const Arrival> arrivals, Instant now);
  bool transmit(Port port, Instant now, Instant start, Burst& burst);
  Instant paced_until() const;
  void set_driver_state(const DriverState& driver, Instant now);
  Instant deadline() const;
  void expire(Instant now);
  LaneMeter& lane_meter();

  // Carries out the host's commands. The driver must hold no pointer into an application's memory,
  // since an answer may tell the host that the lane has let go of it.
  void obey(Instant now);

  bool has_slice_of(const OperationId& id) const;

  // Whether any of the news should reach the host at once. The rest is for timeouts, counters and
  // meters.
  bool has_urgent_news();
  bool has_news();
  LaneNews take_news();

  // For the host, on its own thread. post() returns whether the lane's driver must be woken.
  using Task = std::function<void(SideLane& lane)>;
  bool post(Task task) { return tasks_.push(std::move(task)); }
  Mailbox<SliceAnswer>& answers() { return answers_; }

  // For the host's tasks.
  void answer(SliceAnswer answer);
  Transport& transport() { return *transport_; }
  void count_packets_in(TrafficMeter& traffic) { traffic_ = &traffic; }
  void set_own_cable_share(int plane, double share) { planes_[plane].cable_share = share; }
  void set_lease(Instant lease) { lease_ = lease; }  // Steering::lease().
  PathTable& paths(int plane) { return planes_[plane].table; }

  // Two threads read the clock for a lane, and its time must still never go back.
  Instant advance_to(Instant now) { return now_ = std::max(now_, now); }
  Instant now() const { return now_; }

 private:
  // Turns what the transport reports of one plane into news.
  struct Plane final : LaneSteering {
    Plane(SideLane& lane, const LinkTable& links, int number)
        : plane(number),
          news(lane.news_),
          table(lane.settings_, lane.link_timing_, lane.self_, links, lane.random_, number,
                lane.number_) {}

    PathTable& paths() override { return table; }

    // The first lane starts this one's slices when the host is ready, and explains their failures.
    bool has_caught_up() const override { return false; }
    std::string explain_cut(HostId, bool) const override { return {}; }
    bool is_held_to_be_deaf(HostId) const override { return false; }
    bool is_held_to_be_mute(HostId) const override { return false; }
    bool has_own_cable_failed_after(HostId) const override { return false; }

    void report_loss(HostId destination, PathId path, Instant) override {
      news.troubles.push_back({&LaneSteering::report_loss, plane, destination, path});
    }
    void report_stall(HostId destination, PathId path, Instant) override {
      news.troubles.push_back({&LaneSteering::report_stall, plane, destination, path});
    }
    void report_lost_ack(HostId from, PathId path, Instant) override {
      news.troubles.push_back({&LaneSteering::report_lost_ack, plane, from, path});
    }
    void report_unanswered(HostId destination, PathId path, Instant) override {
      news.troubles.push_back({&LaneSteering::report_unanswered, plane, destination, path});
    }
    void report_drop(HostId destination, PathId path, Instant) override {
      news.troubles.push_back({&LaneSteering::report_drop, plane, destination, path});
    }
    void report_overflow(HostId destination, PathId path, Instant) override {
      news.troubles.push_back({&LaneSteering::report_overflow, plane, destination, path});
    }
    void report_delay(HostId destination, PathId path, Instant) override {
      news.troubles.push_back({&LaneSteering::report_delay, plane, destination, path});
    }
    void count_traffic(HostCableMeter::Direction direction, Instant) override {
      ++news.traffic[plane][direction];
    }
    double own_cable_share() const override { return cable_share; }

    int plane;
    LaneNews& news;
    PathTable table;
    double cable_share = 1;
  };

  std::deque<Plane> make_planes(const std::deque<Steering>& steering);

  void stream_acknowledged(const OperationId& operation, int stream, uint64_t offset) override {
    news_.stream_events.push_back({&Observer::stream_acknowledged, operation, stream, offset});
  }
  void stream_started(const OperationId& operation, int stream, uint64_t offset) override {
    news_.stream_events.push_back({&Observer::stream_started, operation, stream, offset});
  }

  const Settings& settings_;
  const HostId self_;
  const int number_;
  const Freshness& freshness_;
  Timing link_timing_;
  Timing timing_;
  Random random_;
  LaneNews news_;
  Mailbox<Task> tasks_;
  Mailbox<SliceAnswer> answers_;
  std::deque<Plane> planes_;
  Planes steering_{settings_.shape, self_, planes_};
  std::unique_ptr<Transport> transport_;
  TrafficMeter* traffic_ = nullptr;  // Null while its packets pass through the host.
  Instant lease_ = kNever;
  Instant now_ = Instant::min();
};

}  // namespace weft
