#include <algorithm>
#include <array>
#include <map>
#include <vector>

#include "core/collective/opening.h"
#include "lab/soak/checker.h"

namespace weft::soak {
namespace {

// Every party learns the outcome within the timeout, counted from the last progress that any host
// shows for its operation or one queued before it. That holds during the faults too: a host may
// count from its first restart since, and ranks from when their daemon stopped running, but no
// restart after that puts anything off. Only files may count from the end of the fault phase.
class NothingHangs final : public Checker {
 public:
  explicit NothingHangs(RunState& state)
      : Checker("nothing hangs", state),
        daemons_(state.plan.scenario.settings.shape.hosts()),
        disks_(daemons_.size()) {}

  void task_begun(HostId host, const sim::Task& task, Instant now) override {
    waiting_[{host, task.id}] = {&task};
    moved_at_[task.id] = now;
    if (!task.durable) return;
    for (const HostId end : ends_of(task)) watch_disk(end);
  }

  // A call that was made while the daemon was away counts from when a daemon first hears of it.
  void submitted(HostId host, const Request& request, Instant now) override {
    const auto found = waiting_.find({host, request.id});
    if (found == waiting_.end()) return;
    Wait& wait = found->second;
    wait.participants = request.participants;
    wait.streams = static_cast<int>(request.schedule.outgoing_words());
    if (!std::exchange(wait.was_submitted, true)) note_move(request.id, now);
    if (std::exchange(wait.was_dropped, false)) wait.restarts.push_back(now);
  }

  void replanned(HostId host, const OperationId& id, Instant) override {
    const auto wait = waiting_.find({host, id});
    if (wait == waiting_.end()) return;
    wait->second.progress = wait->second.streams_finished = 0;
    wait->second.acknowledged.clear();
  }

  // A daemon may die before it hears that bytes were saved. Its successor is then the first to be
  // told, which is progress even while the operation's total is still below its old peak.
  void stream_acknowledged(HostId host, const OperationId& id, int stream, uint64_t offset,
                           Instant now) override {
    const auto wait = waiting_.find({host, id});
    if (wait == waiting_.end() || wait->second.task->durable) return;
    uint64_t& highest = wait->second.acknowledged[stream];
    if (offset > highest && !wait->second.restarts.empty()) note_move(id, now);
    highest = std::max(highest, offset);
  }

  // It may stop again before the next look.
  void node_started(NodeId node, Instant now) override {
    if (node.is_host()) {
      watch_daemon(node.index(), now);
    }
  }

  // What it has done since the last look would otherwise die with it.
  void node_killed(NodeId node, Instant now) override {
    if (!node.is_host()) return;
    for (auto& [key, wait] : waiting_) {
      if (key.first != node.index()) continue;
      if (has_moved(key.first, wait)) note_move(key.second, now);
      wait.bytes_received = 0;
      wait.was_dropped = wait.was_submitted;
    }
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
    const Instant now = state_.fabric.now();
    for (HostId id = 0; id < std::ssize(daemons_); ++id) {
      watch_daemon(id, now);
    }
    if (now < next_look_) return;
    next_look_ = now + plan.timeout / 64;
    for (auto& [key, wait] : waiting_) {
      if (has_moved(key.first, wait)) note_move(key.second, now);
      wait.looked_at = now;
    }
    for (const auto& [key, wait] : waiting_) {
      if (awaits_roll_call(key.first, wait)) continue;
      // Packets that are on their way may be progress that nobody shows yet.
      const Instant since = counted_from(key.first, wait);
      if (now <= since + wait.task->timeout + 10 * plan.round_trip) continue;
      report_violation("host{} still waits for {:x}/{}, which last moved at {:.1f}", key.first,
                       key.second.group, key.second.sequence, state_.in_round_trips(since));
    }
  }

 private:
  struct Wait {
    const sim::Task* task;
    uint64_t progress = 0;
    const Participants* participants = nullptr;  // Valid while the daemon has the operation.
    int streams = 0;
    uint64_t streams_finished = 0;
    uint64_t disk_steps = 0;
    uint64_t bytes_received = 0;  // By its host, for any operation.
    Instant looked_at{};
    bool was_submitted = false;
    bool was_dropped = false;       // By a daemon that died.
    std::vector<Instant> restarts;  // When it was submitted again after that.

    std::map<int, uint64_t> acknowledged;  // By outgoing stream, to any of its host's daemons.
  };

  struct Daemon {
    bool is_running = true;
    Instant changed_at{};  // When it last began or ceased to run.
  };

