#pragma once

#include <array>
#include <span>
#include <vector>

#include "core/account/call_account.h"
#include "core/account/lane_meter.h"
#include "core/base/rate.h"

namespace weft {

// Measures one lane's part of one call, on that lane's thread. It sets no timer, and so changes
// nothing that the lane does: an interval is closed by the first event after its end.
class CallMeter {
 public:
  // All of a call's meters get the same arguments. `rate` is that of all ports together.
  void begin(Instant now, Activity at_first, Duration first_interval, int ports, Rate rate);

  // Between these two, what the lane counts is part of the call. A new plan attaches it again.
  void attach(const LaneMeter& lane, Instant now);
  void detach();

  // For each unfinished incoming stream of a plan, and again when it has finished.
  void forget_streams();
  void expect_stream(const char* phase);
  void note_stream_ended(const char* phase, HostId peer, Instant now);

  void note_sent(int port, int bytes, Instant now) {
    note_port(port, Activity::kHost, kNobody, now);
    unread_bytes_ += bytes;
  }

  // The port found nothing to send. `peer` may be kNobody.
  static constexpr HostId kNobody = 0xffff;
  void note_port(int port, Activity activity, HostId peer, Instant now) {
    if (now >= interval_ends_at_) close_intervals(now);
    if (ports_[port].activity != activity || ports_[port].peer != peer) {
      change(ports_[port], activity, peer, now);
    }
  }
  void note_all_ports(Activity activity, HostId peer, Instant now) {
    for (int port = 0; port < port_count_; ++port) note_port(port, activity, peer, now);
  }

  // Writes what the meters of a call have measured by `account.took`. No lane may be using them.
  friend void sum_up(std::span<CallMeter> meters, CallAccount& account);

 private:
  // As measured, by Activity. kHost is all the time for which a port had data, and kOtherJobs that
  // of all the lane's data.
  using Tally = std::array<Duration, kActivities>;

  struct PortState {
    Activity activity = Activity::kHost;
    HostId peer = kNobody;
    Instant since;
  };
  struct Phase {
    const char* name = nullptr;
    int streams_left = 0;
    HostId last_peer = 0;
    Instant ended;
  };
  struct Reading {
    Instant at;
    uint64_t data_bytes = 0;
    uint64_t all_bytes = 0;
    ProcessorTimes processor;
  };

  void change(PortState& port, Activity activity, HostId peer, Instant now);
  void close_intervals(Instant now);
  void double_intervals();
  void spread(Activity activity, Duration amount, Instant from, Instant to);
  void read_lane(Instant now);
  void finish(Instant end);
  Phase* find_phase(const char* name);

  static void sum_up_times(std::span<CallMeter> meters, CallAccount& account);
  static void sum_up_phases(std::span<CallMeter> meters, CallAccount& account);
  static float sum_up_groups(std::span<CallMeter> meters, CallAccount& account);

  Instant interval_ends_at_;
  uint64_t unread_bytes_ = 0;  // Sent for this call since the last reading.
  int port_count_ = 0;
  std::array<PortState, kMostPorts> ports_;

  Instant began_;
  Instant latest_;  // Of all the times that it has been told.
  Rate rate_;
  Duration interval_{};
  std::vector<Tally> intervals_;
  std::vector<Phase> phases_;
  std::vector<CallAccount::Wait> waits_;

  const LaneMeter* lane_ = nullptr;  // While it is attached.
  bool has_processor_ = false;
  Reading reading_;
  uint64_t own_bytes_ = 0;

  // While it is attached, less the lane's totals when that began.
  uint64_t repeated_packets_ = 0;
  PacketCounts sent_{};
  PacketCounts received_{};
  LaneMeter::Groups groups_before_{};
  std::vector<LaneMeter::Group> groups_;
};

}  // namespace weft
