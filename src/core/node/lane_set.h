#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "core/node/side_lane.h"
#include "core/steering/steering.h"

namespace weft {

// Whoever calls SideLane::obey(), most often on a thread of the lane's own. The core knows no
// threads.
class LaneDriver {
 public:
  virtual ~LaneDriver() = default;

  // The lane has commands to obey.
  virtual void wake() = 0;

  // Keeps that thread out of the lane, for the little that cannot be a command. Returns once it is
  // between two turns, and holds no pointer into an application's memory.
  virtual void lock() = 0;

  // The lane may now have something to send, and another deadline.
  virtual void unlock() = 0;
};

// All of a host's lanes, which share each of its links in turn. A driver that has cores to spare
// may borrow the side lanes, and then serves the link and the time for each by itself.
class LaneSet final : private LaneChannel {
 public:
  // `first` is the transport of lane 0.
  LaneSet(const Settings& settings, HostId self, uint64_t seed, Transport& first,
          std::deque<Steering>& steering, const Freshness& freshness, Observer& observer);

  // For good. The driver must pass the lane's news on, in order.
  SideLane& lend(int number, LaneDriver& driver, TrafficMeter& traffic);
  // A part of that: the driver only says when the lane obeys. Without one it does so at once.
  SideLane& defer_commands(int number, LaneDriver& driver);
  bool has_lent() const { return has_lent_; }
  void hear(int number, const LaneNews& news, Instant now);

  // All are for one side lane. Any that is dated has been found fresh.
  void receive_aside(Port port, std::span<const Arrival> arrivals, Instant now);

  // As in Host, for the lanes that have not been lent.
  bool transmit(Port port, Instant now, Instant start, Burst& burst);
  Instant paced_until() const;
  Instant deadline() const;
  void expire(Instant now);
  void follow_lease();  // Steering's.

  void set_census(const Census& census);

  // For the first lane, and those that share its driver and so its room.
  void set_driver_state(DriverState driver, Instant now);

  // The side lanes', whose ports a link may treat otherwise than the first's.
  std::vector<TroubledPath> troubled_paths(int plane);
  std::vector<TroubledPeer> troubled_peers(Instant now);  // Of all lanes, where switches hash.

  // Of all lanes, as last heard.
  TransportCounters counters() const;

 private:
  struct Side {
    std::unique_ptr<SideLane> lane;
    LaneDriver* driver = nullptr;
    bool is_lent = false;
    TransportCounters counters;
  };

  void post(int lane, LaneCommand command, Instant now) override;
  void catch_up() override;
  static void post(Side& side, SideLane::Task task);
  void visit(Side& side, const SideLane::Task& task);
  void take_answers(Side& side);
  bool transmit_in_turn(Port port, Instant now, Instant start, Burst& burst);
  void collect_news(Side& side, Instant now);

  Transport& first_;
  std::deque<Steering>& steering_;
  Observer& observer_;
  std::vector<Side> sides_;  // Lane 1 first.
  Instant lease_ = kNever;   // Steering's, as the lanes know it.
  bool is_held_ = false;     // It had run out at the last transmit().
  int turn_bytes_;

  struct Turn {
    size_t lane = 0;  // The one that has the link.
    int bytes = 0;
    int bytes_out_of_turn = 0;
  };
  std::array<Turn, kMostPorts> turns_;  // By port.
  bool has_lent_ = false;
  bool is_visiting_ = false;
};

}  // namespace weft
