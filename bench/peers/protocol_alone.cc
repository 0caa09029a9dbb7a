// What the protocol alone could carry: two hosts' lanes, on the daemon's own threads and loops, run
// an all-reduce and do no work on its bytes. Nothing is summed, copied or hashed but headers and
// control packets, so its figure is no transfer rate. It bounds one, if an adapter did that work.
// Usage: protocol_alone BYTES LANES PAYLOAD, on a core for each lane of each host.
#include <fmt/core.h>
#include <sched.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <deque>
#include <string>
#include <thread>
#include <vector>

#include "core/collective/collective.h"
#include "core/topology/planner.h"
#include "core/wire/codec.h"
#include "daemon/arrival_batch.h"
#include "daemon/bypass/adapter.h"
#include "daemon/lane_thread.h"
#include "lab/sim/memory_disk.h"

namespace weft {
namespace {

constexpr int kHosts = 2;
constexpr int kSteps = 21;

// Gives the calling thread the core of this rank among those that the process may use.
void take_core(const cpu_set_t& allowed, int rank) {
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (!CPU_ISSET(core, &allowed) || rank-- != 0) continue;
    cpu_set_t one{};
    CPU_SET(core, &one);
    WEFT_CHECK(sched_setaffinity(0, sizeof(one), &one) == 0);
  }
}

// Frames from one thread to one other. Each has a buffer of full size, as an adapter's has.
class Wire {
 public:
  struct alignas(64) Frame {
    Instant sent_at;
    uint16_t length;  // Of the payload, which a data packet leaves behind.
    uint16_t size;    // Of `bytes`.
    uint8_t traffic_class;
    std::array<std::byte, 9100> bytes;
  };

  // Null if the reader is that far behind.
  Frame* add() {
    if (added_ - known_read_ == frames_.size()) known_read_ = read_;
    return added_ - known_read_ < frames_.size() ? &frames_[added_++ % frames_.size()] : nullptr;
  }
  void hand_over() {
    if (written_ != added_) written_.store(added_, std::memory_order_release);
  }

  // Calls `take(frame)` for a batch, and then `done()`, until when the frames last.
  template <typename Take, typename Done>
  void read(Take take, Done done) {
    const size_t first = read_;
    const size_t end = std::min<size_t>(written_, first + bypass::kMostFramesAtOnce);
    if (first == end) return;
    for (size_t each = first; each < end; ++each) __builtin_prefetch(&at(each));
    for (size_t each = first; each < end; ++each) take(at(each));
    done();
    read_.store(end, std::memory_order_release);
  }

 private:
  const Frame& at(size_t number) const { return frames_[number % frames_.size()]; }

  std::vector<Frame> frames_ = std::vector<Frame>(bypass::kReceiveSlots);
  alignas(128) size_t added_ = 0;
  size_t known_read_ = 0;
  alignas(128) std::atomic<size_t> written_ = 0;
  alignas(128) std::atomic<size_t> read_ = 0;
};

// One lane's, by source and destination. Probes go back to their own host.
using Wires = std::array<std::array<Wire, kHosts>, kHosts>;

// Asks for the bursts that BypassNic does, and never sleeps.
class HeaderNic final : public Nic {
 public:
  HeaderNic(EventLoop& loop, HostId self, Wires& wires, std::function<void()> on_first_turn)
      : loop_(loop), self_(self), wires_(wires), on_first_turn_(std::move(on_first_turn)) {}

  void receive(const Receiver& receiver) override {
    if (on_first_turn_) std::exchange(on_first_turn_, {})();
    for (const HostId source : {self_, HostId(1 - self_), HostId(1 - self_), HostId(1 - self_)}) {
      wires_[source][self_].read([&](const Wire::Frame& frame) { decode(source, frame); },
                                 [&] {
                                   loop_.refresh_now();
                                   arrivals_.hand_to(receiver);
                                 });
    }
  }

  Instant next_start(Instant ready_at) const override { return std::max(ready_at, loop_.now()); }

  void send(const Burst& burst, Instant) override {
    if (!burst.first().destination.is_host()) return;
    Wire& wire = wires_[self_][burst.first().destination.index()];
    const Instant now = clock_now();
    burst.for_each_packet([&](Packet packet) {
      Wire::Frame* frame = wire.add();
      if (frame == nullptr) return;
      if (packet.is_for_a_receiver()) packet.sent_at = Timestamp::of(now);
      frame->sent_at = now;
      frame->length = packet.length;
      frame->traffic_class = packet.traffic_class_on_wire();
      if (packet.carries_application_bytes()) packet.length = 0;
      std::byte* body = &frame->bytes[sizeof(OwnHeaderBytes)];
      std::ranges::copy(codec_.encode_own_header(packet, body), frame->bytes.begin());
      frame->size = sizeof(OwnHeaderBytes) + packet.length;
    });
    wire.hand_over();
  }

  Instant flush() override { return loop_.now(); }
  int fixed_run_length() const override { return 1; }
  int least_burst_length() const override { return kLongestBurst; }
  int receive_capacity() const override { return bypass::kReceiveSlots / 4; }
  Discards discards() const override { return {}; }

 private:
  void decode(HostId source, const Wire::Frame& frame) {
    Packet packet{.traffic_class = frame.traffic_class};
    const auto bytes = std::span(frame.bytes).first(frame.size);
    WEFT_CHECK(codec_.decode_datagram(NodeId::host(source), bytes, packet) == Decoded::kAccepted);
    packet.length = frame.length;
    arrivals_.add({frame.sent_at, std::move(packet)});
  }

