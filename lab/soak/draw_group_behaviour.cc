#include <algorithm>
#include <map>
#include <utility>

#include "lab/soak/draws.h"
#include "lab/soak/plan.h"

namespace weft::soak {
namespace {

// Any number would do. This one adds nothing to the seeds that tests and documents cite.
constexpr uint64_t kRandomStream = 2063;

// As daemons number them: sends are counted for each pair of ranks, apart from the collectives.
uint64_t sequence_of_send(int from, int to, uint64_t number) {
  const uint64_t pair = static_cast<uint64_t>(from) * Roster::kMostRanks + to;
  return kFirstSendSequence | pair << kSendNumberBits | number;
}

template <typename Change>
void change_task(std::shared_ptr<const sim::Task>& task, const Change& change) {
  auto changed = std::make_shared<sim::Task>(*task);
  change(*changed);
  task = std::move(changed);
}

class BehaviourDrawer {
 public:
  BehaviourDrawer(Plan& plan, Random& random) : plan_(plan), random_(random) {}

  // Sends between any two hosts of a group, in among its collectives.
  void add_sends(Session& session) {
    const sim::Task first = *session.tasks.front();
    const Roster& roster = *first.roster;
    std::vector<std::shared_ptr<const sim::Task>> tasks;
    std::map<std::pair<int, int>, uint64_t> sent;
    for (const auto& collective : session.tasks) {
      for (int count = between(random_, 0, 4); count > 0; --count) {
        const int from = between(random_, 0, roster.ranks() - 1);
        const int to = between(random_, 0, roster.ranks() - 1);
        if (roster.member_of(from) == roster.member_of(to)) continue;
        auto send = std::make_shared<sim::Task>(first);
        send->id.sequence = sequence_of_send(from, to, sent[{from, to}]++);
        send->collective = {.kind = CollectiveKind::kSend,
                            .element = Element::kByte,
                            .count = bytes_of(one_of(random_, {0.0, 0.5, 10.0, 60.0})),
                            .root = from,
                            .peer = to};
        send->data_seed = random_.next();
        tasks.push_back(std::move(send));
      }
      tasks.push_back(collective);
    }
    session.tasks = std::move(tasks);
  }

  // Some hosts call one operation with another root, count, kind or algorithm, or swap two.
  void add_disagreement(Session& session) {
    std::vector<HostId> hosts = session.hosts();
    random_.shuffle(hosts);
    const std::vector<Collective> calls = draw_other_calls(session, hosts.front(), hosts.back());
    const int most = random_.chance(0.5) ? 1 : static_cast<int>(hosts.size()) - 1;
    hosts.resize(between(random_, 1, most));
    for (const HostId host : hosts) session.other_calls[host] = calls;
    if (random_.chance(0.4)) return add_short_faults(session);

    // Or they are late, and one of them has missed the packets that would show the disagreement.
    session.other_calls_lag = up_to(random_, plan_.fault_phase_ends - session.start);
    Fault fault{.at = session.start, .until = session.start + session.other_calls_lag};
    if (random_.chance(0.5)) {
      fault.kind = FaultKind::kBlackhole;
      fault.links = {link_from(hosts.front()).reversed()};
    } else {
      fault.kind = FaultKind::kKill;
      fault.node = NodeId::host(hosts.front());
    }
    plan_.scenario.faults.push_back(fault);
  }

  void add_rejoins(Session& session) {
    session.has_new_input = random_.chance(0.6);
    Fault crash = short_fault(session, FaultKind::kKill);
    for (int count = one_of(random_, {1, 1, 2, 3}); count > 0; --count) {
      // Otherwise this host crashes at the same time as the one before.
      if (random_.chance(0.5)) crash = short_fault(session, FaultKind::kKill);
      crash.node = NodeId::host(host_of(session));
      const bool may_lose_disk = crash.node != NodeId::host(0) || !is_controller_lost();
      crash.application = may_lose_disk && random_.chance(0.6);
      crash.disk = may_lose_disk && random_.chance(0.4)
                       ? one_of(random_, {DiskFate::kEmpty, DiskFate::kOld})
                       : DiskFate::kKept;
      plan_.scenario.faults.push_back(crash);
      if (!crash.application) add_rejoin(session, crash);
    }
  }

