#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <utility>
#include <vector>

#include "core/node/host.h"
#include "core/topology/planner.h"
#include "lab/sim/memory_disk.h"
#include "single_packets.h"

namespace weft {

// What a rank keeps of one operation across its daemon's restart. The bytes do not matter.
class BareRankMemory final : public Storage, public Participants {
 public:
  Payload read(const Range&, uint64_t, int) override { return Payload::borrow(kZeros); }
  void write(const Range&, uint64_t, int, const Payload&) override {}
  void save(int stream, uint64_t offset) override { saved_[stream] = offset; }
  uint64_t saved(int stream) const override {
    return saved_.contains(stream) ? saved_.at(stream) : 0;
  }

  Incarnation own_incarnation() const override { return 2; }
  bool recognize(HostId, Incarnation) override { return true; }
  bool is_known_to(HostId) const override { return true; }
  void record_known_to(HostId) override {}
  Delivery delivery(int stream) const override {
    return deliveries_.contains(stream) ? deliveries_.at(stream) : Delivery{};
  }
  void record_delivery(int stream, Delivery delivery) override { deliveries_[stream] = delivery; }
  bool record_acknowledged(int stream, uint64_t slots) override {
    return std::exchange(acknowledged_[stream], std::max(acknowledged_[stream], slots)) < slots;
  }

 private:
  static constexpr std::byte kZeros[1 << 14] = {};
  std::map<int, uint64_t> saved_;
  std::map<int, uint64_t> acknowledged_;
  std::map<int, Delivery> deliveries_;
};

// Stands for the lock of a lane that has a thread of its own.
class CountingLock final : public LaneDriver {
 public:
  void wake() override {}
  void lock() override {
    EXPECT_FALSE(std::exchange(is_held_, true)) << "a daemon would wait for itself for ever";
    ++times_taken_;
  }
  void unlock() override { is_held_ = false; }
  int times_taken() const { return times_taken_; }

 private:
  bool is_held_ = false;
  int times_taken_ = 0;
};

// Hosts with no switches between them, in simulated time. A packet takes one tick, and side lanes
// are driven as a daemon's threads drive them.
class BareHosts : private Observer {
 public:
  static constexpr Duration kTick = 1ms;

  struct Ending {
    Status status;
    Instant at;
  };

  BareHosts(Shape shape, int lanes)
      : settings_{.shape = shape,
                  .link_rate = Rate::from_bits_per_second(1e9),
                  .lanes = lanes,
                  .hop_delay = kTick / 2,
                  .stall_allowance = 100ms},
        machines_(shape.hosts()) {
    for (HostId id = 0; id < shape.hosts(); ++id) restart(id);
  }

  const Settings& settings() const { return settings_; }
  Instant now() const { return now_; }
  Host& host(HostId id) { return *machines_[id].host; }
  int locks_taken() const {
    int times = 0;
    for (const CountingLock& lock : locks_) times += lock.times_taken();
    return times;
  }

  // Its operations are gone until they are submitted again.
  void restart(HostId id) {
    Machine& machine = machines_[id];
    machine.host = std::make_unique<Host>(settings_, id, ++starts_, static_cast<Observer&>(*this),
                                          machine.disk, now_);
    machine.is_frozen = false;
    machine.lanes.clear();
    for (int lane = 1; lane < settings_.lanes; ++lane) {
      machine.lanes.push_back(&machine.host->lend_lane(lane, locks_.emplace_back()));
    }
    machine.host->install({plan_paths(settings_.shape, id)}, now_);
  }

  // Until it thaws or restarts.
  void freeze(HostId id) { machines_[id].is_frozen = true; }
  void thaw(HostId id) { machines_[id].is_frozen = false; }

  // Its side lanes go on with their slices, but leave their commands where they are.
  void deafen_lanes(HostId id, bool are_deaf = true) { machines_[id].are_lanes_deaf = are_deaf; }

  bool has_slice_of(HostId id, const OperationId& operation) const {
    return std::ranges::any_of(machines_[id].lanes,
                               [&](const SideLane* lane) { return lane->has_slice_of(operation); });
  }

  // Its first lane sends only this much in a tick. Other links have no limit.
  void limit_link(HostId id, int bytes) { machines_[id].bytes_per_tick = bytes; }

  // With memory of its own, and no streams yet.
  Request request(OperationId id, std::vector<HostId> hosts, Duration timeout) {
    BareRankMemory& memory = memories_.emplace_back();
    return {.id = id,
            .description = "a message",
            .hosts = std::move(hosts),
            .storage = &memory,
            .timeout = timeout,
            .participants = &memory};
  }