  // When a disk really works, whatever any daemon says of it.
  struct DiskWork {
    std::multimap<Instant, Instant> coming;  // From when to when.
    Instant busy_until = Instant::min();     // With what has begun.

    Instant last_at(Instant now) {
      for (; !coming.empty() && coming.begin()->first <= now; coming.erase(coming.begin())) {
        busy_until = std::max(busy_until, coming.begin()->second);
      }
      return std::min(busy_until, now);
    }
  };

  static std::array<HostId, 2> ends_of(const sim::Task& file) {
    return {file.roster->host_of(0), file.roster->host_of(1)};
  }

  void watch_disk(HostId host) {
    state_.fabric.host(host).disk().watch_work([this, host](Duration begins, Duration ends) {
      const Instant now = state_.fabric.now();
      disks_[host].coming.emplace(now + begins, now + ends);
      disks_[host].last_at(now);
    });
  }

  // Only the sender knows which work it waits for, and when it heard of it. But it is believed only
  // if a disk at either end has really worked, and lately enough for the news to be on its way.
  // Faults may hold that news up.
  bool has_a_disk_worked(const sim::Task& task, Instant now) {
    Instant latest = state_.origin + state_.plan.fault_phase_ends;
    for (const HostId end : ends_of(task)) latest = std::max(latest, disks_[end].last_at(now));
    return now <= latest + task.timeout / 2;
  }

  // No daemon has had such a call, so its time is that of the roll call, which is judged itself.
  bool awaits_roll_call(HostId host, const Wait& wait) const {
    const OperationId& id = wait.task->id;
    const auto first = waiting_.find({host, {id.group, kOpeningSequence}});
    return !wait.was_submitted && id.sequence != kOpeningSequence && first != waiting_.end() &&
           are_in_one_queue(id, first->first.second) &&
           first->second.task->collective.kind == CollectiveKind::kRollCall;
  }

  void note_move(const OperationId& id, Instant at) { moved_at_[id] = std::max(moved_at_[id], at); }

  void watch_daemon(HostId id, Instant now) {
    Daemon& daemon = daemons_[id];
    const bool is_running = state_.fabric.host(id).is_running();
    if (std::exchange(daemon.is_running, is_running) != is_running) {
      daemon.changed_at = now;
    }
  }

  Instant counted_from(HostId host, const Wait& wait) {
    const sim::Task& task = *wait.task;
    const Instant moved_at = last_moved_at(task.id);
    const Instant latest = std::max(moved_at, state_.origin + state_.plan.fault_phase_ends);
    if (task.durable) return latest;
    const Daemon& daemon = daemons_[host];
    // One that has just come back must end at once what is overdue.
    Instant since = std::max(moved_at, daemon.changed_at - (daemon.is_running ? task.timeout : 0s));
    const auto restart = std::ranges::upper_bound(wait.restarts, moved_at);
    if (restart != wait.restarts.end()) since = std::max(since, *restart);
    return std::min(since, latest);
  }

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
      const bool has_worked =
          changes(wait.disk_steps, file.disk_steps) && has_a_disk_worked(task, now);
      return changes(wait.progress,
                     file.bytes_saved + file.bytes_delivered + static_cast<uint64_t>(file.phase)) ||
             has_worked;
    }
    for (const OperationReport& report :
         host->operations(state_.fabric.host(id).clock().read(now))) {
      if (report.id != task.id) continue;
      // Bytes beyond a gap are progress too, and only the host's counter shows them. It counts for
      // all operations, so this one must also claim to have moved.
      const bool has_received =
          changes(wait.bytes_received, host->counters().bytes_received) &&
          now - report.since_progress >= wait.looked_at - state_.plan.round_trip;
      // A restarted sender learns again how far it had come, which is no progress. But one stream
      // may finish, which it does only once, while the total is still below its old peak.
      uint64_t finished = 0;
      for (int stream = 0; stream < wait.streams; ++stream) {
        finished += wait.participants->delivery(stream) == Delivery::kFinished ? 1 : 0;
      }
      const bool has_finished =
          changes(wait.streams_finished, std::max(wait.streams_finished, finished));
      return changes(wait.progress, std::max(wait.progress, report.bytes_done)) || has_received ||
             has_finished;
    }
    return false;
  }

  std::map<std::pair<HostId, OperationId>, Wait> waiting_;
  std::map<OperationId, Instant> moved_at_;
  std::vector<Daemon> daemons_;
  std::vector<DiskWork> disks_;
  Instant next_look_;
};

}  // namespace

std::unique_ptr<Checker> check_nothing_hangs(RunState& state) {
  return std::make_unique<NothingHangs>(state);
}

}  // namespace weft::soak
