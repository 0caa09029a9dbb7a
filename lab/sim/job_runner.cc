#include "lab/sim/job_runner.h"

#include "core/base/random.h"

namespace weft::sim {
namespace {

std::shared_ptr<const Roster> roster_of(std::span<const HostId> hosts, int ranks_per_host,
                                        const Shape& shape, Duration round_trip = 0s) {
  std::vector<HostId> host_of_rank;
  for (const HostId host : hosts) host_of_rank.insert(host_of_rank.end(), ranks_per_host, host);
  return std::make_shared<const Roster>(std::move(*Roster::make(host_of_rank, shape, round_trip)));
}

Collective uneven_all_to_all(const Workload& workload, int step, int group) {
  Collective call{.kind = CollectiveKind::kUnevenAllToAll, .element = Element::kByte};
  const int ranks = workload.job().hosts_per_group();
  for (int from = 0; from < ranks; ++from) {
    const std::vector<uint64_t>& sent = call.pair_counts[from].sent =
        workload.parts_sent(step, group, from);
    for (int to = 0; to < ranks; ++to) call.pair_counts[to].received.push_back(sent[to]);
  }
  return call;
}

Collective collective_of(const Workload& workload, int step, int group) {
  const Job& job = workload.job();
  const auto bytes = static_cast<uint64_t>(job.size);
  const auto of_bytes = [](CollectiveKind kind, uint64_t count) {
    return Collective{.kind = kind, .element = Element::kByte, .count = count};
  };
  const auto in_parts = [&](CollectiveKind kind) {
    const auto count = static_cast<uint64_t>(workload.part_bytes() / size_of(job.type));
    return Collective{.kind = kind, .element = job.type, .count = count};
  };
  switch (job.kind) {
    case JobKind::kAllReduce:
      return {.algorithm = job.algorithm, .element = job.type, .count = bytes / size_of(job.type)};
    case JobKind::kReduceScatter:
      return in_parts(CollectiveKind::kReduceScatter);
    case JobKind::kAllGather:
      return in_parts(CollectiveKind::kAllGather);
    case JobKind::kUnevenAllToAll:
      return uneven_all_to_all(workload, step, group);
    case JobKind::kAllToAll:
      return of_bytes(CollectiveKind::kAllToAll, workload.part_bytes());
    case JobKind::kPermutation:
      return of_bytes(CollectiveKind::kPermutation, bytes);
    case JobKind::kIncast:
      return of_bytes(CollectiveKind::kGather, bytes);
    default:
      return {.kind = CollectiveKind::kSend, .element = Element::kByte, .root = 0, .peer = 1};
  }
}

}  // namespace

JobRunner::JobRunner(const Scenario& scenario, int index, Fabric& fabric, Instant origin)
    : scenario_(scenario),
      index_(index),
      steps_(scenario, index),
      fabric_(fabric),
      origin_(origin),
      rank_of_host_(scenario.settings.shape.hosts()) {
  for (int rank = 0; rank < std::ssize(workload_.ranks()); ++rank) {
    rank_of_host_[workload_.ranks()[rank]] = rank;
  }
  for (int group = 0; group < workload_.job().groups; ++group) {
    groups_.push_back({mix(scenario.seed, index) + mix(group),
                       roster_of(workload_.group(group), workload_.job().ranks_per_host,
                                 scenario.known_shape())});
  }
  if (workload_.job().survive) {
    survivors_.emplace(tasks_of(0), scenario.known_shape(), steps_, fabric, origin);
  }
  release();
}

Task JobRunner::task_of(int step, int group) const {
  return {.job = index_,
          .job_name = workload_.job().name,
          .id = {groups_[group].id, static_cast<uint64_t>(step - first_step_of_group_)},
          .collective = collective_of(workload_, step, group),
          .roster = groups_[group].roster,
          .data_seed = workload_.step_seed(step, group),
          .timeout = workload_.job().timeout,
          .durable = workload_.job().durable};
}

std::vector<std::shared_ptr<const Task>> JobRunner::tasks_of(int step) const {
  std::vector<std::shared_ptr<const Task>> tasks;
  if (workload_.job().kind != JobKind::kTransfers) {
    for (int group = 0; group < std::ssize(groups_); ++group) {
      tasks.push_back(std::make_shared<const Task>(task_of(step, group)));
    }
    return tasks;
  }

  // Each transfer is a group of its own, so that one's failure leaves the others alone.
  const Task common = task_of(step, 0);
  for (const Transfer& transfer : workload_.transfers(step)) {
    Task task = common;
    task.transfer = static_cast<int>(tasks.size());
    task.data_seed = mix(common.data_seed, task.transfer);
    task.id = {task.data_seed, 0};
    task.collective.count = transfer.bytes;
    task.roster = roster_of({{transfer.from, transfer.to}}, 1, scenario_.known_shape());
    tasks.push_back(std::make_shared<const Task>(std::move(task)));
  }
  return tasks;
}

// Rank 0 draws the id, and with it hands round what its host has measured.
void JobRunner::regroup() {
  first_step_of_group_ = steps_.step();
  for (int group = 0; group < std::ssize(groups_); ++group) {
    const std::span<const HostId> hosts = workload_.group(group);
    const Host* first = fabric_.host(hosts.front()).machine();
    groups_[group] = {mix(groups_[group].id, first_step_of_group_),
                      roster_of(hosts, workload_.job().ranks_per_host, scenario_.known_shape(),
                                first != nullptr ? first->round_trip_for_new_group() : 0s)};
  }
}

void JobRunner::release() {
  const int step = steps_.step();
  if (step > 0 && step == workload_.job().regroup_at) regroup();
  const Instant release = origin_ + steps_.release(fabric_.now() - origin_);
  if (survivors_) {
    for (const HostId id : workload_.ranks()) {
      survivors_->release(id, release + workload_.lateness(step, rank_of_host_[id]));
    }
    return go_on_if_step_is_over();
  }
  for (const std::shared_ptr<const Task>& task : tasks_of(step)) {
    for (const HostId id : task->roster->hosts()) {
      SimulatedHost& host = fabric_.host(id);
      host.at(release + workload_.lateness(step, rank_of_host_[id]),
              [&host, task] { host.begin(task); });
      ++endings_left_;
      if (task->durable) break;  // A file's receiver needs no application.
    }
  }
}

void JobRunner::note(const Ending& ending) {
  if (ending.flaw) steps_.note_wrong_results(1);
  if (survivors_) {
    survivors_->note(ending);
  } else {
    steps_.note_end(ending.time - origin_, ending.status);
    steps_.note_transfer_end(ending.task->transfer, ending.time - origin_);
    --endings_left_;
  }
  go_on_if_step_is_over();
}

void JobRunner::join_accounts() {
  if (workload_.job().kind == JobKind::kTransfers || survivors_) return;
  for (int group = 0; group < std::ssize(groups_); ++group) {
    const OperationId id = task_of(steps_.step(), group).id;
    std::vector<CallAccount> accounts;
    for (const HostId each : groups_[group].roster->hosts()) {
      const Host* host = fabric_.host(each).machine();
      if (host == nullptr) continue;
      const CallAccount* account = host->ledger().find(id.group, folded(id.sequence));
      if (account != nullptr) accounts.push_back(*account);
    }
    if (!accounts.empty()) steps_.current().add_call(accounts, scenario_.settings.shape);
  }
}

void JobRunner::go_on_if_step_is_over() {
  if (endings_left_ > 0 || steps_.awaits_hosts()) return;
  join_accounts();
  steps_.end_step();
  if (!is_over()) release();
}

void JobRunner::abandon(const Error& error) {
  if (is_over()) return;
  steps_.note_end(fabric_.now() - origin_, error);
  steps_.end_step();
}

}  // namespace weft::sim