  // A message's streams: one of `slots` packets on each of the first `lanes` lanes.
  std::vector<Stream> streams(HostId peer, int lanes = 1, int slots = 1) const {
    Range range;
    range.length = static_cast<uint64_t>(slots) * settings_.slot_bytes();
    std::vector<Stream> all;
    for (int lane = 0; lane < lanes; ++lane) {
      all.push_back({.peer = peer,
                     .ordinal = static_cast<uint16_t>(lane),
                     .lane = static_cast<uint8_t>(lane)});
      all.back().append(range, settings_.slot_bytes());
    }
    return all;
  }

  // These return the request, for submitting again after a restart.
  Request send(HostId from, HostId to, OperationId id, Duration timeout, int lanes = 1,
               int slots = 1) {
    Request made = request(id, {from, to}, timeout);
    made.schedule.outgoing = streams(to, lanes, slots);
    host(from).submit(made, now_);
    return made;
  }
  Request receive(HostId from, HostId to, OperationId id, Duration timeout, int lanes = 1,
                  int slots = 1) {
    Request made = request(id, {from, to}, timeout);
    made.schedule.incoming = streams(from, lanes, slots);
    host(to).submit(made, now_);
    return made;
  }

  void run_for(Duration duration) {
    for (const Instant end = now_ + duration; now_ < end; now_ += kTick) {
      for (const Packet& packet : std::exchange(in_flight_, {})) deliver(packet);
      for (HostId id = 0; id < std::ssize(machines_); ++id) serve(id);
    }
  }

  // Null while the operation goes on.
  const Ending* ending(HostId id, const OperationId& operation) const {
    const auto found = endings_.find({id, operation});
    return found == endings_.end() ? nullptr : &found->second;
  }
  bool has_succeeded(HostId id, const OperationId& operation) const {
    return ending(id, operation) != nullptr && ending(id, operation)->status.ok();
  }
  const std::string& first_error() const { return first_error_; }
  int packets_sent(PacketKind kind) { return packets_sent_[kind]; }

  std::function<bool(const Packet&)> loses;

 private:
  struct Machine {
    MemoryDisk disk;
    std::unique_ptr<Host> host;
    std::vector<SideLane*> lanes;
    bool is_frozen = false;
    bool are_lanes_deaf = false;
    std::optional<int> bytes_per_tick;
    int bytes_ahead = 0;  // Of that limit.
  };

  void deliver(const Packet& packet) {
    if (!packet.destination.is_host() || (loses && loses(packet))) return;
    Machine& machine = machines_[packet.destination.index()];
    if (machine.is_frozen) return;
    if (packet.lane == 0) {
      hand_in(*machine.host, packet, now_);
    } else {
      hand_in(*machine.lanes[packet.lane - 1], packet, now_);
    }
  }

  void put_on_wire(const Burst& burst) {
    packets_sent_[burst.first().kind] += burst.size();
    burst.for_each_packet([&](const Packet& packet) { in_flight_.push_back(packet); });
  }

  void transmit(Machine& machine) {
    machine.bytes_ahead = std::max(0, machine.bytes_ahead - machine.bytes_per_tick.value_or(0));
    while (!machine.bytes_per_tick || machine.bytes_ahead < *machine.bytes_per_tick) {
      // A limited link has a clock, as a driver's does. Else a pacer would pass one packet a tick.
      const Duration ahead = settings_.link_rate.time_for(machine.bytes_ahead);
      Burst burst;
      if (!machine.host->transmit(kFirstPlane, now_, now_ + ahead, burst)) return;
      if (machine.bytes_per_tick) machine.bytes_ahead += burst.link_bytes();
      put_on_wire(burst);
    }
  }

  void serve(HostId id) {
    if (machines_[id].is_frozen) return;
    Host& served = host(id);
    for (SideLane* lane : machines_[id].lanes) {
      if (!machines_[id].are_lanes_deaf) lane->obey(now_);
      if (lane->deadline() <= now_) lane->expire(now_);
      for (Burst burst; lane->transmit(kFirstPlane, now_, now_, burst);) put_on_wire(burst);
      if (lane->has_news()) served.hear_from_lane(lane->number(), lane->take_news(), now_);
    }
    if (served.deadline() <= now_) served.expire(now_);
    transmit(machines_[id]);
    while (const auto completion = served.take_completion()) {
      endings_.insert_or_assign({id, completion->id}, Ending{completion->status, now_});
      if (!completion->status && first_error_.empty()) {
        first_error_ = completion->status.error().message;
      }
    }
  }

  const Settings settings_;
  Instant now_;
  uint64_t starts_ = 0;
  std::deque<CountingLock> locks_;
  std::deque<BareRankMemory> memories_;
  std::deque<Machine> machines_;
  std::vector<Packet> in_flight_;
  std::map<PacketKind, int> packets_sent_;
  std::map<std::pair<HostId, OperationId>, Ending> endings_;
  std::string first_error_;
};

}  // namespace weft
