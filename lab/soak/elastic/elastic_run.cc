#include "lab/soak/elastic/elastic_run.h"

#include <fmt/core.h>

#include <array>
#include <deque>
#include <numeric>

#include "lab/sim/simulation.h"
#include "lab/soak/draws.h"
#include "lab/soak/elastic/aimed_faults.h"
#include "lab/soak/elastic/elastic_rank.h"
#include "lab/soak/watcher_list.h"

namespace weft::soak {
namespace {

constexpr Duration kElasticTimeout = 1s;
constexpr Duration kLongestElasticTurn = 5ms;
constexpr Duration kBetweenLooks = 20ms;
constexpr Duration kBetweenEarlyLooks = 100us;

// A stall and a vote in each of three groups, of which the last leaves out a host that answers.
constexpr Duration kLongestCall = 8 * kElasticTimeout;

// Slow cables and lost ports make hosts change their plans in mid-step.
Fault draw_mild_fault(const Shape& shape, Random& random) {
  Fault fault{.at = spread_up_to(random, 3 * kElasticTimeout)};
  if (random.chance(0.25)) {
    fault.kind = FaultKind::kKill;
    fault.node = NodeId::controller();
    return fault;
  }
  const bool has_spare = shape.planes > 1 && random.chance(0.6);
  const NodeId host = NodeId::host(static_cast<HostId>(random.below(shape.hosts())));
  const Link cable = shape.link_from(host, between(random, has_spare ? 1 : 0, shape.planes - 1));
  fault.links = {cable, cable.reversed()};
  fault.kind = has_spare ? one_of(random, {FaultKind::kDown, FaultKind::kBlackhole})
                         : one_of(random, {FaultKind::kDegrade, FaultKind::kLoss});
  if (!has_spare) fault.share = fault.kind == FaultKind::kLoss ? 0.03 : 0.3;
  return fault;
}

class ElasticRun final : private sim::Watcher {
 public:
  ElasticRun(const Plan& plan, const TraceOptions& trace)
      : plan_(plan),
        trace_(trace),
        settings_(sim::settings_of_hosts(plan.scenario)),
        random_(mix(plan.scenario.seed, 1)),
        simulation_(plan.scenario, {.payloads = sim::Payloads::kReal, .watcher = &watchers_}) {
    watchers_.add(*this);
    watchers_.add(faults_);
  }

  Outcome run() {
    if (const Result<Record> up = simulation_.run(); !up) {
      return {Violation{"the fabric comes up", up.error().message}};
    }
    for (HostId host = 0; host < plan_.shape().hosts(); ++host) {
      daemons_.emplace_back(fabric_.host(host), settings_, host);
      fabric_.host(host).at(fabric_.now(), [this, host] { take_turn(host); });
    }
    add_job(plan_.shape().hosts());
    if (random_.chance(0.3)) add_job(between(random_, 2, plan_.shape().hosts()));

    const auto has_begun = [this](const ElasticRank& rank) {
      return rank.is_over() || (strikes_early_ ? rank.is_member() : rank.steps_made() > 0);
    };
    const size_t founders = ranks_.size();
    run_until([&] { return std::all_of(ranks_.begin(), ranks_.begin() + founders, has_begun); },
              strikes_early_ ? kBetweenEarlyLooks : kBetweenLooks);
    faults_.begin(fabric_.now(), strikes_early_);
    run_until([this] { return faults_.is_over(fabric_.now()) || has_no_members(); });
    for (ElasticJob& job : jobs_) job.steps = job.steps_begun + 3;
    run_until([this] { return has_no_members(); });

    for (const ElasticRank& rank : ranks_) {
      outcome_.tasks_succeeded += rank.steps_made();
      outcome_.tasks_failed += rank.errors();
    }
    outcome_.violation = history_.violation();
    outcome_.ended_at = fabric_.now() - simulation_.origin();
    return outcome_;
  }

 private:
  void trace(const std::string& event) const {
    if (!trace_.print) return;
    trace_.print(
        fmt::format("{:8.4f} s  {}\n", to_seconds(fabric_.now() - simulation_.origin()), event));
  }

