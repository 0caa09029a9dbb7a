#include <algorithm>
#include <numeric>

#include "lab/soak/draws.h"
#include "lab/soak/plan.h"

namespace weft::soak {
namespace {

class WorkDrawer {
 public:
  WorkDrawer(const Plan& plan, Random& random) : plan_(plan), random_(random) {}

  // Of a group that moves about `packets` in all with each operation.
  Session collectives(int hosts, int operations, int packets) {
    const std::shared_ptr<const Roster> roster = draw_roster(hosts, random_.chance(0.4) ? 3 : 1);
    const GroupId group = random_.next();
    Session session{.pause = spread_up_to(random_, 8 * plan_.round_trip)};
    for (uint64_t sequence = 0; std::ssize(session.tasks) < operations; ++sequence) {
      session.tasks.push_back(task({group, sequence}, draw_collective(*roster, packets), roster));
    }
    return session;
  }

  Session file(int packets) {
    const Collective send{.kind = CollectiveKind::kSend,
                          .element = Element::kByte,
                          .count = draw_bytes(packets),
                          .root = 0,
                          .peer = 1};
    // Compilers evaluate arguments in different orders, so no call may make two draws.
    auto roster = draw_roster(2, 1);
    auto file = task({random_.next(), 0}, send, std::move(roster));
    file->durable = true;
    return {.tasks = {file}};
  }

  Collective draw_collective(const Roster& roster, int packets) {
    using enum CollectiveKind;
    const int ranks = roster.ranks();
    while (true) {
      Collective collective;
      collective.kind = one_of(
          random_, {kAllReduce, kAllReduce, kAllReduce, kAllReduce, kReduceScatter, kAllGather,
                    kBroadcast, kAllToAll, kBarrier, kSend, kPermutation, kGather});
      if (collective.kind == kSend && roster.members() > 2) continue;
      collective.algorithm = draw_algorithm();
      collective.root = between(random_, 0, ranks - 1);
      collective.peer = between(random_, 0, ranks - 1);
      const bool is_sum = collective.kind == kAllReduce || collective.kind == kReduceScatter;
      const bool has_parts = collective.kind == kReduceScatter || collective.kind == kAllGather ||
                             collective.kind == kAllToAll;
      collective.element = is_sum ? Element::kFloat32 : Element::kByte;
      const double share = 1.0 / ranks / (has_parts ? ranks : 1);
      collective.count = draw_bytes(packets * share) / size_of(collective.element);
      if (collective.kind == kBarrier) collective.count = 0;
      if (collective.kind == kSend &&
          roster.member_of(collective.root) == roster.member_of(collective.peer)) {
        continue;
      }
      if (validate(collective, roster)) return collective;
    }
  }

 private:
  std::shared_ptr<sim::Task> task(OperationId id, const Collective& collective,
                                  std::shared_ptr<const Roster> roster) {
    return std::make_shared<sim::Task>(sim::Task{.id = id,
                                                 .collective = collective,
                                                 .roster = std::move(roster),
                                                 .data_seed = random_.next(),
                                                 .timeout = plan_.timeout});
  }

  std::shared_ptr<const Roster> draw_roster(int count, int most_ranks_per_host) {
    std::vector<HostId> hosts(plan_.shape().hosts());
    std::iota(hosts.begin(), hosts.end(), 0);
    random_.shuffle(hosts);
    hosts.resize(count);
    std::vector<HostId> host_of_rank;
    for (const HostId host : hosts) {
      host_of_rank.insert(host_of_rank.end(), between(random_, 1, most_ranks_per_host), host);
    }
    if (random_.chance(0.3)) random_.shuffle(host_of_rank);
    return std::make_shared<const Roster>(std::move(*Roster::make(host_of_rank, plan_.shape())));
  }

  // Mostly large, but often at an edge: nothing, less than a packet, or whole packets.
  uint64_t draw_bytes(double packets) {
    const uint64_t slot = plan_.scenario.settings.slot_bytes();
    const auto most = static_cast<uint64_t>(packets * static_cast<double>(slot)) + 1;
    const double edge = random_.unit();
    if (edge < 0.03) return 0;
    if (edge < 0.12) return 1 + random_.below(slot);
    const uint64_t bytes = most / 4 + random_.below(most);
    return edge < 0.3 ? (bytes / slot + 1) * slot : bytes;
  }

  // kAutoFixed has no plan that kAuto lacks.
  Algorithm draw_algorithm() {
    using enum Algorithm;
    return one_of(random_,
                  {kAuto, kRing, kHalvingDoubling, kRecursiveDoubling, kCirculant, kTwoLevel});
  }

  const Plan& plan_;
  Random& random_;
};

}  // namespace

Session draw_group(const Plan& plan, Random& random, int hosts, int operations, int packets) {
  return WorkDrawer(plan, random).collectives(hosts, operations, packets);
}

Collective draw_collective(const Plan& plan, Random& random, const Roster& roster, int packets) {
  return WorkDrawer(plan, random).draw_collective(roster, packets);
}

void draw_work(Plan& plan, Random& random, int scale) {
  WorkDrawer drawer(plan, random);
  const int hosts = plan.shape().hosts();
  const int load = Random(mix(plan.scenario.seed, 4)).chance(0.05) ? 10 : 1;
  const int packets = scale * load * one_of(random, {30, 100, 100, 300});
  for (int groups = between(random, 1, 3); groups > 0; --groups) {
    const int members = random.chance(0.3) ? 2 : between(random, 1, hosts);
    plan.fault_phase.push_back(drawer.collectives(members, between(random, 1, 4), packets));
  }
  for (int files = between(random, 0, 3); files > 0; --files) {
    plan.fault_phase.push_back(drawer.file(packets));
  }
  for (Session& session : plan.fault_phase) {
    session.start = up_to(random, plan.fault_phase_ends * 3 / 4);
  }

  plan.recovery_phase = {drawer.collectives(hosts, 1, 100), drawer.file(10)};
  // Sending a file again must finish it if it failed, and must not deliver it again if it did not.
  for (const Session& session : plan.fault_phase) {
    if (session.is_file()) plan.recovery_phase.push_back({.tasks = session.tasks});
  }

  // Every task of the recovery phase must succeed, so its timeout is generous.
  for (Session& session : plan.recovery_phase) {
    for (auto& task : session.tasks) {
      auto patient = std::make_shared<sim::Task>(*task);
      patient->timeout = 2000 * plan.round_trip;
      task = std::move(patient);
    }
  }
}

}  // namespace weft::soak