  // To be called once all faults are drawn.
  void come_back_after_power_cuts(Session& session) {
    for (const Fault& fault : plan_.scenario.faults) {
      if (fault.application && std::ranges::count(session.hosts(), fault.node.index()) > 0) {
        add_rejoin(session, fault);
      }
    }
  }

  // Restarts of daemons and lost answers, and a straggler who is still at work when they come.
  void add_short_faults(const Session& session) {
    for (int count = between(random_, 0, 4); count > 0; --count) {
      Fault fault =
          short_fault(session, random_.chance(0.65) ? FaultKind::kKill : FaultKind::kBlackhole);
      if (fault.is_on_link()) {
        const Link link = link_from(host_of(session));
        fault.links = {random_.chance(0.5) ? link : link.reversed()};
      } else {
        fault.node = NodeId::host(host_of(session));
      }
      plan_.scenario.faults.push_back(fault);
    }
    if (random_.chance(0.4)) {
      slow_down(host_of(session), 0.25, session.start, plan_.fault_phase_ends);
    }
  }

  // A group whose work takes longer than its timeout, because one host's link is slow, or is shared
  // with other groups, or both.
  void add_slow_group() {
    const int hosts = between(random_, 2, std::min(plan_.shape().hosts(), 5));
    const Duration timeout = between(random_, 60, 100) * plan_.round_trip;
    const double share = one_of(random_, {0.1, 0.1, 0.25, 1.0});
    const int competitors = share == 1.0 ? 5 : one_of(random_, {0, 0, 2});
    const double packets_in_a_timeout =
        share * ratio(timeout, plan_.scenario.settings.packet_time()) / (1 + competitors);
    const double packets = std::min(packets_in_a_timeout * (1 + random_.unit()), kMostSlowPackets);

    Session session = draw_group(plan_, random_, hosts, between(random_, 1, 3),
                                 static_cast<int>(packets) * hosts);
    session.start = up_to(random_, plan_.fault_phase_ends);
    session.depth = between(random_, 1, 4);
    for (auto& task : session.tasks) {
      change_task(task, [timeout](sim::Task& each) { each.timeout = timeout; });
    }
    const HostId slow = host_of(session);
    if (share < 1) slow_down(slow, share, session.start, session.start + 4 * timeout);
    for (int competitor = 0; competitor < competitors; ++competitor) {
      add_competing_send(slow, session.start, packets);
    }
    plan_.fault_phase.push_back(std::move(session));
  }

  // All is called at once. A send whose peer calls it only after a slow collective would rightly
  // time out, because sends do not queue behind collectives.
  void add_slow_group_with_sends() {
    add_slow_group();
    Session& session = plan_.fault_phase.back();
    add_sends(session);
    session.depth = static_cast<int>(session.tasks.size());
    session.pause = {};
  }

 private:
  static constexpr double kMostSlowPackets = 600;  // From each host, to keep seeds quick.

  std::vector<Collective> draw_other_calls(Session& session, HostId odd_host, HostId usual_host) {
    std::vector<Collective> calls;
    for (const auto& task : session.tasks) calls.push_back(task->collective);
    const size_t position = random_.chance(0.5) ? 0 : random_.below(calls.size());
    const Roster& roster = *session.tasks.front()->roster;
    const auto rank_on = [&](HostId host) { return roster.ranks_of(roster.member_at(host))[0]; };
    Collective& call = calls[position];
    const int way = between(random_, 0, 6);
    if (way == 0) {
      call.count += one_of(random_, {uint64_t{1}, call.count + 1});
    } else if (way == 1) {
      call = draw_collective(plan_, random_, roster, 30);
    } else if (way == 2) {
      std::swap(call, calls[random_.below(calls.size())]);
    } else {
      // Only some kinds have an algorithm or a root, so the other hosts' call changes too.
      const bool is_sum = way == 3;
      call = {.kind = is_sum ? CollectiveKind::kAllReduce : CollectiveKind::kBroadcast,
              .element = is_sum ? Element::kFloat32 : Element::kByte,
              .count = 1 + bytes_of(one_of(random_, {0.5, 10.0})),
              .root = rank_on(usual_host)};
      change_task(session.tasks[position], [&](sim::Task& task) { task.collective = call; });
      call.algorithm = one_of(random_, {Algorithm::kRing, Algorithm::kRecursiveDoubling});
      call.root = rank_on(odd_host);
    }
    return calls;
  }

