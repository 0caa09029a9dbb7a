// All the hosts of a fabric, as far as a controller can tell. control_plane.py runs it.
//
// Each has a daemon's socket and end of the control protocol, at its own loopback address. What
// they report is made up: a job over all hosts that keeps every link busy, and some failed cables.
// The last host is a whole Host, with its lanes and its disk, whose turns are timed.
//
// Each line of input is answered with one: "turn" with the longest turn since that was last asked,
// in seconds of processor time, and "plane" with "ok" once all hosts know that plane 1 is dead.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <deque>
#include <iostream>
#include <latch>
#include <thread>

#include "config/management_socket.h"
#include "config/node_directory.h"
#include "core/account/call_account.h"
#include "core/control/scoped_reports.h"
#include "core/topology/planner.h"
#include "daemon/host_daemon.h"
#include "daemon/sharing.h"

namespace weft {
namespace {

constexpr double kLoad = 0.5;  // Of every host's link.
constexpr double kStepSeconds = 2;
constexpr int kRanksOnHost = 8;
constexpr int kLateHost = 70;
constexpr char kJob[] = "llama-405b";
constexpr char kStep[] = "allreduce sum of 1500000000 bfloat16 (placement 18833734d145970c)";

template <typename Value>
Value or_exit(Result<Value> result) {
  if (result) return std::move(*result);
  fmt::print(stderr, "stand_in_hosts: {}\n", result.error().message);
  _exit(1);
}

// What all the hosts know alike.
struct Knowledge {
  Knowledge(const Cluster& of, int failed_cables, bool has_plan) : cluster(of) {
    if (has_plan) plan = write_plan(make_plan(cluster.topology(), shape), shape);
    std::vector<Link> cables = cluster.topology().cables();
    Random(1).shuffle(cables);
    for (const Link cable : cables) {
      if (!cable.touches_host() && failed_cables-- > 0) add_failure(cable, states);
    }
    states_without_plane = states;
    for (const Link cable : cables) {
      if (cable.touches_host() && shape.plane_of(cable) == 1) {
        add_failure(cable, states_without_plane);
      }
    }
  }

  void add_failure(Link cable, std::vector<LinkState>& to) const {
    const NodeId prober =
        cable.touches_host() ? cable.to : cluster.topology().hosts_on(cable.from)[0];
    for (const Link link : {cable, cable.reversed()}) {
      to.push_back(
          {.link = link, .version = 1, .condition = Condition::kBlackholed, .prober = prober});
    }
  }

  const Cluster& cluster;
  const Shape shape = cluster.settings().shape;
  const std::vector<NodeId> hosts = cluster.topology().hosts();
  const std::string keys = or_exit(cluster.read_keys()).fingerprint();
  std::string plan;
  std::vector<LinkState> states;
  std::vector<LinkState> states_without_plane;
  std::atomic<bool> is_plane_dead = false;
};

class StandIn final : private Reporter {
 public:
  StandIn(EventLoop& loop, const Knowledge& known, NodeId self)
      : known_(known),
        self_(self),
        client_(known.cluster.settings(), self.index(), fresh_seed(), "", clock_now()),
        timer_(loop,
               [this] {
                 client_.expire(clock_now());
                 flush();
               }),
        socket_(or_exit(ManagementSocket::open(loop, known.cluster, self,
                                               [this](const ControlMessage& message) {
                                                 client_.receive(message, *this, clock_now());
                                                 flush();
                                               }))) {
    client_.expect_plan(known.plan);
    flush();
  }

 private:
  void flush() {
    client_.take_paths();
    while (const auto message = client_.take_message()) {
      // Real hosts also pass plans to each other. Here the controller gets no such help.
      if (message->to.is_controller()) socket_->send(*message);
    }
    timer_.set(client_.deadline());
  }

  void report(pb::Telemetry& out, Instant now) override {
    const Settings& settings = known_.cluster.settings();
    const auto bytes = static_cast<uint64_t>(out.uptime_seconds() * bytes_per_second());
    for (const NodeId leaf : known_.cluster.topology().neighbours(self_)) {
      pb::Telemetry::Port& port = *out.add_ports();
      port.set_neighbour(leaf.bits());
      port.set_bytes_sent(bytes);
      port.set_bytes_received(bytes);
    }
    out.mutable_transport()->set_bytes_sent(bytes);
    out.mutable_transport()->set_data_packets(bytes / settings.payload_bytes);
    out.mutable_discards();
    out.set_keys(known_.keys);
    report_settings(settings, out);
    report_links(
        known_.is_plane_dead ? known_.states_without_plane : known_.states, self_.index(),
        [](Link) { return 1s; }, out);
    report_steps(out, now);
    if (out.scope().most_traffic_links() > 0) report_traffic(out);
  }

