// What the core's bookkeeping costs: two hosts joined in memory, with no tags, no kernel and no
// work on the bytes. Figures are for one data packet sent, received and acknowledged, or for one
// host's part in a small operation. See journal/bursts.md.
#include <benchmark/benchmark.h>

#include <array>
#include <vector>

#include "core/node/host.h"
#include "core/topology/planner.h"
#include "lab/sim/memory_disk.h"

namespace weft {
namespace {

constexpr size_t kPacketsInPoll = 64;

// The record of an operation that has one stream each way.
class NoBytes final : public Storage, public Participants {
 public:
  Payload read(const Range&, uint64_t at, int) override { return Payload::stand_in(at); }
  void write(const Range&, uint64_t, int, const Payload&) override {}
  void save(int, uint64_t offset) override { saved_ = offset; }
  uint64_t saved(int) const override { return saved_; }
  bool has_stand_ins() const override { return true; }

  Incarnation own_incarnation() const override { return 1; }
  bool recognize(HostId, Incarnation) override { return true; }
  bool is_known_to(HostId) const override { return true; }
  void record_known_to(HostId) override {}
  Delivery delivery(int) const override { return delivery_; }
  void record_delivery(int, Delivery delivery) override { delivery_ = delivery; }
  bool record_acknowledged(int, uint64_t) override { return true; }

 private:
  uint64_t saved_ = 0;
  Delivery delivery_{};
};

class TwoHosts : private Observer {
 public:
  TwoHosts(int burst_length, int run_length) : batch_(burst_length) {
    for (HostId id = 0; id < 2; ++id) {
      Side& side = sides_[id];
      side.host.emplace(settings_, id, id + 1, static_cast<Observer&>(*this), side.disk, now_);
      side.host->install({plan_paths(settings_.shape, id)}, now_);
      side.host->set_driver_state({.burst_length = burst_length, .run_length = run_length}, now_);
    }
    exchange(8);  // They catch up on the state of links.
  }

  // Each sends the other so many bytes.
  void exchange(uint64_t bytes) {
    for (HostId id = 0; id < 2; ++id) {
      NoBytes& record = sides_[id].record = {};
      Stream stream{.peer = static_cast<HostId>(1 - id)};
      Range range;
      range.length = bytes;
      stream.append(range, settings_.slot_bytes());
      sides_[id].host->submit({.id = {1, sequence_},
                               .description = "an exchange",
                               .hosts = {0, 1},
                               .schedule = {.outgoing = {stream}, .incoming = {stream}},
                               .storage = &record,
                               .participants = &record},
                              now_);
    }
    ++sequence_;
    for (int ended = 0; ended < 2;) {
      ended += poll(sides_[0]) + poll(sides_[1]);
      now_ += poll_time_;
      for (Side& side : sides_) std::swap(side.arrived, side.on_the_way);
    }
  }

  double data_packets() const { return static_cast<double>(data_packets_); }
  double packets() const { return static_cast<double>(packets_); }

 private:
  struct Side {
    MemoryDisk disk;
    std::optional<Host> host;
    NoBytes record;
    std::vector<Arrival> arrived;
    std::vector<Arrival> on_the_way;
  };

  // Returns whether its operation has ended.
  bool poll(Side& side) {
    Host& host = *side.host;
    for (std::span<const Arrival> rest = side.arrived; !rest.empty();) {
      const size_t size = std::min(rest.size(), batch_);
      host.receive(0, rest.first(size), now_);
      rest = rest.subspan(size);
    }
    side.arrived.clear();
    if (host.deadline() <= now_) host.expire(now_);
    for (size_t sent = 0; sent < kPacketsInPoll && host.transmit(0, now_, now_, burst_);) {
      sent += burst_.size();
      packets_ += burst_.size();
      if (burst_.first().kind == PacketKind::kData) data_packets_ += burst_.size();
      carry(sides_[burst_.first().destination.index()].on_the_way);
    }
    const std::optional<Completion> completion = host.take_completion();
    WEFT_CHECK(!completion || completion->status.ok());
    return completion.has_value();
  }

  void carry(std::vector<Arrival>& wire) {
    burst_.give_each_packet([&](Packet&& packet) {
      packet.sent_at = Timestamp::of(now_);  // Nothing waits on this wire.
      wire.push_back({now_ + poll_time_, std::move(packet)});
    });
  }

  const Settings settings_{.shape = {.leaves = 2, .spines = 32, .hosts_per_leaf = 1},
                           .link_rate = Rate::from_bits_per_second(400e9),
                           .hop_delay = 4us};
  const Duration poll_time_ = 4 * settings_.hop_delay;
  size_t batch_;
  Instant now_;
  std::array<Side, 2> sides_;
  Burst burst_;
  uint32_t sequence_ = 0;
  uint64_t packets_ = 0;
  uint64_t data_packets_ = 0;
};

void bulk(benchmark::State& state) {
  TwoHosts hosts(static_cast<int>(state.range(0)), static_cast<int>(state.range(1)));
  for (auto _ : state) hosts.exchange(256 << 20);
  using benchmark::Counter;
  state.counters["per_packet"] = Counter(hosts.data_packets(), Counter::kIsRate | Counter::kInvert);
}
BENCHMARK(bulk)->ArgNames({"burst", "run"})->Args({1, 1})->Args({64, 1})->Args({60, 15});

void small(benchmark::State& state) {
  TwoHosts hosts(60, 15);
  const double before = hosts.packets();
  for (auto _ : state) hosts.exchange(state.range(0));
  using benchmark::Counter;
  state.counters["per_host"] = Counter(2, Counter::kIsIterationInvariantRate | Counter::kInvert);
  state.counters["packets"] = Counter((hosts.packets() - before) / 2, Counter::kAvgIterations);
}
BENCHMARK(small)->ArgName("bytes")->Arg(8)->Arg(64 << 10);

}  // namespace
}  // namespace weft
