#include "lab/soak/clients/client_run.h"

#include <fmt/core.h>
#include <sys/socket.h>

#include <deque>

#include "lab/sim/simulation.h"
#include "lab/soak/clients/scripted_rank.h"
#include "lab/soak/clients/served_host.h"
#include "lab/soak/draws.h"

namespace weft::soak {
namespace {

constexpr Duration kLongestTurn = 2ms;
constexpr int kTimeoutsOfAHang = 5;  // After the last outage.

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
  ClientRun(const Plan& plan, Calls calls, const TraceOptions& trace)
      : plan_(plan),
        calls_(calls),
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
    while (time < plan_.faults_end + kTimeoutsOfAHang * plan_.timeout &&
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
      application.fate_at = simulation_.origin() + up_to(random_, plan_.fault_phase_ends);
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
    const auto ranks = static_cast<int>(2 + random_.below(calls_ == Calls::kPlain ? 4 : 7));
    ScriptedRank::Group& group = groups_.emplace_back();
    group = {.key = {random_.next(), 1},
             .timeout = plan_.timeout,
             .script = draw_script(ranks, calls_, random_)};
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
    node(host).at(node(host).now() + up_to(random_, kLongestTurn),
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
    const auto ends = [](const Application& each) {
      return each.fate != Application::Fate::kLives;
    };
    return plan_.has_outage || std::ranges::any_of(applications_, ends);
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
    for (const ServedHost& host : hosts_) outcome.changes_of_plan += host.changes_of_plan();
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
  const Calls calls_;
  const TraceOptions& trace_;
  const Settings settings_;
  Random random_;
  sim::Simulation simulation_;
  std::deque<ServedHost> hosts_;
  std::deque<ScriptedRank::Group> groups_;
  std::deque<Application> applications_;
};

}  // namespace

Outcome run_clients(const Plan& plan, const TraceOptions& trace) {
  return ClientRun(plan, Calls::kPlain, trace).run();
}

Outcome run_combined_clients(const Plan& plan, const TraceOptions& trace) {
  return ClientRun(plan, Calls::kOfAllKinds, trace).run();
}

}  // namespace weft::soak
