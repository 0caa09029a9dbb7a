#include "lab/soak/files/script_runner.h"

#include <algorithm>

#include "lab/soak/files/operator.h"

namespace weft::soak {
namespace {

std::shared_ptr<const sim::Task> task_for(const SharedName& name, const FileStep& step) {
  auto task = std::make_shared<sim::Task>(name.versions[step.version]);
  task->timeout = step.timeout;
  if (step.kind == FileStep::kAsk) task->id.sequence = sim::kAskAboutFile;
  if (step.kind == FileStep::kCancel) task->id.sequence = sim::kCancelFile;
  return task;
}

}  // namespace

void ScriptRunner::start(Instant origin) {
  const auto open = [&](const SharedName& name, const FileScript& script) {
    ++scripts_open_;
    schedule({&name, &script}, origin);
  };
  for (const SharedName& name : state_.plan.shared_names) {
    if (state_.is_recovery_phase) {
      open(name, name.recovery_phase);
    } else {
      for (const FileScript& script : name.fault_phase) open(name, script);
    }
  }
}

bool ScriptRunner::claim(const sim::Ending& ending) {
  const auto request = requests_.extract({ending.host, ending.task->id});
  if (!request) return false;
  const Position position = request.mapped();
  for (const auto& checker : checkers_) {
    checker->file_request_ended(*position.name, position.step(), ending);
  }
  schedule(position.next(), ending.time);
  return true;
}

void ScriptRunner::schedule(Position position, Instant earliest) {
  if (position.index == position.script->size()) {
    --scripts_open_;
    return;
  }
  const HostId id = host_of(*position.name, position.step());
  const Instant time = std::max(earliest, state_.fabric.now()) + position.step().pause;
  state_.fabric.host(id).at(time, [this, position, id] { take_step(position, id); });
}

void ScriptRunner::take_step(Position position, HostId id) {
  sim::SimulatedHost& host = state_.fabric.host(id);
  const FileStep& step = position.step();
  const auto announce = [&] {
    for (const auto& checker : checkers_) checker->file_step(*position.name, step, host.now());
  };
  if (step.is_request()) {
    // A request is left out if another script is waiting for the same one.
    const std::shared_ptr<const sim::Task> task = task_for(*position.name, step);
    if (requests_.try_emplace({id, task->id}, position).second) {
      announce();
      return host.begin(task);
    }
  } else if (interfere(state_.plan, *position.name, step, host.disk())) {
    announce();
  }
  schedule(position.next(), host.now());
}

}  // namespace weft::soak
