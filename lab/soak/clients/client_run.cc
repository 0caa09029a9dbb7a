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
constexpr Duration kLongestPause = 100ms;
constexpr int kTimeoutsOfAHang = 5;  // After the last outage.

// A client's progress thread. Anything may happen between its taking a copy, making it and saying
// so.
class Copier {
 public:
  void work_for(clients::Client& client) { client_ = &client; }

  void take_turn() {
    if (taken_ == nullptr) {
      taken_ = client_->take_copy();
    } else if (!made_) {
      made_ = clients::CallEngine::copy(*taken_);
    } else {
      client_->finish_copy(*std::exchange(taken_, nullptr), *std::exchange(made_, std::nullopt));
    }
  }

 private:
  clients::Client* client_ = nullptr;
  clients::Operation* taken_ = nullptr;
  std::optional<Status> made_;
};

// A process with one client, and a rank in any number of groups.
struct Application {
  enum class Fate { kLives, kAborts, kLeaves, kFailsAWrite, kDisconnects, kDies };

  HostId host = 0;
  Fate fate = Fate::kLives;
  Instant fate_at = kNever;
  bool has_gone = false;
  Instant paused_until{};  // All its threads, as by SIGSTOP.
  int socket = -1;
  std::deque<ScriptedRank> ranks;
  Copier copier;
  std::unique_ptr<clients::Client> client;

  bool is_over() const { return has_gone || std::ranges::all_of(ranks, &ScriptedRank::is_over); }
};

class ClientRun {
 public:
  ClientRun(const Plan& plan, int most_ranks, const TraceOptions& trace)
      : plan_(plan),
        most_ranks_(most_ranks),
        trace_(trace),
        settings_(sim::settings_of_hosts(plan.scenario)),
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
    hosts_.emplace_back(node(host), settings_, mix(plan_.scenario.seed, 2 + host));
    for (uint64_t left = 1 + random_.below(2); left > 0; --left) add_application(host);
    node(host).at(simulation_.origin() + kLongestTurn, [this, host] { take_turn(host); });
  }

  void add_application(HostId host) {
    Application& application = applications_.emplace_back();
    application.host = host;
    if (random_.chance(0.12)) {
      application.fate = static_cast<Application::Fate>(1 + random_.below(5));
      application.fate_at = simulation_.origin() + up_to(random_, plan_.fault_phase_ends);
    }
    const auto connect = [this, &application] {
      Result<Descriptor> socket = hosts_[application.host].connect();
      if (socket) application.socket = socket->get();
      return socket;
    };
    application.client = std::move(*clients::Client::make(
        {}, {.connect = connect,
             .now = [this, host] { return node(host).now(); },
             .draw = [this] { return random_.next(); },
             .await_copy = [&application] { application.copier.take_turn(); }}));
    application.copier.work_for(*application.client);
  }

  void add_group() {
    const int ranks = between(random_, 2, most_ranks_);
    ScriptedRank::Group& group = groups_.emplace_back();
    group = {.key = {random_.next(), 1},
             .timeout = plan_.timeout,
             .script = draw_script(ranks, plan_.slices_all_reduces(), random_)};
    if (random_.chance(0.3)) {
      group.earlier_messages = one_of(random_, {1, 2, 70'000}) * clients::kMessagesInLap;
      group.earlier_messages -= random_.below(3);
    }
    std::vector<const ScriptedRank*>& members = ranks_by_group_.emplace_back();
    for (int rank = 0; rank < ranks; ++rank) {
      Application& application = applications_[random_.below(applications_.size())];
      group.hosts.push_back(application.host);
      members.push_back(&application.ranks.emplace_back(group, rank, random_.next()));
    }
  }

  // Each of the threads that there would be may miss its turn, so they interleave in many ways.
  void take_turn(HostId host) {
    for (Application& application : applications_) {
      if (application.host != host || application.has_gone) continue;
      if (is_paused(application)) continue;
      clients::Client& client = *application.client;
      if (random_.chance(0.3)) client.watch_daemon();
      if (!client.has_met_daemon()) continue;
      while (random_.chance(0.7)) application.copier.take_turn();
      for (ScriptedRank& rank : application.ranks) {
        if (random_.chance(0.5)) rank.act(client);
      }
      if (node(host).now() >= application.fate_at) meet_fate(application);
    }
    hosts_[host].serve();
    node(host).at(node(host).now() + up_to(random_, kLongestTurn),
                  [this, host] { take_turn(host); });
  }

  bool is_paused(Application& application) {
    const Instant now = node(application.host).now();
    if (now < simulation_.origin() + plan_.fault_phase_ends && pauses_.chance(0.004)) {
      application.paused_until = now + up_to(pauses_, kLongestPause);
    }
    return now < application.paused_until;
  }

  static void meet_fate(Application& application) {
    application.fate_at = kNever;
    application.has_gone = application.fate >= Application::Fate::kDisconnects;
    if (application.fate == Application::Fate::kAborts) {
      for (ScriptedRank& rank : application.ranks) rank.abort(*application.client);
    } else if (application.fate == Application::Fate::kLeaves) {
      for (ScriptedRank& rank : application.ranks) rank.leave(*application.client);
    } else if (application.fate == Application::Fate::kFailsAWrite) {
      for (ScriptedRank& rank : application.ranks) rank.fail_a_write();
    } else if (application.fate == Application::Fate::kDisconnects) {
      for (ScriptedRank& rank : application.ranks) rank.prepare_to_disconnect(*application.client);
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

  static std::optional<Violation> judge_messages(const std::vector<const ScriptedRank*>& group) {
    std::set<uint64_t> sent;
    for (const ScriptedRank* rank : group) sent.merge(rank->messages(false, true));
    for (const ScriptedRank* rank : group) {
      for (const uint64_t lost : rank->messages(true, false)) {
        if (!sent.contains(lost)) continue;
        return Violation{"what is sent is received",
                         fmt::format("call {} succeeded for its sender alone", lost)};
      }
    }
    return std::nullopt;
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
    for (const auto& group : ranks_by_group_) {
      if (!outcome.violation) outcome.violation = judge_messages(group);
    }
    return outcome;
  }

  const Plan& plan_;
  const int most_ranks_;
  const TraceOptions& trace_;
  const Settings settings_;
  Random random_;
  Random pauses_{mix(plan_.scenario.seed, 0x9a05e)};
  sim::Simulation simulation_;
  std::deque<ServedHost> hosts_;
  std::deque<ScriptedRank::Group> groups_;
  std::deque<Application> applications_;
  std::vector<std::vector<const ScriptedRank*>> ranks_by_group_;
};

}  // namespace

Outcome run_clients(const Plan& plan, const TraceOptions& trace) {
  return ClientRun(plan, 5, trace).run();
}

Outcome run_combined_clients(const Plan& plan, const TraceOptions& trace) {
  return ClientRun(plan, 8, trace).run();
}

}  // namespace weft::soak