  void test_cables(const pb::CableTest& order, pb::CableTest& passed) override {
    if (std::exchange(test_id_, order.id()) == order.id()) passed = order;
  }

  void report_steps(pb::Telemetry& out, Instant now) const {
    const auto step = static_cast<uint64_t>(to_seconds(now - Instant()) / kStepSeconds);
    const auto describe = [](auto& operation, uint64_t sequence) {
      operation.set_sequence(sequence);
      operation.set_description(kStep);
      operation.set_job(kJob);
    };
    pb::Telemetry::Unfinished& open = *out.add_unfinished();
    describe(open, step);
    for (int back = 1; back <= 8; ++back) {
      pb::Telemetry::Finished& finished = *out.add_finished();
      describe(finished, step - back);
      finished.set_seconds(0.066F);
      finished.set_ideal_seconds(0.06F);
      finished.set_age_seconds(static_cast<float>(back * kStepSeconds));
      pb::Telemetry::Awaited& peer = *open.add_waiting_for();
      peer.set_host(known_.hosts[mix(self_.bits(), back) % known_.hosts.size()].index());
      for (int rank = 0; rank < kRanksOnHost; ++rank) {
        peer.add_ranks(peer.host() * kRanksOnHost + rank);
      }
    }
  }

  // The job's calls differ only in their numbers. In each, one host is late.
  void report_calls(const pb::CallQuery& query, pb::CallReport& out, Instant) override {
    for (uint32_t sequence = 0; sequence < query.slowest(); ++sequence) {
      pb::Telemetry::Finished& call = *out.add_slowest();
      call.set_sequence(sequence);
      call.set_seconds(1);
    }
    for (const pb::CallName& call : query.accounts_of()) {
      out.add_accounts(encode(made_up_account(call.sequence())));
    }
  }

