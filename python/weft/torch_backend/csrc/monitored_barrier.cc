#include "monitored_barrier.h"

#include <cmath>

#include "interpreter.h"

namespace weft::pytorch {
namespace {

// Each rank tells rank 0 that it has come, and is told whether all have. A late rank's two messages
// stay posted, so that it hears of the failure and the next barrier's messages meet each other.
std::shared_ptr<Task> pass_flag(Group& group, weft_kind kind, int peer,
                                const std::shared_ptr<bool>& flag, Seconds timeout) {
  std::shared_ptr<Task> task = group.start({.name = "monitored_barrier",
                                            .kind = kind,
                                            .inputs = {.list = {{flag.get(), 1}}},
                                            .outputs = {.list = {{flag.get(), 1}}},
                                            .rank = peer,
                                            .tag = kTagOfMonitoredBarriers,
                                            .timeout = timeout + group.timeout()});
  if (kind == WEFT_RECEIVE) group.ask_for(*task);
  task->keep_until_end(flag);
  task->abandon();  // Until it is awaited.
  return task;
}

bool has_come_by(Task& arrival, Instant deadline) {
  while (!arrival.advance(slice_until(deadline)) && now() < deadline) {
    interpreter::run_signal_handlers();
  }
  arrival.throw_if_failed();
  return arrival.has_ended();
}

void monitor(Group& group, Seconds timeout, bool names_all) {
  const Instant deadline = now() + timeout;
  std::vector<std::shared_ptr<Task>> arrivals;
  for (int rank = 1; rank < group.size(); ++rank) {
    arrivals.push_back(pass_flag(group, WEFT_RECEIVE, rank, std::make_shared<bool>(), timeout));
  }
  std::string missing;
  for (const std::shared_ptr<Task>& arrival : arrivals) {
    if (!has_come_by(*arrival, deadline) && (names_all || missing.empty())) {
      missing += (missing.empty() ? "" : ", ") + std::to_string(arrival->peer());
    }
  }
  const auto have_all_come = std::make_shared<bool>(missing.empty());
  std::vector<std::shared_ptr<Task>> verdicts;
  for (const std::shared_ptr<Task>& arrival : arrivals) {
    const auto verdict = pass_flag(group, WEFT_SEND, arrival->peer(), have_all_come, timeout);
    if (arrival->has_ended()) verdicts.push_back(verdict);
  }
  for (const std::shared_ptr<Task>& verdict : verdicts) verdict->await();
  if (missing.empty()) return;
  if (timeout == Seconds()) {
    throw Error(WEFT_TIMED_OUT, "Rank 0 timed out in monitoredBarrier after 0 ms");
  }
  throw error(WEFT_TIMED_OUT, names_all ? "Ranks " : "Rank ", missing,
              " failed to pass monitoredBarrier in ", std::llround(1000 * timeout.count()), " ms");
}

}  // namespace

void monitored_barrier(Group& group, Seconds timeout, bool names_all) {
  if (group.rank() == 0) return monitor(group, timeout, names_all);
  try {
    const auto have_all_come = std::make_shared<bool>();
    const auto arrival = pass_flag(group, WEFT_SEND, 0, std::make_shared<bool>(), timeout);
    const auto verdict = pass_flag(group, WEFT_RECEIVE, 0, have_all_come, timeout);
    arrival->await();
    verdict->await();
    if (!*have_all_come) {
      throw Error(WEFT_TIMED_OUT, "a rank has not come in time: rank 0 names it");
    }
  } catch (const Error& failure) {
    throw failure.reworded("Rank " + std::to_string(group.rank()) +
                           " successfully reached monitoredBarrier, but received errors while "
                           "waiting for send/recv from rank 0: " +
                           failure.message());
  }
}

}  // namespace weft::pytorch
