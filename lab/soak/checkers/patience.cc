#include <algorithm>
#include <map>
#include <set>
#include <tuple>
#include <utility>

#include "lab/soak/checker.h"

namespace weft::soak {
namespace {

// A timeout means no progress. For that long, no new bytes of the operation or of one queued before
// it were acknowledged to its host, or to any host that this one waits for through however many
// others. Nor has its host restarted for the first time since then. Where nothing is broken, the
// checker of completion allows no timeout at all.
class Patience final : public Checker {
 public:
  explicit Patience(RunState& state) : Checker("patience", state) {}

  void task_begun(HostId host, const sim::Task& task, Instant now) override {
    if (!task.durable) parts_[{host, task.id}] = {.begun_at = now};
  }

  void submitted(HostId host, const Request& request, Instant now) override {
    Part& part = parts_[{host, request.id}];
    if (std::exchange(part.was_dropped, false) && part.restarted_at <= part.moved_at) {
      part.restarted_at = now;
    }
    part.was_submitted = true;
    part.outgoing.clear();
    part.streams.clear();
    part.growing.clear();
    for (const Stream& stream : request.schedule.outgoing) {
      const StreamName name{request.id, host, stream.peer, stream.ordinal};
      part.outgoing.emplace_back(name, stream.grows ? kNoEnd : length_of(stream));
      note_stream(part, name, stream);
    }
    for (const Stream& stream : request.schedule.incoming) {
      note_stream(part, {request.id, stream.peer, host, stream.ordinal}, stream);
    }
  }

  void grown(HostId host, const OperationId& id, const Schedule& schedule,
             const ChangedStreams& changed) override {
    const auto part = parts_.find({host, id});
    if (part == parts_.end()) return;
    for (const int index : changed.outgoing) {
      const Stream& stream = schedule.outgoing[index];
      const StreamName name{id, host, stream.peer, stream.ordinal};
      auto& outgoing = part->second.outgoing;
      outgoing.resize(std::max<size_t>(outgoing.size(), index + 1));
      outgoing[index] = {name, kNoEnd};
      note_stream(part->second, name, stream);
    }
    for (const int index : changed.incoming) {
      const Stream& stream = schedule.incoming[index];
      note_stream(part->second, {id, stream.peer, host, stream.ordinal}, stream);
    }
  }

  void node_killed(NodeId node, Instant) override {
    for (auto& [key, part] : parts_) {
      if (NodeId::host(key.first) == node) part.was_dropped = part.was_submitted;
    }
  }

  void replanned(HostId host, const OperationId& id, Instant) override {
    if (const auto part = parts_.find({host, id}); part != parts_.end()) {
      part->second.acknowledged.clear();
    }
  }

  void stream_acknowledged(HostId host, const OperationId& id, int stream, uint64_t offset,
                           Instant now) override {
    const auto part = parts_.find({host, id});
    if (part == parts_.end()) return;
    // A restarted sender is told again of bytes that had been acknowledged before.
    uint64_t& acknowledged = part->second.acknowledged[stream];
    if (offset > acknowledged) part->second.moved_at = now;
    acknowledged = std::max(acknowledged, offset);
    const auto& [name, length] = part->second.outgoing[stream];
    if (offset == length) finished_.insert(name);
    if (length == kNoEnd) delivered_[name] = acknowledged;
  }

  void task_ended(const sim::Ending& ending) override {
    const sim::Task& task = *ending.task;
    if (task.durable) return;
    if (ending.status) {
      for (const auto& [name, peer] : parts_[{ending.host, task.id}].streams) {
        finished_.insert(name);
      }
    } else if (is_own_timeout(ending)) {
      judge(ending);
    }
    parts_.erase({ending.host, task.id});
  }

 private:
  // A host that can name a culprit gives up a little early, so that all hear that name.
  static constexpr double kLeastShareOfTimeout = 0.95;

  // Progress elsewhere is dated early by the time that a query and an acknowledgement take.
  static constexpr int kRoundTripsOfNews = 4;

  using StreamName = std::tuple<OperationId, HostId, HostId, uint16_t>;  // From, to, and ordinal.