  CallAccount made_up_account(uint64_t sequence) const {
    const HostId late_host = known_.hosts[kLateHost].index();
    const Duration wait = self_.index() == late_host ? 0ms : 66ms;
    CallAccount account{.host = static_cast<HostId>(self_.index()),
                        .sequence = sequence,
                        .job = kJob,
                        .description = kStep,
                        .hosts = static_cast<int>(known_.hosts.size()) - 1,
                        .began = Date(std::chrono::days(20'000)) - wait / 1ms * 1ms,
                        .last_rank = kRanksOnHost * self_.index(),
                        .took = wait + 66ms,
                        .limit_bytes = 6'000'000'000,
                        .limit = 60ms,
                        .interval = 11ms};
    for (int phase = 1; phase <= 4; ++phase) {
      account.phases.push_back({fmt::format("stage {}", phase), wait + phase * 16ms, late_host});
    }
    for (Duration at{}; at < account.took; at += account.interval) {
      Times& times = account.intervals.emplace_back();
      times[at < wait ? Activity::kPeer : Activity::kSending] = 0.010F;
      times[Activity::kWindow] = 0.001F;
      times[Activity::kComputing] = at < wait ? 0 : 0.006F;
    }
    account.sent[PacketKind::kData] =
        account.received[PacketKind::kData] = {1'500'000, 6'200'000'000};
    return account;
  }

  // It sends evenly by every path to every leaf, and has lost packets on as many as it can report.
  void report_traffic(pb::Telemetry& out) {
    const Topology& topology = known_.cluster.topology();
    const LinkNumbers numbers(known_.shape);
    out.set_traffic_since(traffic_number_);
    out.set_traffic_number(++traffic_number_);
    out.set_traffic_seconds(out.uptime_seconds() -
                            std::exchange(traffic_at_, out.uptime_seconds()));
    const auto bytes = static_cast<uint64_t>(out.traffic_seconds() * bytes_per_second());
    const size_t most = out.scope().most_traffic_links();
    const size_t planes = known_.shape.planes;
    TrafficCounts counts;
    for (const NodeId leaf : topology.neighbours(self_)) {
      const auto uplinks = std::ranges::count_if(topology.neighbours(leaf), &NodeId::is_spine);
      for (const NodeId spine : std::span(topology.neighbours(leaf)).first(uplinks)) {
        const std::vector<NodeId>& leaves = topology.neighbours(spine);
        counts.emplace_back(*numbers.of({leaf, spine}), bytes / uplinks);
        // Some of the leaves stand for all: a stand-in has no core of its own to sample 65,000 on.
        const size_t chosen = std::clamp<size_t>(most / planes / uplinks, 1, leaves.size());
        const size_t first = mix(self_.bits(), spine.bits()) % leaves.size();
        for (size_t turn = 0; turn < chosen; ++turn) {
          const NodeId far = leaves[(first + turn) % leaves.size()];
          counts.emplace_back(*numbers.of({spine, far}), bytes / uplinks / chosen);
        }
      }
    }
    out.set_is_traffic_sampled(counts.size() > most);
    if (out.is_traffic_sampled()) sample_traffic(counts, most, self_.bits());
    for (const auto& [link, sent] : counts) {
      out.add_traffic_links(link);
      out.add_traffic_bytes(sent);
    }
    for (size_t at = 0; at < std::min<size_t>(known_.states.size(), 96); ++at) {
      pb::Telemetry::LinkLoss& loss = *out.add_losses();
      loss.set_link(known_.states[(self_.index() + at) % known_.states.size()].link.bits());
      loss.set_packets(100);
    }
  }

  double bytes_per_second() const {
    return kLoad * known_.cluster.settings().link_rate.bytes_per_second();
  }

  const Knowledge& known_;
  const NodeId self_;
  ControlClient client_;
  Timer timer_;
  std::unique_ptr<ManagementSocket> socket_;
  uint64_t test_id_ = 0;
  uint64_t traffic_number_ = 0;
  double traffic_at_ = 0;
};

// Does for each control message what a daemon's packet thread does.
class TimedHost final : private Observer {
 public:
  TimedHost(EventLoop& loop, const Knowledge& known, NodeId self, std::atomic<Duration>& longest)
      : longest_(longest),
        ports_(known.shape.planes),
        disk_(or_exit(open_disk_of(known.cluster, self)).disk),
        host_(known.cluster.settings(), self.index(), fresh_seed(), *this, *disk_, clock_now()),
        socket_(or_exit(ManagementSocket::open(
            loop, known.cluster, self,
            [this](const ControlMessage& message) { take_turn(message); }))) {
    host_.expect_plan(known.plan);
  }

 private:
  void labels_changed(const Labels& changes) override { socket_->follow(changes); }

  void take_turn(const ControlMessage& message) {
    const Duration before = thread_time();
    host_.receive_control(message, clock_now());
    while (const auto reply = host_.take_control()) socket_->send(*reply);
    longest_ = std::max(longest_.load(), thread_time() - before);
    return_tests_of_cables();
  }

  // It has no links, so all its other packets are lost.
  void return_tests_of_cables() {
    Burst burst;
    for (Port port = 0; port < ports_; ++port) {
      while (host_.transmit(port, clock_now(), clock_now(), burst)) {
        const Arrival arrival{clock_now(), burst.first()};
        if (CableTester::is_test(arrival.packet)) host_.receive(port, {&arrival, 1}, clock_now());
      }
    }
  }

  std::atomic<Duration>& longest_;
  const int ports_;
  std::unique_ptr<Disk> disk_;
  Host host_;
  std::unique_ptr<ManagementSocket> socket_;
};

[[noreturn]] void serve(Knowledge& known, int threads) {
  std::latch ready(threads + 2);
  for (int first = 0; first < threads; ++first) {
    std::thread([&, first] {
      EventLoop loop;
      std::deque<StandIn> hosts;
      for (size_t at = first; at + 1 < known.hosts.size(); at += threads) {
        hosts.emplace_back(loop, known, known.hosts[at]);
      }
      ready.arrive_and_wait();
      loop.run();
    }).detach();
  }
  std::atomic<Duration> longest_turn;
  std::thread([&] {
    EventLoop loop;
    or_exit(prepare_node_directory(known.cluster, known.hosts.back()));
    const auto host = std::make_unique<TimedHost>(loop, known, known.hosts.back(), longest_turn);
    ready.arrive_and_wait();
    loop.run();
  }).detach();
  ready.arrive_and_wait();

  std::cout << std::unitbuf << "ready\n";
  for (std::string line; std::getline(std::cin, line);) {
    if (line == "plane") known.is_plane_dead = true;
    std::cout << (line == "turn" ? std::to_string(to_seconds(longest_turn.exchange({}))) : "ok")
              << '\n';
  }
  _exit(0);
}

}  // namespace
}  // namespace weft

int main(int argc, char** argv) {
  std::string fabric;
  int failed_cables = 0;
  int threads = 1;
  bool has_plan = false;
  CLI::App options("Stands in for all the hosts of a fabric whose addresses are on loopback.");
  options.add_option("fabric", fabric, "The fabric's directory")->required();
  options.add_option("--failed-cables", failed_cables, "How many between switches are dead");
  options.add_option("--threads", threads)->check(CLI::PositiveNumber);
  options.add_flag("--with-plan", has_plan, "Hosts have the controller's cabling.toml");
  CLI11_PARSE(options, argc, argv);

  weft::raise_descriptor_limit();
  const weft::Cluster cluster = weft::or_exit(weft::Cluster::load(fabric));
  for (const weft::Machine& machine : cluster.machines()) {
    if (machine.address.is_loopback()) continue;
    fmt::print(stderr, "stand_in_hosts: {} is not a loopback address\n", machine.address.ip());
    return 2;
  }
  weft::Knowledge known(cluster, failed_cables, has_plan);
  weft::serve(known, threads);
}
