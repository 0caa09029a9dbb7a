#include <algorithm>
#include <map>

#include "lab/soak/checker.h"

namespace weft::soak {
namespace {

// Every party learns the outcome within the timeout, counted from the last progress that any host
// shows for its operation or one queued before it, or from the end of the fault phase, in
// which pauses and restarts stop clocks.
class NothingHangs final : public Checker {
 public:
  explicit NothingHangs(RunState& state) : Checker("nothing hangs", state) {}

  void task_begun(HostId host, const sim::Task& task, Instant now) override {
    waiting_[{host, task.id}] = {&task};
    moved_at_[task.id] = now;
  }

  void task_ended(const sim::Ending& ending) override {
    waiting_.erase({ending.host, ending.task->id});
    // The bytes that end a task arrive between two looks, and no later look can see them.
    if (ending.status) {
      moved_at_[ending.task->id] = std::max(moved_at_[ending.task->id], ending.time);
    }
  }

  void look() override {
    const Plan& plan = state_.plan;
    if (state_.now() < plan.fault_phase_ends || state_.fabric.now() < next_look_) return;
    const Instant now = state_.fabric.now();
    next_look_ = now + plan.timeout / 64;
    for (auto& [key, wait] : waiting_) {
      if (has_moved(key.first, wait)) moved_at_[key.second] = now;
      wait.looked_at = now;
    }
    for (const auto& [key, wait] : waiting_) {
      // Packets that are on their way may be progress that nobody shows yet.
      const Instant since =
          std::max(last_moved_at(key.second), state_.origin + plan.fault_phase_ends);
      if (now <= since + wait.task->timeout + 10 * plan.round_trip) continue;
      report_violation("host{} still waits for {:x}/{}, which last moved at {:.1f}", key.first,
                       key.second.group, key.second.sequence, state_.in_round_trips(since));
    }
  }

 private:
  struct Wait {
    const sim::Task* task;
    uint64_t progress = 0;
    uint64_t bytes_received = 0;  // By its host, for any operation.
    Instant looked_at{};
  };

  Instant last_moved_at(const OperationId& id) {
    Instant latest = moved_at_[id];
    for (const auto& earlier : state_.plan.session_of(id.group).tasks) {
      if (earlier->id == id) break;
      if (are_in_one_queue(earlier->id, id)) latest = std::max(latest, moved_at_[earlier->id]);
    }
    return latest;
  }

  bool has_moved(HostId id, Wait& wait) {
    const auto changes = [](uint64_t& last, uint64_t next) {
      return std::exchange(last, next) != next;
    };
    const sim::Task& task = *wait.task;
    const Instant now = state_.fabric.now();
    Host* host = state_.fabric.host(id).machine();
    if (host == nullptr) return false;
    if (task.durable) {
      const FileProgress file = host->files().progress(task.id.group).value_or(FileProgress());
      return changes(wait.progress, file.bytes_saved + file.bytes_delivered + file.disk_steps +
                                        static_cast<uint64_t>(file.phase));
    }
    for (const OperationReport& report :
         host->operations(state_.fabric.host(id).clock().read(now))) {
      if (report.id != task.id) continue;
      // Bytes beyond a gap are progress too, and only the host's counter shows them. It counts for
      // all operations, so this one must also claim to have moved.
      const bool has_received =
          changes(wait.bytes_received, host->counters().bytes_received) &&
          now - report.since_progress >= wait.looked_at - state_.plan.round_trip;
      return changes(wait.progress, report.bytes_done) || has_received;
    }
    return false;
  }

  std::map<std::pair<HostId, OperationId>, Wait> waiting_;
  std::map<OperationId, Instant> moved_at_;
  Instant next_look_;
};

}  // namespace

std::unique_ptr<Checker> check_nothing_hangs(RunState& state) {
  return std::make_unique<NothingHangs>(state);
}

}  // namespace weft::soak