  bool packet_sent(Link link, const Packet& packet, const Passage&, Instant) override {
    if (!link.from.is_host()) return true;
    outcome_.data_packets += packet.kind == PacketKind::kData ? 1 : 0;
    if (const auto open = packet.kind == PacketKind::kOpen ? Open::from(packet) : std::nullopt) {
      Relief& known = plans_.try_emplace({open->group, open->sequence}, open->relief).first->second;
      outcome_.changes_of_plan += known < open->relief ? 1 : 0;
      known = std::max(known, open->relief);
    }
    if (trace_.detail == Detail::kPackets && packet.kind == PacketKind::kMembership) {
      constexpr std::array kNames{"prepare",  "promise", "wait",     "gone",        "accept",
                                  "accepted", "decided", "outdated", "search",      "unknown",
                                  "ping",     "pong",    "known",    "ask outcome", "succeeded"};
      const auto piece = membership::Piece::from(packet).value_or(membership::Piece{});
      trace(fmt::format("{} > {}: {} {}.{} in {:x}", link.from.name(), packet.destination.name(),
                        kNames[static_cast<int>(piece.message.kind)], piece.message.ballot.number,
                        piece.message.ballot.proposer, piece.heading.group));
    }
    return true;
  }

  void add_job(int size) {
    std::vector<HostId> hosts(plan_.shape().hosts());
    std::iota(hosts.begin(), hosts.end(), 0);
    random_.shuffle(hosts);
    hosts.resize(size);
    for (int more = one_of(random_, {0, 0, 1, size}); more > 0; --more) {
      hosts.push_back(hosts[random_.below(size)]);
    }
    ElasticJob& job = jobs_.emplace_back(ElasticJob{{random_.next(), 1}, hosts});
    job.count = 2 + random_.below(one_of(random_, {100, 100, 2000, 20'000}));
    job.timeout = kElasticTimeout;
    job.longest_pause = kElasticTimeout / one_of(random_, {4, 10});
    if (random_.chance(0.3)) job.grace = kElasticTimeout / one_of(random_, {1, 5, 5});
    job.begins_with_barrier = !strikes_early_;
    job.has_broadcasts = job.key[0] % 2 == 0;
    job.has_plain_calls = job.key[0] % 3 == 0;
    job.admits_absentees = job.key[0] % 5 == 0;
    for (int rank = 0; rank < std::ssize(hosts); ++rank) add_rank(job, hosts[rank], rank);
  }

  void add_rank(ElasticJob& job, HostId host, std::optional<int> first_rank) {
    const auto tell = [this, host, number = &job == &jobs_.front() ? 0 : 1](const auto& event) {
      trace(fmt::format("job{} host{} {}", number, host, event));
    };
    ElasticRank& rank = ranks_.emplace_back(
        ElasticRank::World{fabric_.host(host), daemons_[host], job, history_, faults_, tell},
        first_rank, random_.next());
    if (fabric_.now() < excused_until_[{&job, host}]) rank.excuse();
  }

  void take_turn(HostId host) {
    for (ElasticRank& rank : ranks_) {
      if (rank.host() == host) rank.take_turn();
    }
    daemons_[host].serve();
    sim::SimulatedHost& node = fabric_.host(host);
    node.at(node.now() + up_to(random_, kLongestElasticTurn), [this, host] { take_turn(host); });
  }

  std::vector<ElasticRank*> living_on(HostId host, const ElasticJob* job = nullptr) {
    std::vector<ElasticRank*> found;
    for (ElasticRank& rank : ranks_) {
      const bool is_wanted = rank.host() == host && (job == nullptr || job == &rank.job());
      if (is_wanted && !rank.is_over()) found.push_back(&rank);
    }
    return found;
  }

  // A newcomer is on its way only briefly, and so goes first.
  void kill_a_rank(HostId host) {
    std::vector<ElasticRank*> ranks = living_on(host);
    const auto is_settled = [](const ElasticRank* rank) { return rank->steps_made() > 0; };
    if (!std::ranges::all_of(ranks, is_settled)) std::erase_if(ranks, is_settled);
    if (!ranks.empty()) ranks[random_.below(ranks.size())]->kill();
  }

  void kill_all_ranks(HostId host) {
    for (ElasticRank* rank : living_on(host)) rank->kill();
  }

  // A host is slow for a while after it is back: it catches up, and its links are on probation.
  void note_outage(HostId host, bool is_long, Instant until) {
    for (const ElasticJob& job : jobs_) {
      if (!is_long && job.grace.value_or(kElasticTimeout) >= kElasticTimeout) continue;
      Instant& end = excused_until_[{&job, host}];
      end = std::max(end, until + kElasticTimeout / 4);
      for (ElasticRank* rank : living_on(host, &job)) rank->excuse();
    }
  }

  void start_newcomers(ElasticJob& job) {
    const HostId host = job.first_hosts[random_.below(job.first_hosts.size())];
    if (!living_on(host, &job).empty() || !random_.chance(0.3)) return;
    job.applicants.erase(host);
    for (const HostId each : job.first_hosts) {
      if (each == host) add_rank(job, host, std::nullopt);
    }
  }

  bool has_no_members() const { return std::ranges::none_of(ranks_, &ElasticRank::is_member); }

  void check_patience(const ElasticRank& rank) {
    const Duration waited = std::min(rank.time_in_call(), fabric_.now() - faults_.last_strike());
    const std::string what = fmt::format("a rank on host{} still waits", rank.host());
    if (waited > kLongestCall) history_.report("nothing hangs", what);
    if (faults_.kills_only_ranks() && waited > kElasticTimeout && !rank.may_fail() &&
        fabric_.now() - rank.last_beside_absentee() > kElasticTimeout) {
      history_.report("a death costs no timeout", what);
    }
  }

  template <typename Condition>
  void run_until(const Condition& is_met, Duration between_looks = kBetweenLooks) {
    while (!history_.violation() && !is_met()) {
      for (const Instant end = fabric_.now() + between_looks; fabric_.now() < end;) {
        fabric_.run_window();
        faults_.look(fabric_);
      }
      for (ElasticJob& job : jobs_) start_newcomers(job);
      for (const ElasticRank& rank : ranks_) {
        if (rank.is_member()) check_patience(rank);
      }
    }
  }

  const Plan& plan_;
  const TraceOptions& trace_;
  const Settings settings_;
  Random random_;
  const bool strikes_early_ = mix(plan_.scenario.seed, 3) % 4 == 0;  // As the ranks first meet.
  History history_;
  AimedFaults faults_{
      plan_,
      history_,
      {std::bind_front(&ElasticRun::kill_a_rank, this),
       std::bind_front(&ElasticRun::kill_all_ranks, this),
       std::bind_front(&ElasticRun::note_outage, this), std::bind_front(&ElasticRun::trace, this)}};
  WatcherList watchers_;
  sim::Simulation simulation_;
  sim::Fabric& fabric_ = simulation_.fabric();
  std::deque<ServedHost> daemons_;
  std::deque<ElasticJob> jobs_;
  std::deque<ElasticRank> ranks_;
  std::map<std::pair<const ElasticJob*, HostId>, Instant> excused_until_;
  std::map<OperationId, Relief> plans_;
  Outcome outcome_;
};

}  // namespace

Plan draw_elastic_plan(uint64_t seed) {
  Random random(seed);
  Plan plan{.timeout = kElasticTimeout};
  plan.scenario.seed = seed;
  Settings& settings = plan.scenario.settings;
  settings.shape =
      one_of<Shape>(random, {{3, 2, 1}, {3, 2, 1}, {2, 2, 2}, {5, 2, 1}, {2, 2, 3}, {4, 2, 2}});
  settings.shape.planes = one_of(random, {1, 1, 2, 3});
  settings.link_rate = Rate::from_bits_per_second(100e6);
  settings.payload_bytes = 1024;
  set_lanes(plan, one_of(random, {1, 1, 2, 3}));
  plan.scenario.delays.link_delay = 100us;
  plan.round_trip = sim::settings_in_simulation(plan.scenario).base_round_trip();
  for (uint64_t left = random.below(4); left > 0; --left) {
    plan.scenario.faults.push_back(draw_mild_fault(settings.shape, random));
  }
  return plan;
}

Outcome run_elastic(const Plan& plan, const TraceOptions& trace) {
  return ElasticRun(plan, trace).run();
}

}  // namespace weft::soak