  void add_competing_send(HostId sender, Duration start, double packets) {
    const int hosts = plan_.shape().hosts();
    const auto receiver = static_cast<HostId>((sender + between(random_, 1, hosts - 1)) % hosts);
    const sim::Task send{
        .id = {random_.next(), 0},
        .collective = {.kind = CollectiveKind::kSend,
                       .element = Element::kByte,
                       .count = bytes_of(packets),
                       .root = 0,
                       .peer = 1},
        .roster = std::make_shared<Roster>(*Roster::make({{sender, receiver}}, plan_.shape())),
        .data_seed = random_.next(),
        .timeout = plan_.timeout};
    plan_.fault_phase.push_back({.start = start, .tasks = {std::make_shared<sim::Task>(send)}});
  }

  void add_rejoin(Session& session, const Fault& crash) {
    if (crash.at < session.start) return;
    const Duration away = up_to(random_, 2 * (crash.until - crash.at));
    session.rejoins.push_back({crash.node.index(), crash.at, crash.at + away});
  }

  // A short fault while the session is likely to be at work.
  Fault short_fault(const Session& session, FaultKind kind) {
    Fault fault{.kind = kind};
    Duration into = spread_up_to(random_, plan_.fault_phase_ends);
    into += up_to(random_, session.pause);
    const Duration start = std::min(session.start, plan_.fault_phase_ends * 3 / 4);
    fault.at = start + into % (plan_.fault_phase_ends * 7 / 8 - start);
    fault.until =
        std::min(fault.at + spread_up_to(random_, 24 * plan_.round_trip), plan_.fault_phase_ends);
    return fault;
  }

  void slow_down(HostId host, double share, Duration from, Duration until) {
    plan_.scenario.faults.push_back({.kind = FaultKind::kDegrade,
                                     .links = {link_from(host)},
                                     .at = from,
                                     .until = until,
                                     .share = share});
    plan_.faults_end = std::max(plan_.faults_end, until);
  }

  // Then only the disk of host0 is sure to say who the fabric's members are.
  bool is_controller_lost() const {
    return std::ranges::any_of(plan_.scenario.faults, [](const Fault& fault) {
      return fault.node.is_controller() && fault.until == kForever;
    });
  }

  HostId host_of(const Session& session) {
    return session.hosts()[random_.below(session.hosts().size())];
  }
  Link link_from(HostId host) const {
    return {NodeId::host(host), NodeId::leaf(plan_.shape().leaf_of(host, kFirstPlane))};
  }
  uint64_t bytes_of(double packets) const {
    return static_cast<uint64_t>(packets * plan_.scenario.settings.slot_bytes());
  }

  Plan& plan_;
  Random& random_;
};

}  // namespace

void draw_group_behaviour(Plan& plan) {
  Random random(mix(plan.scenario.seed, kRandomStream));
  BehaviourDrawer drawer(plan, random);
  if (random.chance(0.5)) {
    if (random.chance(0.04)) drawer.add_slow_group_with_sends();
    return;
  }
  if (random.chance(0.15)) drawer.add_slow_group();

  std::vector<Session*> returning;
  for (Session& session : plan.fault_phase) {
    const bool is_slow = session.tasks.front()->timeout != plan.timeout;
    if (session.is_file() || session.hosts().size() < 2 || is_slow) continue;
    if (random.chance(0.5)) session.depth = between(random, 2, 4);
    if (random.chance(0.2)) {
      drawer.add_disagreement(session);
    } else if (random.chance(0.3)) {
      drawer.add_sends(session);
    }
    session.leaves_early = random.chance(0.5);
    if (session.leaves_early) drawer.add_short_faults(session);
    if (random.chance(0.3)) {
      drawer.add_rejoins(session);
      returning.push_back(&session);
    }
  }
  for (Session* session : returning) drawer.come_back_after_power_cuts(*session);
}

}  // namespace weft::soak