  EventLoop& loop_;
  HostId self_;
  Wires& wires_;
  std::function<void()> on_first_turn_;
  Codec codec_{KeyRing::of({}), NodeId::host(self_), fresh_seed()};
  ArrivalBatch arrivals_;
};

// Keeps an operation's progress, and none of its bytes.
class NoBytes final : public Storage, public Participants {
 public:
  explicit NoBytes(const Schedule& schedule)
      : streams_(std::max(schedule.incoming.size(), schedule.outgoing.size())) {}

  Payload read(const Range&, uint64_t, int) override { return {}; }
  Payload combine(const Range&, const Terms&, uint64_t, int) override { return {}; }
  void write(const Range&, uint64_t, int, const Payload&) override {}
  void save(int stream, uint64_t offset) override { streams_[stream].saved = offset; }
  uint64_t saved(int stream) const override { return streams_[stream].saved; }

  Incarnation own_incarnation() const override { return 1; }
  bool recognize(HostId, Incarnation) override { return true; }
  bool is_known_to(HostId) const override { return true; }
  void record_known_to(HostId) override {}
  Delivery delivery(int stream) const override { return streams_[stream].delivery; }
  void record_delivery(int stream, Delivery now) override { streams_[stream].delivery = now; }

 private:
  struct alignas(64) Progress {
    uint64_t saved = 0;
    Delivery delivery{};
  };
  std::vector<Progress> streams_;
};

class Trial : private Observer {
 public:
  Trial(uint64_t bytes, int lanes, int payload)
      : settings_{.shape = {.leaves = kHosts, .spines = 8, .hosts_per_leaf = 1},
                  // Far above what the cores can do, so that windows are shared and never the
                  // limit.
                  .link_rate = Rate::from_bits_per_second(3200e9),
                  .payload_bytes = payload,
                  .buffer_bytes = 64 << 20,
                  .lanes = lanes,
                  .hop_delay = 10us,
                  .stall_allowance = 100ms},
        call_{.kind = CollectiveKind::kAllReduce, .count = bytes / sizeof(float)},
        wires_(lanes) {
    sched_getaffinity(0, sizeof(allowed_), &allowed_);
    WEFT_CHECK(CPU_COUNT(&allowed_) >= kHosts * lanes);
  }

  // Planning is part of each.
  Duration median_step() {
    std::jthread other([this] { run_host(1); });
    std::vector<Duration> steps = run_host(0);
    std::ranges::sort(steps);
    return steps[steps.size() / 2];
  }

 private:
  Nics open_nics(EventLoop& loop, HostId self, int lane) {
    Nics nics;
    nics.push_back(std::make_unique<HeaderNic>(loop, self, wires_[lane], [=, this] {
      take_core(allowed_, self * settings_.lanes + lane);
    }));
    return nics;
  }

  std::vector<Duration> run_host(HostId self) {
    EventLoop loop;
    MemoryDisk disk;
    Host host(settings_, self, fresh_seed(), *this, disk, loop.now());
    host.install({plan_paths(settings_.shape, self)}, loop.now());
    const Nics nics = open_nics(loop, self, 0);
    LinkDriver link(loop, nics, host);
    std::deque<NoBytes> records;
    std::vector<std::unique_ptr<LaneThread>> lanes;
    for (int lane = 1; lane < settings_.lanes; ++lane) {
      auto thread = LaneThread::start(loop, host, lane, {}, [&](EventLoop& own, int number) {
        return open_nics(own, self, number);
      });
      lanes.push_back(std::move(*thread));
    }
    const auto turn = [&] {
      loop.run_once(loop.now());
      link.poll(loop.now());
    };

    const Roster roster = *Roster::make(std::vector<HostId>{0, 1}, settings_.shape);
    std::vector<Duration> steps;
    for (int step = 0; step < kSteps; ++step) {
      const Instant began = loop.refresh_now();
      Schedule schedule = *plan(call_, roster, self, settings_);
      NoBytes& record = records.emplace_back(schedule);
      host.submit({.id = {1, static_cast<Sequence>(step)},
                   .description = "an all-reduce of no bytes",
                   .hosts = {0, 1},
                   .schedule = std::move(schedule),
                   .storage = &record,
                   .participants = &record},
                  loop.refresh_now());
      std::optional<Completion> completion;
      while (!(completion = host.take_completion())) turn();
      WEFT_CHECK(completion->status.ok());
      for (++steps_ended_; steps_ended_ < kHosts * (step + 1);) turn();
      steps.push_back(loop.refresh_now() - began);
    }
    return steps;
  }

  const Settings settings_;
  const Collective call_;
  std::vector<Wires> wires_;
  cpu_set_t allowed_{};
  std::atomic<int> steps_ended_ = 0;  // By both hosts.
};

}  // namespace
}  // namespace weft

int main(int argc, char** argv) {
  if (argc != 4) return 2;
  const uint64_t bytes = std::stoull(argv[1]);
  const double seconds =
      weft::to_seconds(weft::Trial(bytes, std::stoi(argv[2]), std::stoi(argv[3])).median_step());
  fmt::print("{:.2f} ms: the protocol alone would allow {:.0f} Gb/s each way\n", 1e3 * seconds,
             8e-9 * static_cast<double>(bytes) / seconds);
}
