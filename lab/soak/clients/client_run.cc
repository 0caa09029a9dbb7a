#include "lab/soak/clients/client_run.h"

#include <fmt/core.h>
#include <sys/socket.h>

#include <deque>

#include "lab/sim/simulation.h"
#include "lab/soak/clients/scripted_rank.h"
#include "lab/soak/clients/served_host.h"

namespace weft::soak {
namespace {

constexpr Duration kTimeout = 2s;
constexpr Duration kLatestFault = 150ms;  // Most work takes about as long.
constexpr Duration kLongestHarmlessFault = 200ms;
constexpr Duration kLongestTurn = 2ms;
constexpr Duration kHang = 5 * kTimeout;  // After the last fault.

Duration up_to(Duration most, Random& random) {
  return scaled(most, random.unit());
}

Fault draw_fault(const Shape& shape, Random& random) {
  Fault fault{.at = up_to(kLatestFault, random)};
  fault.until =
      fault.at + up_to(random.chance(0.08) ? 2 * kTimeout : kLongestHarmlessFault, random);
  const NodeId host = NodeId::host(static_cast<HostId>(random.below(shape.hosts())));
  if (random.chance(0.7)) {
    fault.kind = random.chance(0.7) ? FaultKind::kKill : FaultKind::kPause;
    fault.node = host;
  } else {
    fault.kind = FaultKind::kBlackhole;
    fault.links = {{host, shape.neighbour(host, kFirstPlane)}};
  }
  return fault;
}

// A process with one client, and a rank in any number of groups.
struct Application {
  enum class Fate { kLives, kAborts, kDisconnects, kDies };

  HostId host = 0;
  Fate fate = Fate::kLives;
  Instant fate_at = kNever;
  bool has_gone = false;
  int socket = -1;
  std::deque<ScriptedRank> ranks;
  std::unique_ptr<clients::Client> client;

  bool is_over() const { return has_gone || std::ranges::all_of(ranks, &ScriptedRank::is_over); }
};

class ClientRun {
 public:
  ClientRun(const Plan& plan, const TraceOptions& trace)
      : plan_(plan),
        trace_(trace),
        settings_(sim::settings_in_simulation(plan.scenario)),
        random_(mix(plan.scenario.seed, 1)),
        simulation_(plan.scenario, {.payloads = sim::Payloads::kReal}) {}

  Outcome run() {
    if (const Result<Record> up = simulation_.run(); !up) {
      return {Violation{"the fabric comes up", up.error().message}};
    }
    for (HostId host = 0; host < plan_.shape().hosts(); ++host) add_host(host);
    for (uint64_t left = 1 + random_.below(3); left > 0; --left) add_group();
    Duration time{};
    while (time < plan_.faults_end + kHang &&
           !std::ranges::all_of(applications_, &Application::is_over)) {
      simulation_.run_until(time += 10 * kLongestTurn);
    }
    return judge(time);
  }

 private:
  sim::SimulatedHost& node(HostId host) { return simulation_.fabric().host(host); }

  void add_host(HostId host) {
    hosts_.emplace_back(node(host), settings_);
    for (uint64_t left = 1 + random_.below(2); left > 0; --left) add_application(host);
    node(host).at(simulation_.origin() + kLongestTurn, [this, host] { take_turn(host); });
  }

  void add_application(HostId host) {
    Application& application = applications_.emplace_back();
    application.host = host;
    if (random_.chance(0.04)) {
      application.fate = static_cast<Application::Fate>(1 + random_.below(3));
      application.fate_at = simulation_.origin() + up_to(kLatestFault, random_);
    }
    const auto connect = [this, &application] {
      Result<Descriptor> socket = hosts_[application.host].connect();
      if (socket) application.socket = socket->get();
      return socket;
    };
    application.client =
        std::move(*clients::Client::make({}, {connect, [this, host] { return node(host).now(); },
                                              [this] { return random_.next(); }}));
  }

  void add_group() {
    const auto ranks = static_cast<int>(2 + random_.below(4));
    ScriptedRank::Group& group = groups_.emplace_back();
    group = {
        .key = {random_.next(), 1}, .timeout = kTimeout, .script = draw_script(ranks, random_)};
    for (int rank = 0; rank < ranks; ++rank) {
      Application& application = applications_[random_.below(applications_.size())];
      group.hosts.push_back(application.host);
      application.ranks.emplace_back(group, rank, random_.next());
    }
  }