  // One host's part in an operation, while its ranks wait for it.
  struct Part {
    Instant begun_at;
    Instant moved_at;
    Instant restarted_at;  // The first restart after `moved_at`, if it is later than that.
    bool was_submitted = false;
    bool was_dropped = false;                               // By a daemon that died.
    std::map<int, uint64_t> acknowledged;                   // By outgoing stream.
    std::vector<std::pair<StreamName, uint64_t>> outgoing;  // With its length.
    std::vector<std::pair<StreamName, HostId>> streams;     // Both ways, with the other end.
    std::map<StreamName, uint64_t> growing;  // Of those, the lengths that this host knows so far.
  };
  static constexpr uint64_t kNoEnd = UINT64_MAX;

  uint64_t length_of(const Stream& stream) const {
    return stream.length(state_.plan.scenario.settings.slot_bytes());
  }

  void note_stream(Part& part, const StreamName& name, const Stream& stream) const {
    if (stream.ranges.empty()) return;
    if (stream.grows && !part.growing.insert_or_assign(name, length_of(stream)).second) return;
    part.streams.emplace_back(name, stream.peer);
  }

  // Nobody waits for a stream that grows while it has delivered all that they know it to hold.
  bool is_awaited(const Part& part, const StreamName& name) const {
    if (finished_.contains(name)) return false;
    const auto length = part.growing.find(name);
    const auto delivered = delivered_.find(name);
    return length == part.growing.end() || delivered == delivered_.end() ||
           delivered->second < length->second;
  }

  // The first host to report an error is the one that gave up, and the others only pass it on. That
  // does not hold once ranks have given up on a daemon, which may go on without them.
  bool is_own_timeout(const sim::Ending& ending) {
    const GroupId group = ending.task->id.group;
    const Error& error = ending.status.error();
    if (error.code == ErrorCode::kUnavailable) unattended_.insert(group);
    // Late lanes hold back the outcome of the host that gave up, so another may report it sooner.
    if (state_.plan.scenario.delays.lane_lag > 0s &&
        error.message.find(" on " + host_name(ending.host) + " for ") == std::string::npos) {
      return false;
    }
    return reported_.insert({group, error.message}).second && error.code == ErrorCode::kTimedOut &&
           !unattended_.contains(group);
  }

  // All of a group's operations fail with the one that timed out, so any of them may be that one.
  void judge(const sim::Ending& ending) {
    const OperationId id = ending.task->id;
    Instant earliest = kNever;
    for (const auto& [key, part] : parts_) {
      if (key.first != ending.host || key.second.group != id.group) continue;
      earliest =
          std::min(earliest,
                   std::max({part.begun_at, part.restarted_at, last_progress(key.second, ending)}));
    }
    if (ending.time - earliest >= scaled(ending.task->timeout, kLeastShareOfTimeout)) return;
    report_violation(
        "{:x}/{} timed out on host{}, though it was called, resumed or advanced at {:.1f}: {}",
        id.group, id.sequence, ending.host, state_.in_round_trips(earliest),
        ending.status.error().message);
  }

  Instant last_progress(const OperationId& id, const sim::Ending& ending) const {
    const Duration now = ending.time - state_.origin;
    Instant latest;
    std::vector<std::pair<HostId, OperationId>> awaited = {{ending.host, id}};
    for (size_t next = 0; next < awaited.size(); ++next) {
      const auto [host, last] = awaited[next];
      for (const auto& [key, part] : parts_) {
        if (key.first != host || key.second > last || !are_in_one_queue(key.second, last)) continue;
        const Duration news = host == ending.host ? 0s : kRoundTripsOfNews * state_.plan.round_trip;
        latest = std::max(latest, part.moved_at - news);
        for (const auto& [name, peer] : part.streams) {
          const std::pair wait(peer, key.second);
          if (!is_awaited(part, name) || std::ranges::count(awaited, wait) > 0 ||
              state_.partitions.were_ever_apart(host, peer, now - ending.task->timeout, now)) {
            continue;
          }
          awaited.push_back(wait);
        }
      }
    }
    return latest;
  }

  std::map<std::pair<HostId, OperationId>, Part> parts_;
  std::set<StreamName> finished_;
  std::map<StreamName, uint64_t> delivered_;  // Of streams that grow.
  std::set<std::pair<GroupId, std::string>> reported_;
  std::set<GroupId> unattended_;
};

}  // namespace

std::unique_ptr<Checker> check_patience(RunState& state) {
  return std::make_unique<Patience>(state);
}

}  // namespace weft::soak
