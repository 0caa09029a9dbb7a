#include "lab/sim/surviving_job.h"

#include "core/membership/succession.h"

namespace weft::sim {

SurvivingJob::SurvivingJob(const std::vector<std::shared_ptr<const Task>>& first_tasks,
                           const Shape& shape, StepSequencer& steps, Fabric& fabric, Instant origin)
    : shape_(shape), steps_(steps), fabric_(fabric), origin_(origin) {
  for (int group = 0; group < std::ssize(first_tasks); ++group) {
    const std::shared_ptr voting = VotingGroup::make(*first_tasks[group], /*has_parent=*/false);
    const auto first = std::make_shared<Generation>(Generation{group, voting});
    for (const HostId host : voting->vote->roster->hosts()) {
      programs_[host].generation = first;
      fabric.host(host).voters().join(voting);  // At once, since a fault may be due now too.
      tell_voters(host, [](Voters&) {});
    }
  }
}

void SurvivingJob::tell_voters(HostId host, std::function<void(Voters&)> order) {
  SimulatedHost& node = fabric_.host(host);
  node.at(fabric_.now(), [&node, order = std::move(order)] {
    order(node.voters());
    node.hand_in();
  });
}

void SurvivingJob::release(HostId host, Instant time) {
  if (steps_.has_left(host)) return;
  Program& program = programs_.at(host);
  program.step = steps_.step();
  program.released_at = time;
  if (program.exit) return end_step(host, time);
  if (program.phase == Program::Phase::kIdle) begin_next(host, time);
}

void SurvivingJob::begin_next(HostId host, Instant time) {
  Program& program = programs_.at(host);
  Generation& generation = *program.generation;
  const uint64_t sequence = program.next_sequence++;
  std::shared_ptr<const Task>& task = generation.latest[sequence % 2];
  if (task == nullptr || task->id.sequence != sequence) {
    Task next = *generation.voting->vote;
    next.id.sequence = sequence;
    // Bytes that are left from an attempt in another group must not pass for these.
    next.data_seed =
        mix(steps_.workload().step_seed(static_cast<int>(program.step), generation.group),
            next.id.group);
    if (sequence % 2 == 1) next.collective = {.kind = CollectiveKind::kBarrier};
    task = std::make_shared<const Task>(std::move(next));
  }
  program.phase = Program::Phase::kInStep;
  SimulatedHost& node = fabric_.host(host);
  node.at(time, [&node, task] {
    if (node.voters().are_in(task->id.group)) node.begin(task);
  });
}

void SurvivingJob::note(const Ending& ending) {
  const HostId host = ending.host;
  Program& program = programs_.at(host);
  const std::shared_ptr<const Task>& vote = program.generation->voting->vote;
  if (program.exit || ending.task->id.group != vote->id.group) return;
  if (ending.task == vote) {
    if (!ending.status) {
      program.exit = ending.status.error();
      end_step(host, ending.time);
    } else if (ending.successor) {
      move_on(host, *ending.successor, ending.time);
    } else if (program.phase == Program::Phase::kIdle) {
      shrink(host);
    }
  } else if (!ending.status) {
    shrink(host);
  } else if (ending.task->collective.kind == CollectiveKind::kBarrier) {
    end_step(host, ending.time);
  } else {
    program.steps_held = program.step + 1;
    program.summed_in = vote->id.group;
    begin_next(host, fabric_.now());
  }
}

void SurvivingJob::shrink(HostId host) {
  Program& program = programs_.at(host);
  program.phase = Program::Phase::kVoting;
  tell_voters(host, [group = program.generation->voting->vote->id.group,
                     held = program.steps_held](Voters& voters) { voters.shrink(group, held); });
}

std::shared_ptr<SurvivingJob::Generation> SurvivingJob::successor_of(
    Generation& parent, const membership::Successor& chosen) {
  std::shared_ptr<Generation>& heir = parent.successors[chosen];
  if (heir != nullptr) return heir;
  if (parent.successors.size() > 1) steps_.note_wrong_results(1);
  Task vote = *parent.voting->vote;
  std::vector<HostId> lost = parent.lost;
  for (const membership::Member member : chosen.lost) lost.push_back(vote.roster->hosts()[member]);
  vote.id.group = parent.voting->successor;
  vote.roster = std::make_shared<const Roster>(
      std::move(*Roster::make(hosts_in(chosen, *vote.roster), shape_)));
  return heir = std::make_shared<Generation>(Generation{
             parent.group, VotingGroup::make(std::move(vote), /*has_parent=*/true), lost});
}

void SurvivingJob::move_on(HostId host, const membership::Successor& successor, Instant time) {
  Program& program = programs_.at(host);
  const GroupId parent = program.generation->voting->vote->id.group;
  program.generation = successor_of(*program.generation, successor);
  program.next_sequence = 0;
  program.steps_held = successor.least_held;
  tell_voters(host, [parent, heir = program.generation->voting](Voters& voters) {
    voters.move_on(parent, heir);
  });
  if (successor.least_held > program.step) return end_step(host, time);
  begin_next(host, std::max(fabric_.now(), program.released_at));
}

void SurvivingJob::end_step(HostId host, Instant time) {
  Program& program = programs_.at(host);
  program.phase = Program::Phase::kIdle;
  steps_.note_host_end({host, time - origin_, program.exit ? Status(*program.exit) : Status(),
                        program.generation->lost, program.summed_in});
}

}  // namespace weft::sim