  // Each of the threads that there would be may miss its turn, so they interleave in many ways.
  void take_turn(HostId host) {
    for (Application& application : applications_) {
      if (application.host != host || application.has_gone) continue;
      clients::Client& client = *application.client;
      if (random_.chance(0.3)) client.watch_daemon();
      if (!client.has_met_daemon()) continue;
      if (random_.chance(0.5)) client.drive_calls();
      for (ScriptedRank& rank : application.ranks) {
        if (random_.chance(0.5)) rank.act(client);
      }
      if (node(host).now() >= application.fate_at) meet_fate(application);
    }
    hosts_[host].serve();
    node(host).at(node(host).now() + up_to(kLongestTurn, random_),
                  [this, host] { take_turn(host); });
  }

  static void meet_fate(Application& application) {
    application.fate_at = kNever;
    application.has_gone = application.fate != Application::Fate::kAborts;
    if (application.fate == Application::Fate::kAborts) {
      for (ScriptedRank& rank : application.ranks) rank.abort(*application.client);
    } else if (application.fate == Application::Fate::kDisconnects) {
      application.client.reset();
    } else if (application.client->has_socket()) {
      shutdown(application.socket, SHUT_RDWR);
    }
  }

  bool may_calls_fail() const {
    const auto is_long = [](const Fault& each) {
      return each.until - each.at > kLongestHarmlessFault;
    };
    const auto ends = [](const Application& each) {
      return each.fate != Application::Fate::kLives;
    };
    return std::ranges::any_of(plan_.scenario.faults, is_long) ||
           std::ranges::any_of(applications_, ends);
  }

  std::optional<Violation> judge(const Application& application, const ScriptedRank& rank) const {
    if (rank.violation()) return rank.violation();
    if (rank.failure() && !may_calls_fail()) {
      return Violation{"a short outage fails nothing", rank.failure()->message};
    }
    if (rank.is_over() || application.has_gone) return std::nullopt;
    return Violation{"nothing hangs",
                     fmt::format("a rank on host{} still waits", application.host)};
  }

  Outcome judge(Duration time) {
    Outcome outcome{.ended_at = time};
    Record counters;
    for (HostId host = 0; host < plan_.shape().hosts(); ++host) node(host).add_counters(counters);
    outcome.data_packets = counters.data_packets;
    for (const Application& application : applications_) {
      for (const ScriptedRank& rank : application.ranks) {
        outcome.tasks_succeeded += rank.calls_succeeded();
        outcome.tasks_failed += rank.calls_failed();
        if (!outcome.violation) outcome.violation = judge(application, rank);
        if (!trace_.print) continue;
        trace_.print(fmt::format("a rank on host{}: {} calls succeeded. {}\n", application.host,
                                 rank.calls_succeeded(), rank.failure().value_or(Error{}).message));
      }
    }
    return outcome;
  }

  const Plan& plan_;
  const TraceOptions& trace_;
  const Settings settings_;
  Random random_;
  sim::Simulation simulation_;
  std::deque<ServedHost> hosts_;
  std::deque<ScriptedRank::Group> groups_;
  std::deque<Application> applications_;
};

}  // namespace

Plan draw_plan_for_clients(uint64_t seed) {
  Random random(seed);
  Plan plan;
  plan.scenario.seed = seed;
  // The library's and the sessions' intervals are fixed, so the fabric is as slow as a testbed.
  Settings& settings = plan.scenario.settings;
  settings.shape = {
      .leaves = 2, .spines = 2, .hosts_per_leaf = 1 + static_cast<int>(random.below(2))};
  settings.link_rate = Rate::from_bits_per_second(100e6);
  settings.payload_bytes = 1024;
  plan.scenario.delays.link_delay = 100us;
  plan.round_trip = sim::settings_in_simulation(plan.scenario).base_round_trip();
  plan.timeout = kTimeout;
  for (uint64_t left = random.below(5); left > 0; --left) {
    const Fault& fault = plan.scenario.faults.emplace_back(draw_fault(settings.shape, random));
    plan.faults_end = std::max(plan.faults_end, fault.until);
  }
  return plan;
}

Outcome run_clients(const Plan& plan, const TraceOptions& trace) {
  return ClientRun(plan, trace).run();
}

}  // namespace weft::soak
