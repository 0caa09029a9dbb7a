#include "lab/soak/session_driver.h"

#include <algorithm>

#include "lab/soak/draws.h"

namespace weft::soak {
namespace {

bool is_roll_call(const std::shared_ptr<const sim::Task>& task) {
  return task->collective.kind == CollectiveKind::kRollCall;
}

}  // namespace

void SessionDriver::start(Instant origin) {
  for (const HostId host : session_.hosts()) {
    const Duration lag =
        session_.other_calls.contains(host) ? session_.other_calls_lag : Duration();
    call_more(host, origin + session_.start + lag);
    if (session_.is_file()) break;  // A receiver needs no application.
  }
  for (const Rejoin& rejoin : session_.rejoins) {
    at(rejoin.host, origin + rejoin.crashes_at,
       [this, rejoin, origin] { crash(rejoin.host, origin + rejoin.returns_at); });
  }
}

void SessionDriver::task_ended(const sim::Ending& ending) {
  --pending_;
  Ranks& ranks = ranks_[ending.host];
  if (std::erase(ranks.in_flight, ending.task) == 0) return;  // Its ranks have crashed since.
  ranks.has_failed |= !ending.status;
  if (ranks.has_failed) return;
  call_more(ending.host, ending.time);
  if (session_.leaves_early && ranks.in_flight.empty()) {
    state_.fabric.host(ending.host).applications().leave(ending.task->id.group);
  }
}

void SessionDriver::call_more(HostId host, Instant earliest) {
  Ranks& ranks = ranks_[host];
  while (std::ranges::count(ranks.in_flight, false, is_roll_call) < session_.depth &&
         ranks.next < session_.tasks.size()) {
    auto task = task_for(host, ranks.next++);
    if (!sim::takes_part(*task, host)) continue;
    // As in the library, a roll call is begun together with the collective that follows it.
    std::vector<std::shared_ptr<const sim::Task>> tasks;
    tasks.push_back(task);
    if (is_roll_call(task)) tasks.push_back(task_for(host, ranks.next++));
    // Half of the calls that join others in flight follow them at once.
    const bool idles = ranks.in_flight.empty() || random_.chance(0.5);
    ranks.last_call = std::max({ranks.last_call, earliest, state_.fabric.now()}) +
                      (idles ? up_to(random_, session_.pause) : Duration());
    ranks.in_flight.insert(ranks.in_flight.end(), tasks.begin(), tasks.end());
    at(host, ranks.last_call, [this, host, incarnation = ranks.incarnation, tasks] {
      for (const auto& each : tasks) begin(host, incarnation, each);
    });
  }
}

std::shared_ptr<const sim::Task> SessionDriver::task_for(HostId host, size_t position) const {
  if (session_.is_file()) return session_.tasks[position];
  auto task = std::make_shared<sim::Task>(*session_.tasks[position]);
  task->collective = session_.call_of(host, position);
  if (!session_.has_new_input) return task;
  task->edition = ranks_.at(host).incarnation;
  task->editions.assign(task->roster->members(), 1);
  for (const Rejoin& rejoin : session_.rejoins) {
    ++task->editions[task->roster->member_at(rejoin.host)];
  }
  return task;
}

void SessionDriver::begin(HostId host, int incarnation,
                          const std::shared_ptr<const sim::Task>& task) {
  const Ranks& ranks = ranks_[host];
  if (ranks.incarnation != incarnation || ranks.has_failed) return;
  ++pending_;
  sim::SimulatedHost& node = state_.fabric.host(host);
  for (const auto& checker : checkers_) checker->task_begun(host, *task, node.now());
  node.begin(task);
}

void SessionDriver::crash(HostId host, Instant returns_at) {
  sim::SimulatedHost& node = state_.fabric.host(host);
  node.applications().crash(session_.tasks.front()->id.group, node.now());
  ranks_[host] = {.incarnation = ranks_[host].incarnation + 1};
  call_more(host, returns_at);
}

void SessionDriver::at(HostId host, Instant time, sim::SimulatedNode::Action action) {
  ++pending_;
  state_.fabric.host(host).at(time, [this, action = std::move(action)] {
    --pending_;
    action();
  });
}

}  // namespace weft::soak
